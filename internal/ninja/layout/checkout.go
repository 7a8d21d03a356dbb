package layout

import (
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

var (
	repositoryMarks = []string{".git", ".hg", ".jj", ".repo", ".svn"}
	systemDirs      = []string{"bin", "boot", "dev", "etc", "gnu", "lib", "lib32", "lib64", "libx32", "nix", "opt", "run", "sbin", "snap", "usr", "var"}
)

func (l *Layout) holdsHome(dir string) bool { return l.home != "" && step.Within(l.home, dir) }

func (l *Layout) findCheckout() {
	l.Checkout = l.Source
	for dir := l.Source; path.Dir(dir) != "/" && !l.holdsHome(path.Dir(dir)); {
		if dir = path.Dir(dir); !slices.Contains(systemDirs, dir[1:]) && slices.ContainsFunc(repositoryMarks, func(mark string) bool {
			_, err := os.Lstat(dir + "/" + mark)
			return err == nil
		}) {
			l.Checkout = dir
		}
	}
}

// IsSurroundings reports whether an absolute path beyond the checkout is the system's, or a setting of the user's.
// The directories that it shares with the checkout say nothing, as /var/lib/jenkins or ~/.jenkins would not.
func (l *Layout) IsSurroundings(name string) bool {
	shared := l.Checkout
	for !step.Within(name, shared) {
		shared = path.Dir(shared)
	}
	top, _, _ := strings.Cut(name[1:], "/")
	systemDepth := 1
	if top == "usr" || top == "var" { // all programs share /usr/local or /var/lib
		systemDepth = 2
	}
	return name == "/" || l.holdsHome(name) || strings.Contains("/"+name[len(shared):], "/.") ||
		slices.Contains(systemDirs, top) && strings.Count(shared, "/") <= systemDepth
}
