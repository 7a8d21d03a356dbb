// Package disk stores one cache node's blobs. Small blobs are appended to packs,
// many to one sync; each large blob is a file. The index follows from those files, and is made again
// from them whenever it is in doubt. Memory holds its newest entries, and about 12 bytes for each of the others.
//
// Invariants:
//   - A blob is in the index only after its SHA-256 was checked and its bytes synced, but see looseTails.
//   - No byte is returned unless its checksum matches. A bad copy leaves the index,
//     and is listed by Damaged until it is written again. So does one that cannot be read, but its file is kept.
//   - Records are never overwritten, and a pack is never appended to after an error
//     or a restart, so a failed write cannot harm an earlier one.
//   - A blob's stamp is in the index only once it is synced, and never falls. Collect removes
//     no blob that is stamped at or after its horizon, whichever of the two came first.
//   - Names carry the format's version and each pack's salt, so no content of any
//     file can stop the store from opening.
package disk

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	formatPrefix = "blobs-v"
	formatName   = formatPrefix + "3"

	// defaultHotEntries take 36 MiB.
	defaultHotEntries = 1 << 19
)

// Each earlier version is this one without some kinds of records and files, and becomes it by a change of name.
var earlierNames = []string{formatPrefix + "1", formatPrefix + "2"}

var (
	// ErrFull reports that the disk has no room.
	ErrFull = errors.New("the cache node's disk is full")
	// ErrBusy reports that too many bytes are waiting for the disk.
	ErrBusy = errors.New("the cache node's disk is too far behind")
	// ErrBroken reports that the store must be opened again.
	ErrBroken = errors.New("the cache node's index is damaged")
)

// A Store is safe for concurrent use.
type Store struct {
	index
	fs           vfs.FS
	dir          string
	lock         io.Closer
	hotEntries   int // of the index, which stay in memory
	epoch        uint64
	pastEpochs   []storage.Cursor
	saver        saver
	commits      committer
	bulk         bulkQueue
	loose        looseTails
	writers      writers
	unsureBefore content.Period // under mu, as is undated
	undated      bool           // a start met a record that may have been a stamp, and Date has yet to be called
	outOfRoom    atomic.Bool    // a write met ENOSPC, and none has succeeded since
	failing      atomic.Bool    // likewise, an error of the disk
	// naming is held to read from a large blob's rename until it is in the index, and to write for its removal.
	naming sync.RWMutex
	// collecting keeps a copy from being taken back once a collection has counted its pack's living blobs.
	collecting sync.Mutex
}

// Open reads the store under dir, or makes an empty one.
func Open(fs vfs.FS, dir string) (*Store, error) { return OpenWith(fs, dir, defaultHotEntries) }

// OpenWith is Open for a store that keeps so many of its index's entries in memory.
func OpenWith(fs vfs.FS, dir string, hotEntries int) (*Store, error) {
	s := &Store{
		fs: fs, dir: fs.PathJoin(dir, formatName), commits: newCommitter(),
		hotEntries: hotEntries, epoch: max(rand.Uint64(), 1),
	}
	s.reset()
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasPrefix(name, formatPrefix) && name != formatName && !slices.Contains(earlierNames, name) {
			return nil, fmt.Errorf("%s is in a format that this version does not know: it reads %s", fs.PathJoin(dir, name), formatName)
		}
	}
	if s.lock, err = fs.Lock(fs.PathJoin(dir, "blobs.lock")); err != nil {
		return nil, fmt.Errorf("locking %s, which another cache node may be using: %w", dir, err)
	}
	for _, name := range earlierNames {
		if err == nil && slices.Contains(names, name) {
			err = fs.Rename(fs.PathJoin(dir, name), s.dir)
		}
	}
	if err == nil {
		err = s.load()
	}
	if err != nil {
		s.closeSegments()
		return nil, errors.Join(err, s.lock.Close())
	}
	return s, nil
}

// Close releases the store. No other call may be running.
func (s *Store) Close() error {
	s.Tend()
	s.endPack()
	if _, err := s.Checkpoint(); errors.Is(err, ErrBroken) {
		_ = s.removeCheckpoint() // or else the damage is found again
	}
	s.closeSegments()
	return s.lock.Close()
}

// Failing reports whether the last write met an error of the disk, or writes hang.
func (s *Store) Failing() bool { return s.failing.Load() || s.writers.hang() }

// noteWrite records how a write ended, and turns the system's errors for no room into ErrFull.
func (s *Store) noteWrite(err error) error {
	switch {
	case err == nil:
		s.outOfRoom.Store(false)
		s.failing.Store(false)
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.EROFS), isShortage(err):
		s.failing.Store(true)
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		s.outOfRoom.Store(true)
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// makeDirs creates the store's directories, and makes every name on the way to them durable.
func (s *Store) makeDirs() error {
	for _, dir := range []string{s.largeDir(), s.partialDir(), s.packDir(), s.summaryDir(), s.indexDir()} {
		if err := s.fs.MkdirAll(dir, 0o700); err != nil {
			return err
		}
	}
	for _, dir := range []string{s.largeDir(), s.packDir(), s.dir, s.fs.PathDir(s.dir), s.fs.PathDir(s.fs.PathDir(s.dir))} {
		if err := s.syncDir(dir); err != nil && !errors.Is(err, syscall.EACCES) { // the parent may be another user's
			return err
		}
	}
	return nil
}

func (s *Store) syncDir(path string) error {
	dir, err := s.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (s *Store) packDir() string    { return s.fs.PathJoin(s.dir, "packs") }
func (s *Store) largeDir() string   { return s.fs.PathJoin(s.dir, "large") }
func (s *Store) partialDir() string { return s.fs.PathJoin(s.dir, "partial") }

// Exists reports whether dir holds a store, of any version.
func Exists(fs vfs.FS, dir string) bool {
	names, _ := fs.List(dir)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, formatPrefix) })
}
