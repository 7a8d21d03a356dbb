package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBesideADeadPeerANodeTellsARestartFromALoss(t *testing.T) {
	f, data := newFarm(t, 3), noise(1, 10_000)
	m, held, other := f.nodes[0], content.Sum(data), content.Sum([]byte("other"))
	_, err := m.put(data)
	check(t, err)
	f.nodes[1].stop()
	f.nodes[2].stop()
	expect := func(after string, digest content.Digest, unharmed bool) {
		t.Helper()
		m.record()
		response, err := m.direct.Has(t.Context(), &wire.HasRequest{Digests: digest[:], Verify: true})
		if check(t, err); response.GetIntact() || response.GetUnharmed() != unharmed {
			t.Errorf("after %s, it says %v", after, response)
		}
	}
	m.stop()
	m.start()
	expect("a restart", other, true)
	m.rot(0.5)
	expect("rot in that blob", held, false)
	expect("rot in another", other, true)
	m.wipe()
	expect("the loss of its disk", other, false)
	m.stop()
	m.start()
	expect("that and a restart", other, false)
}

func TestASchedulersTallyShowsADiskThatWasRolledBack(t *testing.T) {
	t.Parallel()
	f, other := newFarm(t, 3), content.Sum([]byte("other"))
	m := f.nodes[0]
	f.nodes[1].stop()
	write := func(seed int) uint64 {
		data := noise(seed, 100)
		digest := content.Sum(data)
		receipt, err := m.direct.Write(t.Context(), &wire.WriteRequest{Digests: digest[:], Blobs: [][]byte{data}})
		check(t, err)
		return receipt.GetTally()
	}
	crash := func() *vfs.MemFS { return m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}) }
	write(1)
	image := crash()
	tally := write(2)
	expect := func(after string, disk *vfs.MemFS, unharmed bool) {
		t.Helper()
		m.stop()
		m.fs = disk
		m.start()
		m.recordAfter(tally)
		answer, err := m.direct.Has(t.Context(), &wire.HasRequest{Digests: other[:]}, grpc.WaitForReady(true))
		if check(t, err); answer.GetUnharmed() != unharmed {
			t.Errorf("after %s, it says %v", after, answer)
		}
	}
	expect("a loss of power", crash(), true)
	expect("a rollback", image, false)
	expect("that and a restart", crash(), false)
	f.nodes[1].start()
	f.nodes[1].record()
	m.awaitSynced()
	f.nodes[1].stop()
	expect("catching up, and a restart", crash(), true)
}

// recordAfter tells the node that its incarnation is recorded, by a ledger that has relied on that tally.
func (m *machine) recordAfter(tally uint64) {
	request := &wire.ProbeRequest{RecordedIncarnation: m.probe(0).GetIncarnation(), Tally: tally}
	_, err := m.keeper.Probe(m.t.Context(), request)
	check(m.t, err)
}
