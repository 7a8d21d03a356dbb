package layout

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
)

// A Standing is what git makes of a file.
type Standing uint8

// The standings.
const (
	NoRepository Standing = iota
	Ignored
	Shared // tracked, or offered to be
)

// IsGits reports whether an absolute path is a .git, or lies in one. Git neither shares nor lists as ignored what is there.
func IsGits(name string) bool { return strings.Contains(name+"/", "/.git/") }

// Standings takes absolute paths whose parents are no links. Where git cannot tell, a path is Ignored, and the error says why.
func Standings(paths []string) (_ map[string]Standing, problem error) {
	standings := map[string]Standing{}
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
		if IsGits(name) {
			standings[name] = Ignored
		} else if top := topOf(path.Dir(name)); top != "" {
			byTop[top], standings[name] = append(byTop[top], name), Shared
		}
	}
	for top, names := range byTop {
		found, err := git(top, strings.Join(names, "\x00"), "check-ignore", "--stdin", "-z")
		if exit, ran := errors.AsType[*exec.ExitError](err); err != nil && (!ran || exit.ExitCode() != 1) { // 1 says that there are none
			found, problem = names, fmt.Errorf("git check-ignore fails in %s: %w", top, err)
		}
		for _, name := range found {
			standings[name] = Ignored
		}
	}
	return standings, problem
}

func git(dir, input string, arguments ...string) ([]string, error) {
	git := exec.Command("git", arguments...)
	git.Dir, git.Stdin = dir, strings.NewReader(input)
	git.Env = slices.DeleteFunc(git.Environ(), func(variable string) bool { // in a hook, these name another repository
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains([]string{"GIT_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_COMMON_DIR"}, name)
	})
	listing, err := git.Output()
	return strings.FieldsFunc(string(listing), func(r rune) bool { return r == 0 }), err
}
