package layout

import (
	"os/exec"
	"slices"
	"strings"
)

// IsGits reports whether an absolute path is a .git, or lies in one. Git neither shares nor lists as ignored what is there.
func IsGits(name string) bool { return strings.Contains(name+"/", "/.git/") }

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
