package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/zeroahead"
)

// walCategory is how Pebble names its write-ahead logs to the file system.
const walCategory vfs.DiskWriteCategory = "pebble-wal"

// A walFS writes zeros ahead of the write-ahead log. Pebble reuses old logs, so it
// expects other bytes after the end of one.
type walFS struct{ vfs.FS }

func (fs walFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != walCategory {
		return file, err
	}
	return zeroahead.Wrap(file, 0), nil
}

func (fs walFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(from, to, category)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return zeroahead.Wrap(file, info.Size()), nil
}

func (fs walFS) Unwrap() vfs.FS { return fs.FS }
