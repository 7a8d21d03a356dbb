package layout

import (
	"fmt"
	"os"
	"path"
	"slices"
)

// An Index tells which files git tracks, in any repository above them: a submodule, a clone that an edge has made, or the user's home.
// It asks each repository once. The zero value is ready for use.
type Index struct {
	above map[string][]*repository // by directory
}

type repository struct {
	top     string
	tracked map[string]bool // nil until it is wanted
	err     error
}

// Tracker returns the top of the outermost repository that tracks a file, or "". It takes an absolute path whose
// parents are no links. With an error, a repository that may track it could not be read.
func (x *Index) Tracker(name string) (top string, err error) {
	for _, r := range x.repositories(path.Dir(name)) {
		if r.read(); r.tracked[name] {
			return r.top, nil
		} else if r.err != nil {
			err = r.err
		}
	}
	return "", err
}

func (x *Index) repositories(dir string) []*repository {
	found, known := x.above[dir]
	if known {
		return found
	}
	if dir != "/" {
		found = x.repositories(path.Dir(dir))
	}
	// A submodule's .git is a file. A repository with no index tracks nothing.
	if info, err := os.Stat(dir + "/.git"); err == nil {
		if _, err := os.Stat(dir + "/.git/index"); !info.IsDir() || !os.IsNotExist(err) {
			found = append(slices.Clip(found), &repository{top: dir})
		}
	}
	if x.above == nil {
		x.above = map[string][]*repository{}
	}
	x.above[dir] = found
	return found
}

func (r *repository) read() {
	if r.tracked != nil {
		return
	}
	r.tracked = map[string]bool{}
	names, err := git(r.top, "", "ls-files", "-z")
	if err != nil {
		r.err = fmt.Errorf("git ls-files fails in %s: %w", r.top, err)
	}
	for _, name := range names {
		r.tracked[path.Join(r.top, name)] = true
	}
}
