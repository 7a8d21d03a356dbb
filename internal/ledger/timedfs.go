package ledger

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
)

// walCategory is how Pebble names the files of its write-ahead log.
const walCategory = "pebble-wal"

// A timedFS tells a meter and a gauge how long each sync of the write-ahead log takes, and adds up the loop's waits for syncs.
type timedFS struct {
	vfs.FS
	meter *commit.Meter
	waits *syncWaits
	gauge *diskGauge
}

// OpenReadWrite opens the watermark, which a commit syncs beside the log.
func (fs timedFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return awaitedFile{file, fs.waits}, nil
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
	return timedFile{awaitedFile{file, fs.waits}, fs.meter, fs.gauge}
}

type timedFile struct {
	vfs.File
	meter *commit.Meter
	gauge *diskGauge
}

func (f timedFile) SyncData() error {
	defer func(began time.Time) {
		took := time.Since(began)
		f.meter.Synced(took)
		f.gauge.note(took)
	}(time.Now())
	return f.File.SyncData()
}

type awaitedFile struct {
	vfs.File
	waits *syncWaits
}

func (f awaitedFile) SyncData() error {
	f.waits.change(+1)
	defer f.waits.change(-1)
	return f.File.SyncData()
}

// syncWaits adds up the time in which any sync is under way.
type syncWaits struct {
	mu       sync.Mutex
	underWay int           // syncs
	changed  time.Time     // when that count last did
	sum      time.Duration // since the last call of take
}

func (w *syncWaits) change(by int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if w.underWay > 0 {
		w.sum += now.Sub(w.changed)
	}
	w.underWay, w.changed = w.underWay+by, now
}

// take returns the sum since the last call.
func (w *syncWaits) take() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	sum := w.sum
	w.sum = 0
	return sum
}
