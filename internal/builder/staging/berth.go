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
	// idleBerths is how many berths take turns, so that each frees few inodes a second.
	idleBerths = 48
	// maxSpares bounds the empty directories that one berth keeps.
	maxSpares = 32
	// maxSpareBytes is the size of a directory that has never grown.
	maxSpareBytes = 4096
)

// A berth holds the directories of one run at a time. It keeps those that a run
// has used, and renames them into place for the next, because freeing a
// directory's block can mean waiting for the disk to discard it.
type berth struct {
	dir     string
	flags   uint32 // of a new directory
	visits  uint64 // that had been counted when it got its name
	layered bool   // delta and work exist

	stock    *trees.Tree // what upper holds copies of
	replica  replica     // of upper
	verified time.Time   // when the copies were last known to be right

	mu     sync.Mutex
	spares int // named by the numbers below this one
}

func (b *berth) upper() string      { return b.dir + "/u" }
func (b *berth) delta() string      { return b.dir + "/d" }
func (b *berth) work() string       { return b.dir + "/w" }
func (b *berth) spare(i int) string { return b.dir + "/" + strconv.Itoa(i) }

func (s *Stager) newBerth() (*berth, error) {
	b := &berth{dir: s.newPath("b"), visits: s.visits.count(), stock: trees.Empty}
	if err := makeDirectory(b.dir); err != nil {
		return nil, err
	}
	blobs.FreezeAccessTimes(b.dir)
	if err := makeDirectory(b.upper()); err != nil {
		return nil, err
	}
	b.flags = blobs.Flags(b.upper())
	return b, nil
}

func (s *Stager) takeBerth() (*berth, error) {
	s.mu.Lock()
	if len(s.berths) == 0 {
		s.mu.Unlock()
		return s.newBerth()
	}
	defer s.mu.Unlock()
	b := s.berths[0]
	s.berths = s.berths[1:]
	return b, nil
}

// returnBerth empties b. It also adds a new one while there are few, since no step waits for it now.
func (s *Stager) returnBerth(b *berth, layered bool) {
	if b.clear(layered) != nil {
		_ = sandbox.RemoveAll(b.dir) // whatever stays goes with the Stager's directory
		return
	}
	add := func(b *berth) int {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.berths = append(s.berths, b)
		return len(s.berths)
	}
	if add(b) < idleBerths {
		if fresh, err := s.newBerth(); err == nil {
			add(fresh)
		}
	}
}

func (b *berth) prepareForLayers() error {
	if b.layered {
		return nil
	}
	b.layered = true
	return errors.Join(b.makeDirectory(b.delta()), b.makeDirectory(b.work()))
}

func makeDirectory(path string) error { return os.Mkdir(path, directoryMode) }

// makeDirectory uses a spare if there is one.
func (b *berth) makeDirectory(path string) error {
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
func (b *berth) resetSettings(dir string) error {
	if blobs.Flags(dir) != b.flags {
		return errDirectoryChanged
	}
	return removeAttributes(dir)
}

// renew makes dir like a new directory, but for its times. Nothing else may be using the berth.
func (b *berth) renew(dir string) error {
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

func (b *berth) remove(path string, isDirectory bool) error {
	if isDirectory && b.keep(path) {
		return nil
	}
	return sandbox.RemoveAll(path)
}

// keep tries to make a spare of dir.
func (b *berth) keep(dir string) bool {
	if b.spares >= maxSpares || b.renew(dir) != nil || b.spares >= maxSpares || unix.Rename(dir, b.spare(b.spares)) != nil {
		return false
	}
	b.spares++
	return true
}

// clear readies the berth for another run.
func (b *berth) clear(layered bool) error {
	b.stock, b.replica = trees.Empty, replica{}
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
