package offline

// This file makes a step's tree what the edges before it have left.

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// eachEntry visits the paths in a directory, which may be absent.
func eachEntry(dir string, visit func(path string) error) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, visit(filepath.Join(dir, entry.Name())))
	}
	return err
}

// readRemovals returns the paths that the layers hold and that are gone, sorted.
func readRemovals(parts string) (paths []string, _ error) {
	err := eachEntry(filepath.Join(parts, removalsDir), func(file string) error {
		path, err := os.ReadFile(file)
		if len(path) > 0 {
			paths = append(paths, string(path))
		}
		return err
	})
	slices.Sort(paths)
	return paths, err
}

func writePart(dir, name string, data []byte) error {
	dir = filepath.Join(PartsDir, dir)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, Key(name)), data, 0o644)
}

// lookAt returns what is at an absolute path, or nil if that is nothing or can only be reached through a link.
func lookAt(path string) fs.FileInfo {
	if dir, err := filepath.EvalSymlinks(filepath.Dir(path)); err != nil || dir != filepath.Dir(path) {
		return nil
	}
	info, _ := os.Lstat(path) // nil says it
	return info
}

// remove takes sorted paths. A directory stays if an edge that knew nothing of its removal has put something in it.
func remove(paths []string) error {
	for _, path := range slices.Backward(paths) {
		if lookAt(path) == nil {
			continue
		}
		if err := os.Remove(path); err != nil && !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
	}
	return nil
}

// A history is the last change of each path. In place of the clock's time, an edge's files have a tick that is later than all before it.
type history map[Path]Change

// notes are what an edge tells those after it.
type notes struct {
	Changes []Change
	// Disguised are the files in the project that it has changed in no way but their bytes.
	Disguised []Path `json:",omitempty"`
	// Start is that of its clock, if it has written times down. The files that it found must then keep theirs.
	Start int64 `json:",omitempty"`
	// Outcome is its outcomeKey, if it has left something in ~/.cache that only its companion can hand on.
	Outcome string `json:",omitempty"`
	// NeedsOrder says that it would leave other files with level sources, so its companion must go through a trial too.
	NeedsOrder bool `json:",omitempty"`

	companion companionNotes
}

// historyOf gathers the changes of the generator and of an edge's ancestors.
func (p *Plan) historyOf(edge int) (history, error) {
	ancestors, noted, first := p.ancestors(edge), make([]notes, edge), int64(0)
	for i, needed := range ancestors {
		if needed {
			var err error
			if noted[i], err = p.notesOf(i, PartsDir); err != nil {
				return nil, err
			} else if noted[i].companion, err = p.companionOf(i); err != nil {
				return nil, err
			}
		}
	}
	for i := range slices.Backward(noted) {
		for _, need := range p.Edges[i].Needs {
			noted[need].Start = earlier(noted[need].Start, noted[i].Start)
		}
		first = earlier(first, noted[i].Start)
	}
	ranks, err := peekAtRanks()
	if err != nil {
		return nil, err
	}
	h, rivals, clocks := history{}, newWriters(p), make([]int64, edge)
	start := h.add(notes{Changes: p.Generator, Start: first, companion: companionNotes{Offsets: ranks}}, 0, "")
	for i, needed := range ancestors {
		if !needed {
			continue
		}
		if err := rivals.add(i, actsOf(noted[i].Changes)); err != nil {
			return nil, err
		}
		clock := start
		for _, need := range p.Edges[i].Needs {
			clock = max(clock, clocks[need])
		}
		clocks[i] = h.add(noted[i], clock, p.Edges[i].Name)
		for _, output := range p.Edges[i].Outputs {
			h.dateParent(h[Path(output)])
		}
	}
	return h, nil
}

// earlier takes 0 for no time.
func earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (p *Plan) notesOf(edge int, parts string) (noted notes, err error) {
	e := &p.Edges[edge]
	if !e.Plain && !e.Phony {
		err = readJSON(filepath.Join(parts, notesDir, Key(e.Name)), &noted)
		return noted, err
	}
	for _, output := range e.Outputs {
		noted.Changes = append(noted.Changes, Change{Path: Path(output), plain: true})
	}
	return noted, nil
}

