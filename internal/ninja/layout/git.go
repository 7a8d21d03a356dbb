package layout

import (
	"maps"
	"os"
	"os/exec"
	"path"
	"strings"
)

// Tracked returns the absolute paths of the files that git tracks in the source directory. Without a repository there are none.
func (l *Layout) Tracked() map[string]bool {
	tracked := map[string]bool{}
	for name := range git(l.Source, "", "ls-files", "-z") {
		tracked[l.Source+"/"+name] = true
	}
	return tracked
}

// Ignored returns those of the absolute paths, whose parents are no links, that their git repositories ignore.
func Ignored(paths []string) map[string]bool {
	tops := map[string]string{"/": ""}
	var topOf func(dir string) string
	topOf = func(dir string) string {
		top, known := tops[dir]
		if !known {
			if _, err := os.Lstat(dir + "/.git"); err == nil {
				top = dir
			} else {
				top = topOf(path.Dir(dir))
			}
			tops[dir] = top
		}
		return top
	}
	byTop := map[string][]string{}
	for _, name := range paths {
		if top := topOf(path.Dir(name)); top != "" {
			byTop[top] = append(byTop[top], name)
		}
	}
	ignored := map[string]bool{}
	for top, names := range byTop {
		maps.Copy(ignored, git(top, strings.Join(names, "\x00"), "check-ignore", "--stdin", "-z"))
	}
	return ignored
}

// IsUntracked reports whether git would offer to add the file at an absolute path.
func (l *Layout) IsUntracked(name string) bool {
	return len(git(l.Source, "", "--literal-pathspecs", "ls-files", "--others", "--exclude-standard", "-z", "--", name)) > 1
}

func git(dir, input string, arguments ...string) map[string]bool {
	git := exec.Command("git", arguments...)
	git.Dir, git.Stdin = dir, strings.NewReader(input)
	listing, _ := git.Output() // it fails where there is nothing to list
	names := map[string]bool{}
	for name := range strings.SplitSeq(string(listing), "\x00") {
		names[name] = true
	}
	return names
}
