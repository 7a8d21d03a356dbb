package node_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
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
