package disk

import (
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A trouble is an error that says nothing of what the files hold, such as that of a write or a sync.
type trouble struct{ error }

func (t trouble) Unwrap() error { return t.error }

// A watchedFS marks such errors, since Pebble reports them like those of reads. It also keeps the first,
// since Pebble may panic over something else as it cleans up.
type watchedFS struct {
	vfs.FS
	first atomic.Pointer[trouble]
}

func (w *watchedFS) note(err error) error {
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
		return err
	}
	w.first.CompareAndSwap(nil, &trouble{err})
	return trouble{err}
}

func (w *watchedFS) watch(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, w.note(err)
	}
	return watchedFile{file, w}, nil
}

func (w *watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(name, options...)
	if !IsMediaError(err) {
		err = w.note(err)
	}
	return file, err
}

func (w *watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.watch(w.FS.Create(name, category))
}

func (w *watchedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.watch(w.FS.ReuseForWrite(from, to, category))
}

func (w *watchedFS) Lock(name string) (io.Closer, error) {
	lock, err := w.FS.Lock(name)
	return lock, w.note(err)
}

func (w *watchedFS) MkdirAll(dir string, mode fs.FileMode) error {
	return w.note(w.FS.MkdirAll(dir, mode))
}

func (w *watchedFS) OpenDir(name string) (vfs.File, error) { return w.watch(w.FS.OpenDir(name)) }
func (w *watchedFS) Link(from, to string) error            { return w.note(w.FS.Link(from, to)) }
func (w *watchedFS) Rename(from, to string) error          { return w.note(w.FS.Rename(from, to)) }
func (w *watchedFS) Remove(name string) error              { return w.note(w.FS.Remove(name)) }
func (w *watchedFS) RemoveAll(name string) error           { return w.note(w.FS.RemoveAll(name)) }
func (w *watchedFS) Unwrap() vfs.FS                        { return w.FS }

type watchedFile struct {
	vfs.File
	fs *watchedFS
}

func (f watchedFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	return n, f.fs.note(err)
}

func (f watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(data, offset)
	return n, f.fs.note(err)
}

func (f watchedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.fs.note(err)
}

func (f watchedFile) Sync() error     { return f.fs.note(f.File.Sync()) }
func (f watchedFile) SyncData() error { return f.fs.note(f.File.SyncData()) }
func (f watchedFile) Close() error    { return f.fs.note(f.File.Close()) }
