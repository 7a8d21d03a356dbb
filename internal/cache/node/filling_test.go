package node_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// A fillingDisk has 1 GiB, of which a share is used.
type fillingDisk struct {
	vfs.FS
	percent *atomic.Uint64
}

func (d fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: (100 - d.percent.Load()) << 30 / 100}, nil
}

func TestANearlyFullNodeKeepsItsRoomForAcceptedBuilds(t *testing.T) {
	t.Parallel()
	var percent atomic.Uint64
	f := newFarmOn(t, 3, func() vfs.FS { return fillingDisk{vfs.NewMem(), &percent} })
	client, known := f.client(patient), newTree(noise(1, 100))
	submit := func(tr tree) error {
		_, err := client.Upload(cache.RefusedWhenFull(t.Context()), tr.bundle, []content.Ref{tr.root})
		return err
	}
	percent.Store(80)
	check(t, submit(known))
	percent.Store(90)
	if answer := f.nodes[0].record(); !answer.GetNearlyFull() || answer.GetFull() {
		t.Errorf("it says %v", answer)
	}
	check(t, submit(known)) // as for a repeated key
	for _, tr := range []tree{newTree(noise(2, 100)), newTree(noise(3, chunk.Bytes+1))} {
		if err := submit(tr); !errors.Is(err, cache.ErrFull) {
			t.Errorf("a new build's source of %d bytes: %v", tr.root.Size, err)
		}
		tr.upload(t, client)
	}
}

func TestALoneUsersFileMayEndInTheKeptRoom(t *testing.T) {
	t.Parallel()
	// The last 5% are the reserve, and the 10% before those are kept.
	for reached, want := range map[uint64]error{88: nil, 95: cache.ErrFull} {
		f := newFarmOn(t, 3, func() vfs.FS {
			percent := new(atomic.Uint64)
			return fillingDisk{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "partial") {
					percent.Store(reached)
				}
				return nil
			})), percent}
		})
		file := newTree(noise(1, 4*chunk.Bytes))
		_, err := f.client(patient).Upload(cache.RefusedWhenFull(t.Context()), file.bundle, []content.Ref{file.root})
		if !errors.Is(err, want) {
			t.Errorf("a file that fills the disks to %d%%: got %v, want %v", reached, err, want)
		}
	}
}

// A shortDisk has 1 GiB, of which so many bytes beyond its reserve are free, whatever is written.
type shortDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d shortDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1<<30/20 + d.free.Load()}, nil
}

func TestEveryCopyCountsToItsUserAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	const kept = 1 << 30 / 10
	var free atomic.Uint64
	free.Store(4 * kept)
	f := newFarmOn(t, 3, func() vfs.FS { return shortDisk{vfs.NewMem(), &free} })
	builder, err := cache.NewClient(f.Credential("builder-1", trust.RoleBuilder), f.Caches, patient)
	check(t, err)
	defer builder.Close()
	submit := func(client *cache.Client, user string, tr tree) error {
		ctx := content.WithTerms(cache.RefusedWhenFull(t.Context()), content.Terms{User: user})
		_, err := client.Upload(ctx, tr.bundle, []content.Ref{tr.root})
		return err
	}
	flood := newTree(noise(1, 3*chunk.Bytes), noise(2, chunk.Bytes/2))
	check(t, submit(builder, "hog", flood))
	for seed := range 12 { // so that each node knows of a second user
		check(t, submit(builder, "bob", newTree(noise(10+seed, 5000))))
	}
	for _, m := range f.nodes {
		m.awaitHolds(flood.refs...)
		m.awaitSynced()
	}
	free.Store(kept + 3*chunk.Bytes + chunk.Bytes/4) // less than both of those blobs, and more than either
	for _, m := range f.nodes {
		m.stop()
		m.start()
		if answer := m.record(); len(answer.GetRefusedUsers()) != 1 || string(answer.GetRefusedUsers()[0]) != "hog" ||
			!answer.GetTakesOthers() {
			t.Errorf("%s says %v", m.config.Name, answer)
		}
		m.awaitSynced()
	}
	check(t, submit(builder, "hog", flood)) // which is nothing new
	hog, err := cache.NewClient(f.Credential("hog", trust.RoleUser), f.Caches, patient)
	check(t, err)
	defer hog.Close()
	for _, tr := range []tree{newTree(noise(3, 100)), newTree(noise(4, chunk.Bytes+1))} {
		for _, err := range []error{submit(builder, "hog", tr), submit(hog, "bob", tr)} {
			if !errors.Is(err, cache.ErrFull) || !errors.Is(err, cache.ErrOverShare) {
				t.Errorf("more of the flood: %v", err)
			}
		}
		check(t, submit(builder, "bob", tr))
	}
}
