package ledger

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spaceInterval is the pause before a write to a full disk is tried again. A try is cheap, and the member is stalled.
const spaceInterval = 200 * time.Millisecond

// A patientFS turns a full disk into a slow one: it waits for space. Pebble cannot go on after
// a failed write, whereas the group goes on without a stalled member, which then catches up.
// A failed sync is not repeated, since the kernel may have dropped the data.
// It also waits while the ledger stops, since Pebble would panic: the process must end by itself.
type patientFS struct{ vfs.FS }

func (fs *patientFS) retry(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		if attempt == 0 {
			slog.Error("the ledger is waiting for disk space", "error", err)
		}
		time.Sleep(spaceInterval)
	}
}

func (fs *patientFS) open(open func() (vfs.File, error)) (file vfs.File, err error) {
	if err := fs.retry(func() error { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, fs}, nil
}

func (fs *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *patientFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.ReuseForWrite(from, to, category) })
}

func (fs *patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return overwrittenFile{file, fs}, nil
}

func (fs *patientFS) Lock(name string) (lock io.Closer, err error) {
	err = fs.retry(func() error { lock, err = fs.FS.Lock(name); return err })
	return lock, err
}

func (fs *patientFS) Rename(from, to string) error {
	return fs.retry(func() error { return fs.FS.Rename(from, to) })
}

func (fs *patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, mode) })
}

type patientFile struct {
	vfs.File
	fs *patientFS
}

func (f patientFile) Write(data []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		count, err := f.File.Write(data[written:])
		written += count
		return err
	})
	return written, err
}

// Preallocate does nothing. Pebble would reserve 35 MB for each write-ahead log that it keeps, and sync no faster.
func (patientFile) Preallocate(_, _ int64) error { return nil }

// An overwrittenFile needs space too, on a file system that copies on write.
type overwrittenFile struct {
	vfs.File
	fs *patientFS
}

func (f overwrittenFile) WriteAt(data []byte, offset int64) (written int, err error) {
	err = f.fs.retry(func() error { written, err = f.File.WriteAt(data, offset); return err })
	return written, err
}
