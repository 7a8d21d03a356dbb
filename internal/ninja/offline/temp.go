package offline

// This file hands on /tmp, which is also a step's home. Each step has its own, and tools
// leave files there that differ from run to run, so only what a project may mean to use goes on.

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

const temp = "/tmp"

var (
	tempPath = regexp.MustCompile(`(?:^|[^\w./-]|\s-[A-Za-z]+)(?:/tmp|~|\$\{?(?:HOME|TMPDIR)\}?"?)/([\w.+-]+)`)
	// scratch matches the random names of mktemp, Python and GCC.
	scratch = regexp.MustCompile(`^(tmp\.\w{10}|tmp\w{8}(\.\w+)?|cc\w{6}\.\w+)$`)
)

// SharedTemp returns the entries of /tmp that more than one of some commands names.
func SharedTemp(commands []string) (paths []string) {
	first := map[string]int{}
	for i, command := range commands {
		for _, match := range tempPath.FindAllStringSubmatch(command, -1) {
			if user, named := first[match[1]]; !named {
				first[match[1]] = i
			} else if path := temp + "/" + match[1]; user != i && !isCache(match[1]) && !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func isCache(name string) bool {
	return name == ".cache" || filepath.Base(name) == "ccache" || name == ".ccache"
}

// listTemp returns what is in /tmp by its name there, with the entries of .cache in place of that. It leaves out the way to a mount.
func listTemp(mounts []step.Place) (map[string]fs.DirEntry, error) {
	found := map[string]fs.DirEntry{}
	for _, dir := range []string{"", ".cache"} {
		entries, err := os.ReadDir(filepath.Join(temp, dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			name := filepath.Join(dir, entry.Name())
			if !isCache(name) && !slices.ContainsFunc(mounts, func(mount step.Place) bool { return step.Within(mount.Path, temp+"/"+name) }) {
				found[name] = entry
			}
		}
	}
	return found, nil
}

// chooseTemp returns the entries of /tmp that go on. Some do only if the project spells their names, which shows that those are not random.
func chooseTemp(mounts []step.Place, texts []string, judge func(name string, entry fs.DirEntry) (wanted, ifSpelled bool)) ([]step.Place, error) {
	entries, err := listTemp(mounts)
	if err != nil {
		return nil, err
	}
	var names, doubtful []string
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if wanted, ifSpelled := judge(name, entries[name]); wanted && ifSpelled {
			doubtful = append(doubtful, name)
		} else if wanted {
			names = append(names, name)
		}
	}
	spelled, err := findSpelled(mounts, texts, doubtful...)
	var places []step.Place
	for _, name := range append(names, spelled...) {
		places = append(places, step.Place{Name: name, Path: temp + "/" + name})
	}
	return places, err
}

// generatorsTemp returns what a generator hands on: all but caches and scratch files that nothing names.
func generatorsTemp(mounts []step.Place, texts []string) ([]step.Place, error) {
	return chooseTemp(mounts, texts, func(name string, _ fs.DirEntry) (bool, bool) {
		return true, strings.HasPrefix(name, ".cache/") || scratch.MatchString(name)
	})
}

// edgesTemp returns what an edge hands on, given the files that its command names and what it found.
// Tools keep their own state in the home's dot directories, so only those go on that the edge itself spells out.
func (p *Plan) edgesTemp(command []string, named map[string]bool, found survey) ([]step.Place, error) {
	return chooseTemp(p.Mounts, command, func(name string, entry fs.DirEntry) (bool, bool) {
		_, existed := found[Path(temp+"/"+name)]
		switch dotted := name[0] == '.'; {
		case existed || slices.Contains(p.SharedTemp, temp+"/"+name):
			return true, false
		case scratch.MatchString(name), strings.HasPrefix(name, ".cache/"), strings.HasPrefix(name, "hsperfdata_"):
			return false, false
		case dotted && entry.IsDir():
			return spellsInHome(name, command, named, found), false
		default:
			return true, !dotted
		}
	})
}

// spellsInHome reports whether a command, or a script that it names, has the path of an entry of the home.
func spellsInHome(entry string, command []string, named map[string]bool, found survey) bool {
	var paths []string
	for _, home := range []string{temp, "~", "HOME", "HOME}", `HOME"`, `HOME}"`} {
		paths = append(paths, home+"/"+entry)
	}
	if text := strings.Join(command, " "); slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(text, path) }) {
		return true
	}
	for path, seen := range found {
		if seen.kind.IsRegular() && named[filepath.Base(string(path))] {
			if missing, err := lacks(string(path), slices.Clone(paths)); err == nil && len(missing) < len(paths) { // the command may have removed it
				return true
			}
		}
	}
	return false
}

// copyEntry puts a copy of a file, a link or a tree in place of what is at a path.
func copyEntry(to, from string) error {
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(filepath.Dir(to), 0o777)); err != nil {
		return err
	}
	return os.CopyFS(filepath.Dir(to), onlyEntry{os.DirFS(filepath.Dir(from)).(linkFS), filepath.Base(from)})
}

// keepTemp copies entries of /tmp among the parts.
func keepTemp(parts string, entries []step.Place) error {
	for _, entry := range entries {
		if err := copyEntry(filepath.Join(parts, TempDir, entry.Name), entry.Path); err != nil {
			return err
		}
	}
	return nil
}

type linkFS interface {
	fs.ReadDirFS
	fs.ReadLinkFS
}

// onlyEntry is a file system with only one of the entries at its top.
type onlyEntry struct {
	linkFS
	name string
}

func (o onlyEntry) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := o.linkFS.ReadDir(name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return name == "." && entry.Name() != o.name }), err
}
