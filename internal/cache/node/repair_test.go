package node_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// never watches for several turns of a node's background work.
func never(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for range 5 {
		if time.Sleep(repair.Interval); holds() {
			t.Fatal("too soon: ", what)
		}
	}
}

func (f *farm) stop() {
	for _, m := range f.nodes {
		m.stop()
	}
}

func (f *farm) start() {
	for _, m := range f.nodes {
		m.start()
	}
	for _, m := range f.nodes {
		m.awaitSynced()
	}
}

// putAlone writes a small blob to the disk of a node that is stopped.
func (m *machine) putAlone(data []byte, stamp uint32) {
	store, err := disk.Open(m.fs, m.config.Dir)
	check(m.t, err)
	check(m.t, store.Put([]storage.Blob{{Digest: content.Sum(data), Data: data, Stamp: content.Period(stamp)}}, storage.Foreground))
	check(m.t, store.Close())
}

// stamped reports whether the node holds all refs with that stamp, or a later one.
func (m *machine) stamped(period content.Period, refs ...content.Ref) bool {
	var asked []content.Stamp
	for _, ref := range refs {
		asked = append(asked, content.Stamp{Digest: ref.Digest, Period: period})
	}
	digests, stamps := wire.PackStamps(asked)
	response, err := m.direct.Has(m.t.Context(), &wire.HasRequest{Digests: digests, Stamps: stamps})
	return err == nil && len(repair.Lacking(refs, response.GetSizes())) == 0
}

func TestRepairRenewsStampsAndMovesNoBytesForThat(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 2), newTree(noise(1, chunk.Bytes/2), noise(2, chunk.Bytes+1))
	tr.upload(t, f.client(patient))
	f.stop() // and with that any copying that the upload has set off
	f.start()
	stamper, follower := f.nodes[0], f.nodes[1]
	sent := stamper.sent.Load()
	stamper.tell(5, 0)
	digests, _ := wire.PackRefs(tr.refs)
	_, err := stamper.direct.Has(t.Context(), &wire.HasRequest{Digests: digests, Receipt: true})
	check(t, err)
	eventually(t, "the other node has the stamps", func() bool { return follower.stamped(5, tr.refs...) })
	if moved := stamper.sent.Load() - sent; moved >= chunk.Bytes/2 {
		t.Errorf("%d bytes were sent", moved)
	}
}

func TestRepairCopiesABlobWithItsStamp(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 2), newTree(noise(1, 100), noise(2, chunk.Bytes+1))
	f.tell(5, 0)
	tr.upload(t, f.client(patient))
	m := f.nodes[1]
	m.wipe()
	m.awaitSynced()
	if !m.stamped(5, tr.refs...) {
		t.Error("it is synced without the stamps")
	}
}

func TestRepairBringsBackNothingThatTheHorizonHasPassed(t *testing.T) {
	t.Parallel()
	f, dead := newFarm(t, 2), newTree(noise(1, chunk.Bytes/2))
	dead.upload(t, f.client(patient))
	m := f.nodes[1]
	m.wipe()
	sent := f.nodes[0].sent.Load()
	m.tell(6, 5)
	m.awaitSynced()
	if moved := f.nodes[0].sent.Load() - sent; moved >= dead.root.Size {
		t.Errorf("%d bytes were sent", moved)
	}
}

// Until then the ledger takes the receipts of the last incarnation, for blobs that an earlier scan may have missed.
func TestRepairBeginsOnlyOnceTheIncarnationIsRecorded(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 2), newTree(noise(1, 100))
	tr.upload(t, f.client(patient))
	m := f.nodes[1]
	m.wipe()
	never(t, "it has read its peer's log", func() bool { return m.holds(false, tr.root) })
	m.record()
	m.awaitHolds(tr.root)
}

func TestANodeLearnsThePeriodFromItsPeers(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 2)
	f.nodes[0].tell(5, 0)
	eventually(t, "the other node has it", func() bool { return f.nodes[1].probe(0).GetPeriod() == 5 })
}

func TestACopyOnADrainingNodeIsNoReasonToLeaveABlobWithOneOther(t *testing.T) {
	t.Parallel()
	f, data := newFarm(t, 5), []byte("nothing")
	// The last node does not own it, whether or not the first one serves.
	for i := 0; ordered(f, content.Sum(data))[4] != 4; i++ {
		data = noise(i, 100)
	}
	f.stop()
	f.nodes[0].putAlone(data, 0)
	f.nodes[1].putAlone(data, 0)
	f.drain(1)
	m := f.nodes[4]
	eventually(t, "it is settled", func() bool { return m.record().GetSettled() })
	if !m.holds(false, content.RefOf(data)) {
		t.Error("it has left the blob with one node that stays")
	}
}

func TestDamageIsNotWrittenOffWhileAPeerIsSilent(t *testing.T) {
	t.Parallel()
	f, data := newFarm(t, 2), noise(1, 10_000)
	f.stop()
	for _, m := range f.nodes {
		m.putAlone(data, 0)
	}
	f.start()
	m := f.nodes[0]
	f.nodes[1].stop()
	if m.rot(0.5); m.holds(false, content.RefOf(data)) {
		t.Fatal("the rot was not found")
	}
	never(t, "it is intact", func() bool { return m.record().GetIntact() })
	f.nodes[1].start()
	m.awaitHolds(content.RefOf(data))
}
