package ledger

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
)

// walCategory is how Pebble names the files of its write-ahead log.
const walCategory = "pebble-wal"

// A timedFS tells a meter how long each sync of the write-ahead log takes.
type timedFS struct {
	vfs.FS
	meter *commit.Meter
}

func (fs timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.timed(file, category), err
}

func (fs timedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(from, to, category)
	return fs.timed(file, category), err
}

func (fs timedFS) timed(file vfs.File, category vfs.DiskWriteCategory) vfs.File {
	if file == nil || category != walCategory {
		return file
	}
	return timedFile{file, fs.meter}
}

type timedFile struct {
	vfs.File
	meter *commit.Meter
}

func (f timedFile) SyncData() error {
	defer func(began time.Time) { f.meter.Synced(time.Since(began)) }(time.Now())
	return f.File.SyncData()
}
