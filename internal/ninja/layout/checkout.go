package layout

import (
	"cmp"
	"os"
	"path"
	"path/filepath"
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

func (l *Layout) findRepositories() {
	for dir := l.Source; step.Within(dir, l.Checkout) && dir != "/"; dir = path.Dir(dir) {
		if own := pointee(dir, ".git", "gitdir: "); own != "" {
			l.Repositories = append(l.Repositories, cmp.Or(pointee(own, "commondir", ""), own), own)
		}
	}
}

// pointee returns the directory that one of git's files names after a prefix, or "" if there is no such file.
func pointee(dir, file, prefix string) string {
	// In a generator, following a link named .git would count as the project's look at it.
	if info, err := os.Lstat(dir + "/" + file); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	text, _ := os.ReadFile(dir + "/" + file) // what cannot be read points nowhere
	target, points := strings.CutPrefix(strings.TrimRight(string(text), "\r\n"), prefix)
	if !points || target == "" {
		return ""
	} else if !path.IsAbs(target) {
		target = dir + "/" + target
	}
	target, _ = filepath.EvalSymlinks(target) // "" if it has gone
	return target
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
