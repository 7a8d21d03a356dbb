package project

// This file makes the programs of a Copy load the libraries that they would in a step.

import (
	"debug/elf"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// A binary is a program or a shared library. Its directories are this machine's.
type binary struct {
	name      string // in the steps
	isProgram bool
	needs     []string
	searches  []string // the directories that stand for those of its run path
	misses    []string // those of them that its run path does not lead to here
	prefers   []string // where it leads to, if it is a DT_RPATH, which goes before LD_LIBRARY_PATH
}

// LibraryPath returns the directories that the loader must be told of, for the target and for the helpers and plugins
// beside it. One list serves them all, so it is an error if that would give any of them another library.
func (c *Copy) LibraryPath() (dirs []string, _ error) {
	binaries := c.binaries()
	for _, b := range binaries {
		for _, dir := range b.misses {
			if _, err := os.Stat(dir); err != nil || slices.Contains(dirs, dir) {
				continue
			} else if strings.ContainsAny(dir, ":;$") { // the loader's list has no escapes
				return nil, fmt.Errorf("libraries cannot be loaded from %s, whose path has one of : ; $", dir)
			}
			dirs = append(dirs, dir)
		}
	}
	for _, b := range binaries {
		for _, library := range b.needs {
			got, own := findIn(slices.Concat(b.prefers, dirs), library), findIn(b.searches, library)
			// A library may count on its program for what its own run path lacks.
			if got != nil && !os.SameFile(got, own) && (own != nil || b.isProgram) {
				return nil, fmt.Errorf("%s would load another %s here than on the cluster; "+
					"run 'quarry init' again with -DCMAKE_BUILD_RPATH_USE_ORIGIN=ON, so that each finds its own",
					b.name, library)
			}
		}
	}
	return dirs, nil
}

func findIn(dirs []string, library string) os.FileInfo {
	for _, dir := range dirs {
		if info, err := os.Stat(path.Join(dir, library)); err == nil {
			return info
		}
	}
	return nil
}

// binaries returns the target first, then the others of the copy, and then those that they load from the sources.
func (c *Copy) binaries() (all []binary) {
	pending, seen := []string{c.File}, map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(c.files)) {
		if c.files[name].Executable || sharedLibrary().MatchString(name) {
			pending = append(pending, name)
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		name := pending[0]
		if seen[name] {
			continue
		}
		seen[name] = true
		file, err := elf.Open(c.Locate(name))
		if err != nil { // a script, or a library that lies elsewhere
			continue
		}
		b := binary{name: name, isProgram: file.Section(".interp") != nil}
		runPath, _ := file.DynString(elf.DT_RUNPATH) // the loader will report any damage
		oldPath, _ := file.DynString(elf.DT_RPATH)
		b.needs, _ = file.ImportedLibraries()
		_ = file.Close()
		for entry := range strings.SplitSeq(strings.Join(append(runPath, oldPath...), ":"), ":") {
			dir, reached := fromOrigin(entry, name), fromOrigin(entry, c.Locate(name))
			if entry == "" { // CMake's padding, which means the directory that the user is in
				continue
			} else if len(runPath) == 0 {
				b.prefers = append(b.prefers, reached)
			}
			if !step.Within(dir, step.DefaultDir) {
				b.searches = append(b.searches, dir)
				continue
			}
			for _, here := range []string{c.inRoot(dir), c.Locate(dir)} {
				if b.searches = append(b.searches, here); here != reached {
					b.misses = append(b.misses, here)
				}
			}
			for _, library := range b.needs {
				pending = append(pending, path.Join(dir, library))
			}
		}
		all = append(all, b)
	}
	return all
}

// fromOrigin returns the directory that an entry of a file's run path stands for.
func fromOrigin(entry, file string) string {
	return path.Clean(strings.NewReplacer("${ORIGIN}", path.Dir(file), "$ORIGIN", path.Dir(file)).Replace(entry))
}
