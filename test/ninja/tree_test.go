package ninja_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A tree describes each path below a directory, in words that are equal for equal content.
type tree map[string]string

// readTree leaves out the records that git, ninja and quarry keep for themselves.
func readTree(root string) (tree, error) {
	files := tree{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		if entry.IsDir() && (entry.Name() == ".git" || isRecord(path)) {
			return fs.SkipDir
		}
		files[path[len(root)+1:]], err = describe(path, entry)
		return err
	})
	return files, err
}

func isRecord(path string) bool {
	name := filepath.Base(path)
	return strings.HasPrefix(name, ".ninja_") || strings.HasPrefix(name, ".quarry")
}

func describe(path string, entry fs.DirEntry) (string, error) {
	info, err := entry.Info()
	switch {
	case err != nil:
		return "", err
	case info.IsDir():
		return "a directory", nil
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := os.Readlink(path)
		return "a link to " + target, err
	case !info.Mode().IsRegular():
		return "a special file", nil
	}
	data, err := os.ReadFile(path)
	return fmt.Sprintf("%v %d bytes %.6x %.60q", info.Mode(), len(data), sha256.Sum256(data), data), err
}

// bytesOf returns a description without the mode.
func bytesOf(what string) string {
	_, rest, _ := strings.Cut(what, " ")
	return rest
}

func (t tree) paths() []string { return slices.Sorted(maps.Keys(t)) }

// since returns what is new or different.
func (t tree) since(earlier tree) tree {
	changed := maps.Clone(t)
	maps.DeleteFunc(changed, func(path, what string) bool { return earlier[path] == what })
	return changed
}

func (t tree) at(path string) string {
	if what, ok := t[path]; ok {
		return what
	}
	return "nothing"
}

// matches reports whether any of the patterns matches the path.
func matches(patterns []string, path string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		ok, _ := filepath.Match(pattern, path)
		return ok || pattern == path
	})
}
