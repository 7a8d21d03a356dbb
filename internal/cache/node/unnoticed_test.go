package node_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestRepairLeavesTheRoomOfAcceptedBuilds(t *testing.T) {
	t.Parallel()
	var percents []*atomic.Uint64
	f := newFarmOn(t, 3, func() vfs.FS {
		percents = append(percents, new(atomic.Uint64))
		return fillingDisk{vfs.NewMem(), percents[len(percents)-1]}
	})
	cramped, durable, lone := f.nodes[0], noise(1, 100), noise(2, 100)
	percents[0].Store(100)
	for _, m := range f.nodes[1:] {
		_, err := m.put(durable)
		check(t, err)
	}
	percents[0].Store(90)
	eventually(t, "it has copied the blob, or left it", func() bool {
		return cramped.holds(false, content.RefOf(durable)) || cramped.record().GetLacksRoom()
	})
	if cramped.holds(false, content.RefOf(durable)) {
		t.Error("a third copy took the room")
	}
	f.nodes[2].diskFull.Store(true)
	_, err := f.nodes[1].put(lone)
	check(t, err)
	cramped.awaitHolds(content.RefOf(lone))
	percents[0].Store(50)
	cramped.awaitHolds(content.RefOf(durable))
}

func TestAPacksOnlyStampMayHaveBeenOfThePresentPeriod(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	m, tr := f.nodes[0], newTree(noise(1, 100))
	f.tell(7, 0)
	tr.upload(t, f.client(patient))
	m.stop()
	check(t, m.fs.RemoveAll("/data/blobs-v3/summaries"))
	check(t, m.fs.RemoveAll("/data/blobs-v3/index"))
	names, err := m.fs.List("/data/blobs-v3/packs")
	check(t, err)
	file, err := m.fs.OpenReadWrite("/data/blobs-v3/packs/"+names[0], vfs.WriteCategoryUnspecified)
	check(t, err)
	pack, err := io.ReadAll(file)
	check(t, err)
	_, err = file.WriteAt([]byte("rot"), int64(bytes.LastIndex(pack, tr.root.Digest[:]))) // in its stamp
	check(t, err)
	check(t, file.Close())
	m.start()
	_, err = m.keeper.Probe(t.Context(), &wire.ProbeRequest{RecordedIncarnation: m.probe(0).GetIncarnation(), Period: 7})
	check(t, err)
	m.awaitSynced()

	m.tell(8, 7)
	for range 5 { // several turns of the collector
		time.Sleep(repair.Interval)
		tr.verify(t, f.client(patient))
	}
	m.tell(9, 8)
	eventually(t, "the dead are collected", func() bool { return !m.holds(false, tr.root) })
}

func TestADiskThatWasRolledBackUnseenGivesNoGroundForALapse(t *testing.T) {
	t.Parallel()
	f, data := newFarm(t, 3), noise(1, 100)
	rolledBack, silent, third := f.nodes[0], f.nodes[1], f.nodes[2]
	third.stop()
	image := rolledBack.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	digest, tallies := content.Sum(data), map[*machine]uint64{}
	for _, m := range []*machine{rolledBack, silent} {
		receipt, err := m.direct.Write(t.Context(), &wire.WriteRequest{Digests: digest[:], Blobs: [][]byte{data}})
		check(t, err)
		tallies[m] = receipt.GetTally()
		m.stop()
	}
	rolledBack.fs = image
	for _, m := range []*machine{rolledBack, third} {
		m.start()
		m.recordAfter(tallies[m])
		answer, err := m.direct.Has(t.Context(), &wire.HasRequest{Digests: digest[:]})
		if check(t, err); answer.GetSizes()[0] >= 0 || !answer.GetUnharmed() {
			return
		}
	}
	t.Error("both nodes lack the blob, and say that they have lost nothing: an entry would lapse for a silence")
}
