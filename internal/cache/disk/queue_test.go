package disk

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// A cloudFS models one queue that writes 125 MiB a second, in the virtual time of synctest. A sync adds three operations of 3,000 a second.
type cloudFS struct {
	vfs.FS
	mu   sync.Mutex
	free time.Time // when the queue will be empty
}

type cloudFile struct {
	vfs.File
	fs      *cloudFS
	dirty   int
	written time.Time // when all that it has queued will be on the disk
}

func (fs *cloudFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return &cloudFile{File: file, fs: fs}, err
}

func (f *cloudFile) Write(data []byte) (int, error) {
	f.dirty += len(data)
	return len(data), nil // nothing reads a large blob back
}

func (f *cloudFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirty += len(data)
	return f.File.WriteAt(data, offset)
}

func (f *cloudFile) enqueue(extra time.Duration) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if cost := time.Duration(f.dirty)*time.Second/(125<<20) + extra; cost > 0 {
		f.fs.free = time.Now().Add(max(time.Until(f.fs.free), 0) + cost)
		f.written, f.dirty = f.fs.free, 0
	}
}

func (f *cloudFile) SyncTo(int64) (bool, error) {
	time.Sleep(time.Until(f.written))
	f.enqueue(0)
	return false, nil
}

func (f *cloudFile) SyncData() error {
	f.enqueue(time.Millisecond)
	time.Sleep(time.Until(f.written))
	return nil
}

func TestASmallWriteWaitsBehindFewBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := open(t, &cloudFS{FS: vfs.NewMem()}), time.Now()
		var serial atomic.Uint64
		fresh := func(size int) storage.Blob {
			data := make([]byte, size)
			binary.LittleEndian.PutUint64(data, serial.Add(1))
			return storage.Blob{Digest: content.Sum(data), Data: data}
		}
		var bulk sync.WaitGroup
		var running atomic.Int64
		begin := func(write func() error) {
			running.Add(1)
			bulk.Go(func() {
				defer running.Add(-1)
				if err := write(); err != nil {
					t.Error(err)
				}
			})
		}
		for range 24 {
			begin(func() error {
				blob := fresh(4 * chunk.Bytes)
				return s.PutLarge(content.RefOf(blob.Data), 0, storage.Foreground, func(w chunk.Writer) error { _, err := w.Write(blob.Data); return err })
			})
		}
		for range 2048 { // the outputs of a large build
			begin(func() error { return s.Put([]storage.Blob{fresh(32 << 10)}, storage.Bulk) })
		}
		for range 8 {
			begin(func() error {
				batch := make([]storage.Blob, 32)
				for i := range batch {
					batch[i] = fresh(256 << 10)
				}
				return s.Put(batch, storage.Background)
			})
		}
		waits := map[int][]time.Duration{}
		for running.Load() > 0 {
			for _, size := range []int{20 << 10, 1 << 20} {
				time.Sleep(10 * time.Millisecond)
				began := time.Now()
				check(t, s.Put([]storage.Blob{fresh(size)}, storage.Foreground))
				waits[size] = append(waits[size], time.Since(began))
			}
		}
		bulk.Wait()
		t.Logf("320 MiB of bulk took %v", time.Since(start))
		for size, times := range waits {
			slices.Sort(times)
			t.Logf("%d writes of %d KiB: median %v, longest %v", len(times), size>>10, times[len(times)/2], slices.Max(times))
			if behind := slices.Max(times) * (125 << 20) / time.Second; behind > 8*pieceBytes {
				t.Errorf("a write of %d bytes waited behind %d", size, int64(behind))
			}
		}
	})
}
