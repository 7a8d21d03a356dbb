package staging

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	// idleWorkDirs is how many work directories take turns, so that each frees few inodes a second.
	idleWorkDirs = 48
	// maxSpares bounds the empty directories that one work directory keeps.
	maxSpares = 32
	// maxSpareBytes is the size of a directory that has never grown.
	maxSpareBytes = 4096

	upperName = "u"
)

// A workDir holds the directories of one run at a time. It keeps those that a run
// has used, and renames them into place for the next, because freeing a
// directory's block can mean waiting for the disk to discard it.
type workDir struct {
	dir      string
	flags    uint32 // of a new directory
	visits   uint64 // that had been counted when it got its name
	sentinel sentinel
	layered  bool // delta and work exist

	copies   *trees.Tree // what upper holds copies of
	snapshot snapshot    // of upper
	reuses   int         // of the copies
	mappings mappings    // of the copies
	verified time.Time   // when the copies were last known to be right

	mu     sync.Mutex
	spares int // named by the numbers below this one
}

func (b *workDir) upper() string      { return b.dir + "/" + upperName }
func (b *workDir) delta() string      { return b.dir + "/d" }
func (b *workDir) work() string       { return b.dir + "/w" }
func (b *workDir) spare(i int) string { return b.dir + "/" + strconv.Itoa(i) }

func (s *Stager) newWorkDir() (*workDir, error) {
	b := &workDir{dir: s.newPath("b"), visits: s.visits.count(), copies: trees.Empty}
	if err := makeDirectory(b.dir); err != nil {
		return nil, err
	}
	blobs.FreezeAccessTimes(b.dir)
	if err := s.plantSentinel(b); err != nil {
		return nil, err
	}
	if err := makeDirectory(b.upper()); err != nil {
		return nil, err
	}
	b.flags = blobs.Flags(b.upper())
	return b, nil
}

func (s *Stager) takeWorkDir() (*workDir, error) {
	s.mu.Lock()
	if len(s.workDirs) == 0 {
		s.mu.Unlock()
		return s.newWorkDir()
	}
	defer s.mu.Unlock()
	b := s.workDirs[0]
	s.workDirs = s.workDirs[1:]
	return b, nil
}

// returnWorkDir empties b. It also adds a new one while there are few, since no step waits for it now.
func (s *Stager) returnWorkDir(b *workDir, layered bool) {
	if b.clear(layered) != nil {
		_ = sandbox.RemoveAll(b.dir) // whatever stays goes with the Stager's directory
		return
	}
	add := func(b *workDir) int {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.workDirs = append(s.workDirs, b)
		return len(s.workDirs)
	}
	if add(b) < idleWorkDirs {
		if fresh, err := s.newWorkDir(); err == nil {
			add(fresh)
		}
	}
}

func (b *workDir) prepareForLayers() error {
	if b.layered {
		return nil
	}
	b.layered = true
	return errors.Join(b.makeDirectory(b.delta()), b.makeDirectory(b.work()))
}

func makeDirectory(path string) error { return os.Mkdir(path, directoryMode) }

// makeDirectory uses a spare if there is one.
func (b *workDir) makeDirectory(path string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spares == 0 {
		return makeDirectory(path)
	}
	if err := rename(b.spare(b.spares-1), path); err != nil {
		return err
	}
	b.spares--
	return nil
}

func rename(from, to string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE); err != nil {
		return &fs.PathError{Op: "rename to", Path: to, Err: err}
	}
	return nil
}

var errDirectoryChanged = errors.New("the directory was changed")

// resetSettings removes a directory's attributes, and fails if its flags have changed.
func (b *workDir) resetSettings(dir string) error {
	if blobs.Flags(dir) != b.flags {
		return errDirectoryChanged
	}
	return removeAttributes(dir)
}

// renew makes dir like a new directory, but for its times. Nothing else may be using the work directory.
func (b *workDir) renew(dir string) error {
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil {
		return err
	}
	if stat.Mode != unix.S_IFDIR|directoryMode || stat.Size > maxSpareBytes {
		return errDirectoryChanged
	}
	if err := b.resetSettings(dir); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		err = errors.Join(err, b.remove(dir+"/"+entry.Name(), entry.IsDir()))
	}
	return err
}

func (b *workDir) remove(path string, isDirectory bool) error {
	if isDirectory && b.keep(path) {
		return nil
	}
	return sandbox.RemoveAll(path)
}

// keep tries to make a spare of dir.
func (b *workDir) keep(dir string) bool {
	if b.spares >= maxSpares || b.renew(dir) != nil || b.spares >= maxSpares || unix.Rename(dir, b.spare(b.spares)) != nil {
		return false
	}
	b.spares++
	return true
}

// clear readies the work directory for another run.
func (b *workDir) clear(layered bool) error {
	b.copies, b.snapshot = trees.Empty, snapshot{}
	b.reuses = 0
	b.mappings.sweep()
	var err error
	if b.renew(b.upper()) != nil {
		err = errors.Join(sandbox.RemoveAll(b.upper()), b.makeDirectory(b.upper()))
	}
	if layered {
		// The kernel insists on making the directories under work anew.
		err = errors.Join(err, b.renew(b.delta()), sandbox.RemoveAll(b.work()+"/work"))
	}
	return err
}

func removeAttributes(path string) error {
	var names [512]byte
	length, err := unix.Llistxattr(path, names[:])
	if err != nil || length == 0 {
		return err
	}
	for name := range bytes.SplitSeq(names[:length-1], []byte{0}) {
		err = errors.Join(err, unix.Lremovexattr(path, string(name)))
	}
	return err
}
