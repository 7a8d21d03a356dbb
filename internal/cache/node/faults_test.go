package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

func TestOneBadNodeStopsNothingAndCatchesUp(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ begin, end func(*machine) }{
		"dead":   {func(m *machine) { m.stop() }, (*machine).start},
		"paused": {func(m *machine) { m.paused.Store(true) }, func(m *machine) { m.paused.Store(false) }},
		"full":   {func(m *machine) { m.diskFull.Store(true) }, func(m *machine) { m.diskFull.Store(false) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, 3)
			client, bad, tr := f.client(patient), f.nodes[1], mixed(1)
			fault.begin(bad)
			f.suggestUntilMarked(f.nodes[:1], client, tr.upload(t, client), tr.root)
			tr.verify(t, client)
			if sizes, err := client.Sizes(t.Context(), []content.Digest{{1}}); err != nil || sizes[0] != -1 {
				t.Errorf("an unknown blob gave %v, %v", sizes, err)
			}
			client.Close() // so that only repair can bring the third copy
			fault.end(bad)
			bad.awaitSynced()
			bad.awaitHolds(tr.refs...)
			eventually(t, "the mark is carried", func() bool { return bad.holds(true, tr.root) })
		})
	}
}

func TestOneCopyIsNeitherConfirmedNorCalledMissing(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 3)
	f.nodes[0].stop()
	f.nodes[1].stop()
	client, tr := f.client(300*time.Millisecond), newTree([]byte("alone"))
	if _, err := client.Upload(t.Context(), tr.bundle, tr.refs); !errors.Is(err, content.ErrUnavailable) || !mentions(err, "cache-2") {
		t.Errorf("upload: %v", err)
	}
	if _, err := client.Sizes(t.Context(), []content.Digest{{1}}); !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("one no out of three gave %v", err)
	}
}

func TestASilentHolderIsNeverTakenForAbsent(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 3), mixed(1)
	holder, wiped, third := f.nodes[0], f.nodes[1], f.nodes[2]
	third.diskFull.Store(true)
	writer := f.client(patient)
	tr.upload(t, writer)
	writer.Close()
	holder.paused.Store(true)
	wiped.wipe()
	wiped.record()
	if _, err := f.client(300*time.Millisecond).Sizes(t.Context(), []content.Digest{tr.root.Digest}); !errors.Is(err, content.ErrUnavailable) || !mentions(err, "cache-1") {
		t.Errorf("a reader that ran out of patience got %v", err)
	}
	time.AfterFunc(time.Second, func() { holder.paused.Store(false) })
	tr.verify(t, f.client(patient))
}

func TestANodeOutOfReachOfBothPeersIsNotSynced(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 3)
	f.nodes[0].stop()
	f.nodes[1].stop()
	eventually(t, "it admits that it may lag", func() bool { return !f.nodes[2].record().GetSynced() })
	if !f.nodes[2].record().GetIntact() {
		t.Error("it has lost nothing, and is not intact")
	}
	f.nodes[0].start()
	f.nodes[1].start()
	for _, m := range f.nodes {
		m.record()
	}
	f.nodes[2].awaitSynced()
}

func TestNodesThatRefuseAreNotSentTheBytesAgain(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 2), newTree(noise(1, 1<<20))
	for _, m := range f.nodes {
		m.diskFull.Store(true)
	}
	if _, err := f.client(2*time.Second).Upload(t.Context(), tr.bundle, tr.refs); !errors.Is(err, content.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
	if received := f.received(); received > 3<<20 {
		t.Errorf("two nodes received %d bytes for one blob of 1 MiB", received)
	}
}

func TestAWipedWitnessIsNotSyncedUntilItIsRefilled(t *testing.T) {
	t.Parallel()
	m := newFarm(t, 1).nodes[0]
	m.wipe()
	incarnation := m.probe(0).GetIncarnation()
	eventually(t, "it is intact", func() bool { return m.probe(incarnation).GetIntact() })
	if m.probe(incarnation).GetSynced() {
		t.Fatal("synced with a blank witness")
	}
	m.awaitSynced()
}

func TestAFullNodeSaysSoAndServesReads(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	m, client, tr := f.nodes[0], f.client(patient), mixed(1)
	tr.upload(t, client)
	m.diskFull.Store(true)
	if _, err := m.put([]byte("more")); !mentions(err, "full") || !m.record().GetFull() {
		t.Errorf("got %v and %v", err, m.record())
	}
	tr.verify(t, client)
	m.diskFull.Store(false)
	eventually(t, "the node has room", func() bool { return !m.record().GetFull() })
}

