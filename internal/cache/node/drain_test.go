package node_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// drain restarts every node under a list in which the first few are draining. None is recorded, so none repairs.
func (f *farm) drain(leavers int) {
	members := f.nodes[0].config.Explicit()
	members.Revision++
	for i := range leavers {
		members.Caches[i].State = cluster.Leaving
	}
	for _, m := range f.nodes {
		m.stop()
		m.config.Members = members
	}
	for _, m := range f.nodes {
		m.start()
		eventually(f.t, "the node has the list", func() bool { return m.probe(0).GetRevision() == members.Revision })
	}
}

func TestADrainingNodeIsDoneOnlyOnceTwoThatStayHaveAllThatItHolds(t *testing.T) {
	t.Parallel()
	const nodes, now = 4, 5
	data := []byte("held by the first node")
	for name, c := range map[string]struct {
		leavers int
		stamps  map[int]uint32 // of the other nodes' copies
		done    bool
	}{
		"no other copy":             {leavers: 1},
		"one other copy":            {leavers: 1, stamps: map[int]uint32{3: now}},
		"one is on a draining node": {leavers: 2, stamps: map[int]uint32{1: now, 3: now}},
		"one has an earlier stamp":  {leavers: 1, stamps: map[int]uint32{2: now - 1, 3: now}},
		"two copies":                {leavers: 1, stamps: map[int]uint32{2: now, 3: now}, done: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, nodes)
			leaver := f.nodes[0]
			f.stop()
			leaver.putAlone(data, now)
			for i, stamp := range c.stamps {
				f.nodes[i].putAlone(data, stamp)
			}
			f.drain(c.leavers)
			done := func() bool { return leaver.probe(0).GetSettled() }
			if !c.done {
				never(t, "it is done", done)
				for _, heir := range f.nodes[c.leavers:] {
					heir.record()
				}
			}
			eventually(t, "it is done", done)
		})
	}
}

func TestADrainCountsNoCopyThatMayNotBeOnTheDisk(t *testing.T) {
	t.Parallel()
	f, data := newFarm(t, 3), []byte("at the end of a pack, in period 0")
	leaver, heir := f.nodes[0], f.nodes[1]
	f.stop()
	leaver.putAlone(data, 0)
	f.nodes[2].putAlone(data, 0)
	store, err := disk.Open(heir.fs, heir.config.Dir)
	check(t, err)
	check(t, store.Put([]storage.Blob{{Digest: content.Sum(data), Data: data}}, storage.Foreground))
	heir.fs = heir.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}) // before a later record says that this one was synced
	check(t, store.Close())
	heir.diskFull.Store(true) // so its start cannot write the pack's end again
	f.drain(1)
	done := func() bool { return leaver.probe(0).GetSettled() }
	never(t, "it is done", done)
	if !heir.holds(false, content.RefOf(data)) {
		t.Error("a reader is not told of the copy")
	}
	heir.diskFull.Store(false)
	eventually(t, "it is done", done)
}

// withUnreadOnlyCopy starts a farm, of which so many nodes drain. The first alone has a blob, and has found that it cannot read it.
func withUnreadOnlyCopy(t *testing.T, leavers int) (*farm, content.Ref) {
	f, data := newFarm(t, 3), []byte("the only copy")
	f.stop()
	f.nodes[0].putAlone(data, 0)
	f.drain(leavers)
	f.nodes[0].probe(0) // its peers copy nothing until they are recorded
	f.nodes[0].unreadable.Store(true)
	eventually(t, "it drops the copy", func() bool {
		return !f.nodes[0].holds(false, content.RefOf(data)) && f.nodes[0].probe(0).GetLosses() > 0
	})
	return f, content.RefOf(data)
}

func TestADrainWaitsForAnOnlyCopyThatCannotBeReadForNow(t *testing.T) {
	t.Parallel()
	f, ref := withUnreadOnlyCopy(t, 1)
	done := func() bool {
		for _, heir := range f.nodes[1:] {
			heir.record()
		}
		return f.nodes[0].record().GetSettled()
	}
	never(t, "it is done", done)
	f.nodes[0].unreadable.Store(false)
	eventually(t, "it is done", done)
	f.nodes[1].awaitHolds(ref)
}

func TestANodeIsNotIntactWithoutAPeersOnlyCopyThatCannotBeRead(t *testing.T) {
	t.Parallel()
	f, ref := withUnreadOnlyCopy(t, 0)
	intact := func() bool {
		f.nodes[0].record()
		f.nodes[2].record()
		return f.nodes[1].record().GetIntact()
	}
	never(t, "it is intact", intact)
	f.nodes[0].unreadable.Store(false)
	if eventually(t, "it is intact", intact); !f.nodes[1].holds(false, ref) {
		t.Error("it is intact, and lacks the blob")
	}
}

func TestAnOnlyCopyThatCannotBeReadIsNotCalledMissing(t *testing.T) {
	t.Parallel()
	f, ref := withUnreadOnlyCopy(t, 0)
	client := f.client(patient)
	for _, m := range f.nodes[1:] {
		m.record()
	}
	if err := client.ConfirmMissing(t.Context(), []content.Ref{ref}); !errors.Is(err, content.ErrUnavailable) || !mentions(err, "its disk gives errors") {
		t.Errorf("it is called missing: %v", err)
	}
	check(t, client.ConfirmMissing(t.Context(), []content.Ref{content.RefOf([]byte("never written"))}))
	if sizes, err := client.Sizes(t.Context(), []content.Digest{ref.Digest}); !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("a plain reader is told %v, %v", sizes, err)
	}
	asBuild := content.WithPresumption(t.Context(), new(content.Presumption))
	if sizes, err := client.Sizes(asBuild, []content.Digest{ref.Digest}); err != nil || sizes[0] != -1 {
		t.Errorf("a build could not make it again: %v, %v", sizes, err)
	}
	asGateway := content.Replacing(t.Context())
	if sizes, err := client.Sizes(asGateway, []content.Digest{ref.Digest}); err != nil || sizes[0] != -1 {
		t.Errorf("a caller that presumes nothing could not make it again: %v, %v", sizes, err)
	}
}
