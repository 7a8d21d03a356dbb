package sandbox

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A step with places gets a root of its own, the scene: a tmpfs that holds the way to each place,
// and binds all else from stepRoot. Its main process builds it, and init drops it with one unmount.

const (
	// MaxPlaces bounds Spec.Places.
	MaxPlaces = 256
	// maxNeighbours bounds the entries of a system directory that gains one for a place, since each takes a mount.
	maxNeighbours = 512
	sharedMemory  = "/dev/shm"
)

// placesFlaw says what is wrong with the places whatever the machine, or is "".
func placesFlaw(places []Place) string {
	if len(places) > MaxPlaces {
		return fmt.Sprintf("it has more than %d places", MaxPlaces)
	}
	for i, p := range places {
		switch {
		case !filepath.IsLocal(p.Name) || p.Name == "." || p.Name != path.Clean(p.Name) ||
			strings.Contains(p.Name+p.Link, "\x00") || strings.Contains(p.Name, "/") && !p.Deep:
			return fmt.Sprintf("%q cannot name a directory", p.Name)
		case !path.IsAbs(p.Path) || p.Path != path.Clean(p.Path) || strings.Contains(p.Path, "\x00"):
			return fmt.Sprintf("the place %q is no clean absolute path", p.Path)
		case p.Path == "/" || p.Path == "/dev" || holds("/proc", p.Path):
			return fmt.Sprintf("%q cannot be a place", p.Path)
		case slices.ContainsFunc(places[:i], func(q Place) bool { return q.Path == p.Path || q.Name == p.Name }):
			return fmt.Sprintf("the place %q, or its directory %q, is given twice", p.Path, p.Name)
		}
	}
	return ""
}

// holds reports whether name is dir or lies below it.
func holds(dir, name string) bool {
	rest, ok := strings.CutPrefix(name, dir)
	return ok && (rest == "" || rest[0] == '/')
}

// An unplaceable error is the fault of a step's places, not of the machine.
type unplaceable struct{ error }

// A scene plans the root of a step with places.
type scene struct {
	*plan
	places []Place // outer ones first
	root   string  // the tree that stepRoot shows
}

func (p *plan) buildScene(r *request, guarded bool) error {
	byPath := func(a, b Place) int { return cmp.Compare(a.Path, b.Path) }
	s := scene{p, slices.SortedFunc(slices.Values(r.Places), byPath), r.Root}
	s.add(s.mount("tmpfs", sceneRoot, 0, "mode=755"))
	if err := s.unfold(""); err != nil {
		return err
	}
	if guarded {
		s.ownNewFiles()
	}
	for _, place := range s.places {
		s.place(place)
	}
	const readOnly = unix.MS_REMOUNT | unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV
	s.add(newCall("make the root read-only", unix.SYS_MOUNT, 0, s.text(sceneRoot), 0, readOnly))
	return nil
}

// source returns where the supervisor has what a step sees at name. Only the jail has stepRoot.
func (s scene) source(name string) string {
	if holds("/dev", name) {
		return name
	}
	return s.root + name
}

// list returns the entries that dir has in stepRoot.
func (s scene) list(dir string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(s.source(dir))
	if dir != "" || err != nil {
		return entries, err
	}
	points, err := os.ReadDir(pointsDir)
	covered := func(e fs.DirEntry) bool { return slices.Contains(mountPoints, "/"+e.Name()) }
	return append(slices.DeleteFunc(entries, covered), points...), err
}

// unfold fills one of the scene's own directories with the entries that it has in stepRoot.
func (s scene) unfold(dir string) error {
	entries, err := s.list(dir)
	if err != nil {
		return err
	} else if len(entries) > maxNeighbours {
		const format = "no place can be made in %s, which has more than %d entries"
		return unplaceable{fmt.Errorf(format, cmp.Or(dir, "/"), maxNeighbours)}
	}
	for _, entry := range entries {
		name := dir + "/" + entry.Name()
		first := slices.IndexFunc(s.places, func(p Place) bool { return holds(name, p.Path) })
		switch {
		case name == WorkingDirectory || first >= 0 && s.places[first].Path == name:
		case first < 0 || name == "/tmp":
			err = s.copy(name, entry.Type())
		case name == sharedMemory: // as a link, it would give the place another real path
			s.add(s.mkdir(sceneRoot + name))
			s.add(s.mount("tmpfs", sceneRoot+name, 0, tmpfsOptions()))
		case entry.IsDir():
			s.add(s.mkdir(sceneRoot + name))
			err = s.unfold(name)
		default:
			err = unplaceable{fmt.Errorf("the place %q lies in %s, which is a link or a file of the system", s.places[first].Path, name)}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s scene) copy(name string, kind fs.FileMode) error {
	switch {
	case kind == fs.ModeSymlink:
		target, err := os.Readlink(s.source(name))
		s.add(s.symlink(target, name))
		return err
	case kind.IsDir():
		s.add(s.mkdir(sceneRoot + name))
	default:
		s.add(s.mknod(name))
	}
	s.add(s.bind(stepRoot+name, sceneRoot+name))
	return nil
}

// place must follow no link of the tree: the process still has its capabilities, and sees the supervisor's root.
func (s scene) place(p Place) {
	source := stepRoot + WorkingDirectory + "/" + p.Name
	isDir := p.Link == "" && !p.File
	if isDir {
		s.ensureDirectory(source, fmt.Sprintf("the input %q must be a directory", p.Name))
	}
	for end := 2; end <= len(p.Path); end++ {
		if end == len(p.Path) && isDir || end < len(p.Path) && p.Path[end] == '/' {
			need := fmt.Sprintf("%q must be a directory for the place %q", p.Path[:end], p.Path)
			s.ensureDirectory(sceneRoot+p.Path[:end], need)
		}
	}
	if p.Link != "" {
		s.add(s.symlink(p.Link, p.Path))
		return
	}
	if p.File {
		s.requireNoLink(source, 0, fmt.Sprintf("the input %q must be a file", p.Name))
		s.add(s.mknod(p.Path))
	}
	s.add(s.bind(source, sceneRoot+p.Path))
}

func (s scene) ensureDirectory(dir, need string) {
	create := s.mkdir(dir)
	create.purpose, create.harmless, create.ownFault = need, unix.EEXIST, true
	s.add(create)
	s.requireNoLink(dir, unix.O_DIRECTORY, need)
}

func (s scene) requireNoLink(name string, flags uint64, need string) {
	how := &unix.OpenHow{Flags: unix.O_PATH | flags, Resolve: unix.RESOLVE_NO_SYMLINKS}
	check := newCall(need, unix.SYS_OPENAT2, 0, s.text(name), pin(s.plan, how), unsafe.Sizeof(*how))
	check.ownFault = true
	s.add(check, newCall("close "+name, unix.SYS_CLOSE, spareFD))
}

func (s scene) symlink(target, name string) systemCall {
	return newCall("link "+name, unix.SYS_SYMLINKAT, s.text(target), 0 /* unused: the path is absolute */, s.text(sceneRoot+name))
}

func (s scene) mknod(name string) systemCall {
	return newCall("make "+name, unix.SYS_MKNODAT, 0, s.text(sceneRoot+name), unix.S_IFREG|0o644)
}

func (s scene) mkdir(dir string) systemCall {
	return newCall("make "+dir, unix.SYS_MKDIRAT, 0 /* unused: the path is absolute */, s.text(dir), 0o755)
}