// A node confirms a blob, is wiped, and repairs before its twin has the blob.
func TestAReceiptDoesNotOutliveItsDisk(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 3)
	first, twin, data := f.nodes[0], f.nodes[1], []byte("early")
	f.nodes[2].diskFull.Store(true)
	twin.diskFull.Store(true)
	receipt, err := first.put(data)
	check(t, err)
	first.wipe()
	if _, err := first.put(data); !mentions(err, "no scheduler has recorded") || first.probe(receipt).GetSynced() {
		t.Fatalf("before its incarnation was recorded, the node was synced or gave a receipt: %v", err)
	}
	first.awaitSynced()
	if first.record().GetIncarnation() == receipt {
		t.Fatal("the ledger would still take the old receipt")
	}
	twin.diskFull.Store(false)
	tr := newTree(data)
	tr.upload(t, f.client(patient)) // as the uploader does when its receipts are refused
	twin.stop()
	tr.verify(t, f.client(patient))
}

func TestEveryDiskCanBeLostInTurn(t *testing.T) {
	t.Parallel()
	for _, count := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			f, tr := newFarm(t, count), mixed(1)
			writer := f.client(patient)
			tr.upload(t, writer)
			writer.Close()
			for _, m := range f.nodes {
				m.wipe()
				tr.verify(t, f.client(patient))
				m.awaitSynced()
			}
			tr.verify(t, f.client(patient))
		})
	}
}

func TestANodeIsNotSyncedBeforeItHasScannedEveryPeer(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 3), mixed(1)
	tr.upload(t, f.client(patient))
	f.nodes[1].awaitHolds(tr.refs...)
	f.nodes[2].stop()
	f.nodes[0].wipe()
	f.nodes[0].record()
	f.nodes[0].awaitHolds(tr.refs...)
	if f.nodes[0].record().GetSynced() {
		t.Fatal("synced without a word from one peer")
	}
	f.nodes[2].start()
	f.nodes[0].awaitSynced()
}

func TestAWipedStandInTakesItsCopyBack(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 5), newTree([]byte("owned by three full nodes"))
	order := placement.New(f.Caches, false).AppendOrder(nil, tr.root.Digest)
	for _, owner := range order[:placement.Owners] {
		f.nodes[owner].diskFull.Store(true)
	}
	writer := f.client(patient)
	tr.upload(t, writer)
	writer.Close()
	for _, standIn := range order[placement.Owners:] {
		f.nodes[standIn].wipe()
		f.nodes[standIn].awaitSynced()
	}
	tr.verify(t, f.client(patient))
	f.nodes[order[0]].diskFull.Store(false)
	f.nodes[order[0]].awaitHolds(tr.root)
}

func TestEveryNodeLosesPowerAtOnce(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 3), mixed(1)
	tr.upload(t, f.client(patient))
	var disks []vfs.FS
	for _, m := range f.nodes {
		disks = append(disks, m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
	}
	for _, m := range f.nodes {
		m.stop()
	}
	for i, m := range f.nodes[:2] { // and one never returns
		m.fs = disks[i]
		m.start()
	}
	tr.verify(t, f.client(patient))
}

func TestRotFailsNoReaderAndIsRepaired(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 3), newTree(append(files(1, 1, 2*chunk.Bytes), files(2, 100, 3000)...)...)
	tr.upload(t, f.client(patient))
	for _, m := range f.nodes {
		m.awaitHolds(tr.refs...)
	}
	f.nodes[0].rot(0.7)
	f.nodes[1].rot(0.2)
	for range 4 { // clients start at different owners
		tr.verify(t, f.client(patient))
	}
	for _, m := range f.nodes {
		m.awaitHolds(tr.refs...)
	}
}

func TestAStartFindsRotBeforeItSaysSynced(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 3), mixed(1)
	tr.upload(t, f.client(patient))
	m := f.nodes[0]
	m.awaitHolds(tr.refs...)
	m.stop()
	m.rot(0.6)
	m.rot(0)
	m.start()
	m.awaitSynced()
	if !m.holds(false, tr.refs...) {
		t.Fatal("synced with damage")
	}
}

func TestDamageKeepsANodeUnsyncedUntilItIsMendedOrHopeless(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 2), newTree(noise(1, 10_000))
	tr.upload(t, f.client(patient))
	f.nodes[1].stop()
	for _, m := range f.nodes {
		m.rot(0.5)
	}
	if f.nodes[0].holds(false, tr.root) || f.nodes[0].record().GetSynced() {
		t.Fatal("synced with known damage")
	}
	f.nodes[1].start()
	for _, m := range f.nodes {
		m.awaitSynced()
	}
	sizes, err := f.client(patient).Sizes(t.Context(), []content.Digest{tr.root.Digest})
	if check(t, err); !slices.Equal(sizes, []int64{-1}) {
		t.Errorf("a lost blob has the size %v", sizes)
	}
}
