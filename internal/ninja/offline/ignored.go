package offline

// This file reads .gitignore, as gitignore(5) describes it. A builder need not have git.

import (
	"os"
	"path"
	"slices"
	"strings"
)

// ignores has the lines of each directory's file, once they are wanted. The builder sees which have none.
type ignores map[string][]string

// name reports whether a pattern names a path itself, and not only a directory above it.
func (all ignores) name(file string, isDir bool) bool {
	for dir := path.Dir(file); dir != "/"; dir = path.Dir(dir) {
		if all[dir] == nil {
			text, _ := os.ReadFile(dir + "/.gitignore") // git too passes over one that it cannot read
			all[dir] = strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n")
		}
		names := strings.Split(file[len(dir)+1:], "/")
		for _, line := range slices.Backward(all[dir]) {
			pattern, keeps := strings.CutPrefix(strings.TrimRight(line, " \r"), "!")
			pattern, needsDir := strings.CutSuffix(pattern, "/")
			if pattern == "" || strings.HasPrefix(line, "#") || needsDir && !isDir {
				continue
			} else if !strings.Contains(pattern, "/") {
				pattern = "**/" + pattern
			}
			if matchesNames(strings.Split(strings.TrimPrefix(pattern, "/"), "/"), names) {
				return !keeps
			}
		}
	}
	return false
}

func matchesNames(pattern, names []string) bool {
	switch {
	case len(pattern) == 0 || len(names) == 0:
		return len(pattern) == len(names)
	case pattern[0] == "**":
		return len(pattern) == 1 || matchesNames(pattern[1:], names) || matchesNames(pattern, names[1:])
	}
	matches, _ := path.Match(strings.ReplaceAll(pattern[0], "[!", "[^"), names[0]) // a bad pattern names nothing
	return matches && matchesNames(pattern[1:], names[1:])
}
