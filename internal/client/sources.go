package client

// This file keeps outputs from replacing what they were built from.

import (
	"cmp"
	"os"
	"path/filepath"
	"syscall"

	"github.com/quarrylabs/quarry/internal/filetree"
)

// CheckSave returns an error if saving the outputs in dir would replace a source of this build, a directory that
// holds one, or a link on the way to one. It takes what Seal returned.
func (s *Sealed) CheckSave(dir string) error {
	_, err := checkSave(realPath(dir), s.Outputs, s.paths)
	return err
}

// checkSave also reports whether something to replace lies inside a source, where it may be an earlier output too.
// It compares files and not names, since a disk that ignores case has many names for each.
func checkSave(dir string, outputs, sources []string) (inSource bool, _ error) {
	target, replaced := locateTarget(dir), map[fileID]string{}
	for _, name := range outputs {
		if id, found := target.fix(filepath.Join(dir, name)); found {
			replaced[id] = name
		}
	}
	if len(replaced) == 0 {
		return false, nil
	}
	check := func(place string) error {
		if name, taken := replaced[target.memberAt(place)]; taken {
			return inputErrorf("-o would replace %s, which is, leads to or holds sources of this build; "+
				"write the outputs elsewhere", filepath.Join(dir, name))
		}
		return nil
	}
	follow := func(path string) (end string, err error) {
		for end = range filetree.Way(path) {
			if err == nil && isLink(end) {
				err = check(end)
			}
		}
		return end, err
	}
	parents := map[string]string{}
	for _, path := range sources {
		var err error
		parent, name := filepath.Split(path)
		if parents[parent] == "" {
			parents[parent], err = follow(absolute(parent))
		}
		source := filepath.Join(parents[parent], name)
		id, link := target.identify(source)
		if err == nil && link { // sealing has followed it
			source, err = follow(source)
			id, _ = target.identify(source)
		}
		if err = cmp.Or(err, check(source)); err != nil {
			return false, err
		}
		inSource = inSource || target.holders[id]
	}
	return inSource, nil
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

// absolute does not clean a path, since a link may come before a "..".
func absolute(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	here, _ := syscall.Getwd() // without it, nothing relative can be reached
	return here + "/" + path
}

// realPath returns an absolute path without links, as far as the path exists.
func realPath(path string) string {
	if found, err := filepath.EvalSymlinks(absolute(path)); err == nil {
		return found
	}
	return filepath.Clean(absolute(path))
}