// add returns the last whole tick that it has given to changes, which come after another.
func (h history) add(noted notes, after int64, author string) int64 {
	changes := slices.Concat(noted.Changes, noted.companion.Loan.Changes)
	if len(changes) > 0 {
		after += tick
	}
	last := after
	for _, change := range changes {
		offset := noted.companion.Offsets[Key(string(change.Path))]
		if change.author = author; change.Time == nil && change.Tick == 0 {
			change.Tick, last = after+offset, max(last, after+offset/tick*tick)
		}
		if noted.Start != 0 && change.Clock == 0 {
			change.Clock = noted.Start + change.Tick
		}
		if was := h[change.Path]; change.KeepsMode && was.Path != "" && !was.plain && !was.Removed &&
			was.Mode.Type() == change.Mode.Type() {
			change.Mode = was.Mode
		}
		h[change.Path] = change
	}
	return last
}

// dateParent gives a directory the time of a file that a plain edge has made in it.
func (h history) dateParent(made Change) {
	path := Path(filepath.Dir(string(made.Path)))
	dir := h[path]
	if dir.Path == "" || dir.Removed {
		dir = Change{Path: path, Mode: fs.ModeDir | 0o755}
	}
	if dir.Mode.IsDir() && (dir.Time != nil || dir.Tick < made.Tick) {
		dir.Time, dir.Tick, dir.Clock = nil, made.Tick, made.Clock
		h[path] = dir
	}
}

// rewrite puts a new file in the place of an input. An overlay keeps a size for each name of an input, so a change
// through one name would reach cp through another only in part. All names of a new file share theirs.
func rewrite(name string, mode fs.FileMode) error {
	old, err := os.Open(name)
	if err != nil {
		return err
	}
	defer old.Close()
	if err := os.Remove(name); err != nil {
		return err
	}
	return create(name, mode, old)
}

func create(name string, mode fs.FileMode, data io.Reader) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, data)
	return errors.Join(err, file.Chmod(mode), file.Close())
}

// replay gives the files their hard links, extended attributes and modes, and their times if there is a clock.
func (h history) replay(c *clock) error {
	firstNames := map[string]string{}
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(h))) { // a directory may end up closed
		change, name := h[path], string(path)
		info, _ := peek(path) // nil says it
		if change.Removed || info == nil || info.Mode().Type() != change.Mode.Type() {
			continue
		}
		var errs []error
		if first, linked := firstNames[change.Inode]; linked {
			errs = append(errs, os.Remove(name), os.Link(first, name))
		} else {
			if change.Inode != "" {
				firstNames[change.Inode] = name
				errs = append(errs, rewrite(name, info.Mode()))
			}
			errs = append(errs, change.Attributes.write(name))
		}
		if !change.plain && change.Mode != info.Mode() {
			errs = append(errs, os.Chmod(name, change.Mode))
		}
		if c != nil {
			times := []unix.Timespec{c.accessOf(change), unix.NsecToTimespec(c.timeOf(change))}
			errs = append(errs, unix.UtimesNanoAt(unix.AT_FDCWD, name, times, unix.AT_SYMLINK_NOFOLLOW))
		}
		if err := errors.Join(errs...); err != nil {
			return err
		}
	}
	return nil
}

// undoListing gives directories their chosen times of access again, which taking a survey has moved.
func (h history) undoListing(s survey) error {
	for path, change := range h {
		if chosen := cmp.Or(change.Access, change.Time); chosen != nil && s[path].kind.IsDir() {
			if err := os.Chtimes(string(path), time.Unix(0, *chosen), time.Time{}); err != nil {
				return err
			}
			info, err := peek(path)
			if err != nil {
				return err
			}
			s[path] = sight{fs.ModeDir, info}
		}
	}
	return nil
}
