package layout

import (
	"os/exec"
	"strings"
)

// Tracked returns the absolute paths of the files that git tracks in the source directory. Without a repository there are none.
func (l *Layout) Tracked() map[string]bool {
	tracked := map[string]bool{}
	for name := range l.git("", "ls-files", "-z") {
		tracked[l.Source+"/"+name] = true
	}
	return tracked
}

// Ignored returns those of the absolute paths in the source directory that git ignores.
func (l *Layout) Ignored(paths []string) map[string]bool {
	if len(paths) == 0 {
		return nil
	}
	// With the index, git would refuse a path in a submodule.
	return l.git(strings.Join(paths, "\x00"), "check-ignore", "--no-index", "--stdin", "-z")
}

// IsUntracked reports whether git would offer to add the file at an absolute path.
func (l *Layout) IsUntracked(path string) bool {
	return len(l.git("", "--literal-pathspecs", "ls-files", "--others", "--exclude-standard", "-z", "--", path)) > 1
}

func (l *Layout) git(input string, arguments ...string) map[string]bool {
	git := exec.Command("git", arguments...)
	git.Dir, git.Stdin = l.Source, strings.NewReader(input)
	listing, _ := git.Output() // it fails where there is nothing to list
	names := map[string]bool{}
	for name := range strings.SplitSeq(string(listing), "\x00") {
		names[name] = true
	}
	return names
}
