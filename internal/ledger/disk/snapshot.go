package disk

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const creatingDir = "creating"

// A Snapshot is the database as it was at one moment. While it is open, compaction keeps what it sees.
type Snapshot struct {
	disk *Disk
	db   *pebble.DB
	view *pebble.Snapshot
}

// Snapshot may be called from any goroutine. Reads from it fail with ErrClosed once the database is closed or replaced.
func (d *Disk) Snapshot() (*Snapshot, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.db == nil {
		return nil, ErrClosed
	}
	return &Snapshot{d, d.db, d.db.NewSnapshot()}, nil
}

// Scan is Disk.Scan.
func (s *Snapshot) Scan(from, to []byte, visit func(key, value []byte) error) error {
	return s.disk.scan(s, from, to, visit)
}

// Close releases the snapshot.
func (s *Snapshot) Close() {
	s.disk.mu.RLock()
	defer s.disk.mu.RUnlock()
	if s.disk.db == s.db {
		_ = s.view.Close() // Pebble's never fails
	}
}

// Version returns the version of the format in which this program writes keys and values.
func Version() uint64 { return formatVersion }

// CheckVersion returns an error unless keys and values of that version can be read.
func CheckVersion(version uint64) error {
	if version < oldestVersion || version > formatVersion {
		return fmt.Errorf("its ledger has format version %d, and this quarry reads only versions %d to %d", version, oldestVersion, formatVersion)
	}
	return nil
}

// Exists reports whether a directory holds a database, be it a damaged one.
func Exists(files vfs.FS, dir string) (bool, error) {
	for _, name := range []string{liveDir, damagedDir} {
		if _, err := files.Stat(files.PathJoin(dir, name)); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

// Create gives a directory that has no database one that holds what fill commits. It appears whole or not at all.
func Create(files vfs.FS, dir string, fill func(*Disk) error) (err error) {
	if exists, err := Exists(files, dir); err != nil {
		return err
	} else if exists {
		return fmt.Errorf("%s holds a ledger: %w", dir, fs.ErrExist)
	}
	scratch := files.PathJoin(dir, creatingDir)
	if err := files.RemoveAll(scratch); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, files.RemoveAll(scratch)) }()
	d, err := Lock(files, scratch)
	if err != nil {
		return err
	}
	if err = d.Open(); err == nil {
		err = fill(d)
	}
	if err == nil {
		err = d.Commit(d.NewBatch(), true)
	}
	if err := errors.Join(err, d.Close()); err != nil {
		return err
	}
	if err := files.Rename(d.live, files.PathJoin(dir, liveDir)); err != nil {
		return err
	}
	return SyncDir(files, dir)
}
