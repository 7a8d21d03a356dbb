package ninja

// This file keeps the files that are out of their places, such that they come back after any crash.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	journalName  = "journal-1"
	intentFormat = "%t %q %q\n"
	// originSuffix ends the name of a link by which earlier releases said where a file belongs.
	originSuffix = ".origin"
)

// An intent is to take a file from its place.
type intent struct {
	precious bool   // it may be the user's
	origin   string // from the build directory
	aside    string // where it waits, or "" if it is not kept
}

// A shelf is a directory on the build directory's disk, for files that wait, and a journal of where they belong.
type shelf struct {
	dir  string
	used int
}

func (p *Project) workDir() string { return path.Join(p.runner.Dir, state.Dir, "work") }

func (p *Project) displacedDir() string { return path.Join(p.runner.Dir, state.Dir, "displaced") }

func (s *shelf) newName() string {
	if s.used++; s.used == 1 {
		_ = os.MkdirAll(s.dir, 0o777) // its use will fail
	}
	return s.dir + "/" + strconv.Itoa(s.used)
}

func (b *build) temporaryName() string { return b.shelf.newName() }

// note adds to the journal. What may be the user's must outlast a loss of power too.
func (s *shelf) note(in intent) error {
	if s.used == 0 {
		s.newName()
	}
	journal, err := os.OpenFile(path.Join(s.dir, journalName), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	// It begins a line of its own, since a full disk may have cut the last one short.
	if _, err = fmt.Fprintf(journal, "\n"+intentFormat, in.precious, in.origin, strings.TrimPrefix(in.aside, s.dir+"/")); err == nil && in.precious {
		err = journal.Sync()
	}
	return errors.Join(err, journal.Close())
}

func (s *shelf) intents() (intents []intent, _ error) {
	links, _ := fs.Glob(os.DirFS(s.dir), "*"+originSuffix) // the pattern is valid
	for _, link := range links {
		origin, err := os.Readlink(path.Join(s.dir, link))
		if err != nil {
			return nil, err
		}
		intents = append(intents, intent{true, origin, path.Join(s.dir, strings.TrimSuffix(link, originSuffix))})
	}
	journal, err := os.ReadFile(path.Join(s.dir, journalName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(journal)) {
		var in intent
		if _, err := fmt.Sscanf(line, intentFormat, &in.precious, &in.origin, &in.aside); err == nil && in.aside != "" { // one that was cut short was not acted on
			in.aside = path.Join(s.dir, in.aside)
			intents = append(intents, in)
		}
	}
	return intents, nil
}

// empty puts back all that is on a shelf. It removes that only if nothing can be lost with it.
func (p *Project) empty(s *shelf) error {
	intents, err := s.intents()
	for _, in := range intents {
		err = errors.Join(err, p.putBack(in))
	}
	if err != nil {
		return fmt.Errorf("files that were set aside in %s cannot be put back: %w", s.dir, err)
	}
	s.used = 0
	return removeAll(s.dir)
}

// putAllBack undoes the moves of a build that was killed, or that ended for a regeneration.
func (p *Project) putAllBack() error {
	names, err := disk.ReadNames(p.workDir())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		err = errors.Join(err, p.empty(&shelf{dir: path.Join(p.workDir(), name)}))
	}
	p.trial.used = 0
	return err
}

// putBack returns a file to its place. If that is taken, one that may be the user's is displaced.
func (p *Project) putBack(in intent) (err error) {
	origin := path.Clean(p.runner.Path(in.origin))
	switch aside, now := disk.StatOf(in.aside), disk.StatOf(origin); {
	case !aside.Exists():
		return nil
	case isBehindLink(origin):
	case aside.IsDir() && (now.IsDir() || now.Exists() && in.precious):
		names, err := disk.ReadNames(in.aside)
		for _, name := range names {
			err = errors.Join(err, p.putBack(intent{in.precious, in.origin + "/" + name, in.aside + "/" + name}))
		}
		return err
	case !now.Exists():
		err = despiteModes(func() error { return os.MkdirAll(path.Dir(origin), 0o777) }, path.Dir(origin))
		if err == nil {
			return moveDespiteModes(in.aside, origin)
		} else if !errors.Is(err, unix.ENOTDIR) && !errors.Is(err, fs.ErrExist) { // or else a file has its directory's place
			return err
		}
	}
	if files := disk.New(); in.precious && files.Sign(files.Below(disk.Root, in.aside), disk.Bytes) != files.Sign(files.Below(disk.Root, origin), disk.Bytes) {
		p.noteDisplaced()
		return p.displace(in)
	}
	return despiteModes(func() error { return removeAll(in.aside) }, path.Dir(in.aside))
}

func (p *Project) noteDisplaced() {
	p.noteOnce("files that earlier builds seem to have left have lost their places to new ones, and are kept in " + p.displacedDir())
}

// isBehindLink reports whether a link has taken the place of one of the directories in a real path, which now leads to another's file.
func isBehindLink(name string) bool {
	for dir := path.Dir(name); dir != "/"; dir = path.Dir(dir) {
		if disk.StatOf(dir).IsLink() {
			return true
		}
	}
	return false
}

// removeAll is for what is on a shelf, which may hold read-only directories.
func removeAll(name string) error {
	err := os.RemoveAll(name)
	if errors.Is(err, unix.EACCES) {
		return sandbox.RemoveAll(name)
	}
	return err
}

// displace keeps for good a file that may be the user's, and cannot stay where it was.
func (p *Project) displace(in intent) (err error) {
	if p.displaced == "" {
		if err := os.MkdirAll(p.displacedDir(), 0o777); err != nil {
			return err
		}
		if p.displaced, err = os.MkdirTemp(p.displacedDir(), ""); err != nil {
			return err
		}
	}
	to := p.displaced + path.Clean("/"+in.origin)
	if os.MkdirAll(path.Dir(to), 0o777) != nil || disk.StatOf(to).Exists() { // by an earlier file of that name
		if p.displaced, err = os.MkdirTemp(p.displacedDir(), ""); err != nil {
			return err
		}
		to = p.displaced + path.Clean("/"+in.origin)
	}
	return errors.Join(os.MkdirAll(path.Dir(to), 0o777), moveDespiteModes(in.aside, to))
}

// despiteModes makes a change even if an edge has made one of the directories read-only, or the one that it would be made in.
func despiteModes(change func() error, dirs ...string) error {
	err := change()
	if !errors.Is(err, unix.EACCES) {
		return err
	}
	for _, name := range dirs {
		for !disk.StatOf(name).Exists() && name != "/" {
			name = path.Dir(name)
		}
		mode := disk.StatOf(name).Mode & 0o7777
		if dir, err := unix.Open(name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err == nil {
			defer unix.Close(dir)
			if mode&0o700 != 0o700 && unix.Fchmod(dir, mode|0o700) == nil {
				defer func() { _ = unix.Fchmod(dir, mode) }() // it has just worked, and follows the directory if that has moved
			}
		}
	}
	return change()
}

func removeDespiteMode(name string) error {
	return despiteModes(func() error { return os.Remove(name) }, path.Dir(name))
}

func moveDespiteModes(from, to string) error {
	return despiteModes(func() error { return move(from, to) }, from, path.Dir(from), path.Dir(to))
}

// move renames, or copies what is no directory to another disk.
func move(from, to string) error {
	err := os.Rename(from, to)
	if errors.Is(err, unix.EXDEV) && !disk.StatOf(from).IsDir() {
		if err = copyFile(from, path.Join(path.Dir(to), state.Dir+"-"+path.Base(from)), to); err == nil {
			return os.Remove(from)
		}
	}
	return err
}

// unhide puts back what is chosen of the files that were hidden from edges.
func (b *build) unhide(chosen func(disk.ID) bool) {
	for id, in := range b.aside {
		if chosen(id) {
			delete(b.aside, id)
			b.abort(b.putBack(in))
			b.files.Rescan()
		}
	}
}

// unhideFor puts back a task's own files, and their directories.
func (b *build) unhideFor(t *task) {
	b.unhide(func(id disk.ID) bool {
		return slices.Contains(b.makersOf(id), t) || slices.ContainsFunc(t.outputs, func(output disk.ID) bool { return b.files.Within(output, id) })
	})
}
