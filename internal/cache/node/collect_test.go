package node_test

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/content"
)

// A smallDisk has room for one large blob of two chunks.
type smallDisk struct {
	vfs.FS
	limited *atomic.Bool
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 1 << 30}
	if names, _ := d.List("/data/blobs-v3/large"); len(names) > 0 && d.limited.Load() {
		usage.AvailBytes = chunk.Bytes
	}
	return usage, nil
}

func TestANodeWithNoRoomToCatchUpCollects(t *testing.T) {
	t.Parallel()
	f := newFarmOn(t, 3, func() vfs.FS { return smallDisk{vfs.NewMem(), new(atomic.Bool)} })
	client, m := f.client(patient), f.nodes[0]
	dead, live := newTree(noise(1, chunk.Bytes+1)), newTree(noise(2, chunk.Bytes+1))
	dead.upload(t, client)
	m.awaitHolds(dead.root)
	m.fs.(smallDisk).limited.Store(true)
	f.tell(5, 0)
	live.upload(t, client)
	eventually(t, "it is behind", func() bool { return !m.record().GetSynced() })
	eventually(t, "it says that it lacks room", func() bool { return m.record().GetLacksRoom() })
	f.tell(5, 4)
	m.awaitHolds(live.root)
	m.awaitSynced()
}

func TestALoneNodeCollectsNothingWhoseStampMayHaveRotted(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	client, m, tr := f.client(patient), f.nodes[0], newTree(noise(1, 100), noise(2, 100))
	f.tell(7, 0)
	tr.upload(t, client)
	m.stop()
	check(t, m.fs.RemoveAll("/data/blobs-v3/summaries"))
	check(t, m.fs.RemoveAll("/data/blobs-v3/index"))
	names, err := m.fs.List("/data/blobs-v3/packs")
	check(t, err)
	file, err := m.fs.OpenReadWrite("/data/blobs-v3/packs/"+names[0], vfs.WriteCategoryUnspecified)
	check(t, err)
	pack, err := io.ReadAll(file)
	check(t, err)
	_, err = file.WriteAt([]byte("rot"), int64(bytes.LastIndex(pack, tr.refs[0].Digest[:]))) // in its stamp
	check(t, err)
	check(t, file.Close())
	m.start()
	m.awaitSynced()

	m.tell(8, 7)
	for range 5 { // several turns of the collector
		time.Sleep(repair.Interval)
		tr.verify(t, f.client(patient))
	}
	m.tell(9, 8)
	eventually(t, "the dead are collected", func() bool {
		return !slices.ContainsFunc(tr.refs, func(ref content.Ref) bool { return m.holds(false, ref) })
	})
}
