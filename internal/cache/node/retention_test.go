package node_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (m *machine) tell(period, horizon uint32) {
	_, err := m.keeper.Probe(m.t.Context(), &wire.ProbeRequest{Period: period, Horizon: horizon})
	check(m.t, err)
}

func (f *farm) tell(period, horizon uint32) {
	for _, m := range f.nodes {
		m.tell(period, horizon)
	}
}

func TestRetainedBlobsOutliveCollectionAndAWipedNode(t *testing.T) {
	f := newFarm(t, 3)
	client := f.client(patient)
	kept, dead := newTree(noise(1, 100), noise(2, chunk.Bytes+1)), newTree(noise(3, 100), noise(4, chunk.Bytes+1))
	kept.upload(t, client)
	dead.upload(t, client)
	f.tell(5, 0)
	absent := content.RefOf(noise(5, chunk.Bytes+1))
	receipts, missing, err := client.Retain(t.Context(), append(slices.Clone(kept.refs), absent))
	if check(t, err); !slices.Equal(missing, []content.Ref{absent}) || len(receipts) < 2 || receipts[0].Period != 5 {
		t.Fatalf("got receipts %v, and missing %v", receipts, missing)
	}
	f.nodes[0].wipe()
	f.nodes[0].awaitSynced()
	f.tell(6, 5)
	for _, m := range f.nodes {
		eventually(t, "the dead are collected", func() bool {
			return !slices.ContainsFunc(dead.refs, func(ref content.Ref) bool { return m.holds(false, ref) })
		})
		m.awaitHolds(kept.refs...)
	}
}

// A blob that two intact nodes have collected is past the promise, and an ordinary client need not
// wait for the third if that is slow. This client waits for every node, so the outcome is certain.
func TestRetainCopiesWhatOnlyOneNodeHas(t *testing.T) {
	f, tree := newFarm(t, 3), newTree(noise(1, 100), noise(2, chunk.Bytes+1))
	client, err := cache.NewPeerClient(f.Credential("ada", trust.RoleUser), f.Caches, patient)
	check(t, err)
	defer client.Close()
	tree.upload(t, client)
	for _, m := range f.nodes {
		m.awaitHolds(tree.refs...)
	}
	for _, m := range f.nodes[1:] {
		m.tell(6, 5)
		eventually(t, "the tree is collected", func() bool {
			return !slices.ContainsFunc(tree.refs, func(ref content.Ref) bool { return m.holds(false, ref) })
		})
	}
	f.nodes[0].tell(6, 0)
	_, missing, err := client.Retain(t.Context(), tree.refs)
	if check(t, err); len(missing) > 0 {
		t.Fatalf("%v are missing", missing)
	}
	f.nodes[0].wipe()
	tree.verify(t, f.client(patient))
}

// The node that is down had one of the only two copies, and the third has yet to repair.
func TestRetainNeedsNoThirdNode(t *testing.T) {
	f := newFarm(t, 3)
	client, tree := f.client(patient), newTree(noise(1, 100), noise(2, chunk.Bytes+1))
	tree.upload(t, client)
	for _, m := range f.nodes {
		m.awaitHolds(tree.refs...)
	}
	f.nodes[0].stop()
	f.nodes[1].wipe()
	f.nodes[1].record()
	f.nodes[1].tell(5, 0)
	f.nodes[2].tell(5, 0)
	receipts, missing, err := client.Retain(t.Context(), tree.refs)
	if check(t, err); len(missing) > 0 || len(receipts) != 2 || receipts[0].Period != 5 || receipts[1].Period != 5 {
		t.Fatalf("got receipts %v, and missing %v", receipts, missing)
	}
	f.nodes[1].awaitHolds(tree.refs...)
}
