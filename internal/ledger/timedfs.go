package ledger

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
)

// walCategory is how Pebble names the files of its write-ahead log.
const walCategory = "pebble-wal"

// An ordinary cloud disk allows about 1,000 syncs a second, and then stalls for some 50 ms. A millisecond's wait for a larger batch is cheaper.
// Each sync of the write-ahead log goes with one of the watermark.
const syncsPerSecond, syncBurst = 450, 16

// A timedFS spaces the syncs of the write-ahead log, and tells a meter how long each takes.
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
	return timedFile{file, fs.meter, rate.NewLimiter(syncsPerSecond, syncBurst)}
}

type timedFile struct {
	vfs.File
	meter *commit.Meter
	syncs *rate.Limiter
}

func (f timedFile) SyncData() error {
	time.Sleep(f.syncs.Reserve().Delay())
	defer func(began time.Time) { f.meter.Synced(time.Since(began)) }(time.Now())
	return f.File.SyncData()
}
