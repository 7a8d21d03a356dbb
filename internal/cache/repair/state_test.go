package repair_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

func TestSyncedFollowsThePeersLog(t *testing.T) {
	state := repair.State{Recorded: true, Inspected: true, Plan: planWith(1), Followers: make([]repair.Follower, 1)}
	f, now := &state.Followers[0], time.Unix(1000, 0)
	expect := func(when string, synced bool, position uint64) {
		t.Helper()
		if got := state.Synced(now, 0); got != synced || f.Next().Cursor.Position != position {
			t.Fatalf("%s: synced %v at %+v", when, got, f.Next().Cursor)
		}
	}
	list := func(next uint64, more bool) {
		f.Listed(now, &repair.Page{Next: storage.Cursor{Position: next}, More: more})
	}

	f.ListFailed(now)
	expect("a peer never heard from", false, 0)
	list(5, true)
	f.Pulled(now)
	expect("half scanned", false, 5)
	list(9, false)
	f.PullFailed(now)
	expect("a page not copied", false, 5)
	list(9, false)
	f.Pulled(now)
	expect("scanned", true, 9)
	if state.Synced(now, 1) {
		t.Fatal("synced with damage")
	}
	if list(12, false); !f.Next().At.After(now) {
		t.Fatal("a fresh page is pulled before the writer's third copy can arrive")
	}
	expect("a little behind", true, 9)
	now = now.Add(repair.MaxLag)
	expect("far behind", false, 9)
	f.PullFailed(now)
	f.ListFailed(now)
	expect("the peer is down", true, 9)
}

func TestOnePeersSlowLinkLeavesTheOthersSynced(t *testing.T) {
	state := repair.State{Recorded: true, Inspected: true, Plan: planWith(2), Followers: make([]repair.Follower, 2)}
	sound, slow, now := &state.Followers[0], &state.Followers[1], time.Unix(1000, 0)
	read := func(f *repair.Follower, more bool) {
		f.Listed(now, &repair.Page{Intact: true, More: more})
		f.Pulled(now)
	}
	// In each second, the sound peer's log is read to its end.
	expect := func(when string, seconds int, synced bool) {
		t.Helper()
		for range seconds {
			now = now.Add(time.Second)
			if read(sound, false); state.Synced(now, 0) != synced {
				t.Fatalf("%s: synced is not %v", when, synced)
			}
		}
	}
	read(slow, false)
	expect("a page is on its way", 30, true)
	read(slow, true)
	expect("the next is on its way", 30, true)
	if state.Synced(now.Add(repair.MaxLag), 0) {
		t.Error("synced, though both peers are slow")
	}
	read(slow, true)
	slow.Listed(now, &repair.Page{Intact: true})
	expect("a page came at once, and is not copied", 30, false)
}

func TestWhatPeersOutOfReachMean(t *testing.T) {
	now := time.Unix(1000, 0)
	read := func(intact bool) (f repair.Follower) {
		f.Listed(now, &repair.Page{Intact: intact})
		f.Pulled(now)
		return f
	}
	sound, wiped, cut, unseen := read(true), read(false), read(true), repair.Follower{}
	cut.ListFailed(now)
	unseen.ListFailed(now)
	for name, c := range map[string]struct {
		peers                 []repair.Follower
		first, intact, synced bool
	}{
		"one is cut off":                     {peers: []repair.Follower{sound, cut}, intact: true, synced: true},
		"one is wiped":                       {peers: []repair.Follower{sound, wiped}, intact: true, synced: true},
		"two are cut off":                    {peers: []repair.Follower{sound, cut, cut}, intact: true},
		"one is cut off and one wiped":       {peers: []repair.Follower{wiped, cut}, intact: true},
		"a restart beside a dead one":        {peers: []repair.Follower{sound, unseen}},
		"a newcomer beside a dead one":       {peers: []repair.Follower{sound, sound, unseen}, first: true, intact: true, synced: true},
		"a newcomer beside a dead and wiped": {peers: []repair.Follower{sound, wiped, unseen}, first: true},
		"a newcomer beside a lone silent":    {peers: []repair.Follower{unseen}, first: true},
	} {
		state := repair.State{Recorded: true, Inspected: true, FirstStart: c.first, Followers: c.peers}
		state.Plan = planWith(len(c.peers))
		if intact, synced := state.Intact(0), state.Synced(now, 0); intact != c.intact || synced != c.synced {
			t.Errorf("%s: intact %v, synced %v", name, intact, synced)
		}
	}
}

func planWith(peers int) repair.Plan {
	return repair.NewPlan(cluster.NewMembers(nil, make([]string, peers+1)), "cache-1")
}

// The peer may still take blobs from a writer that knows of no zones.
func TestALogIsNotSweptUntilItsPeerHasTheZones(t *testing.T) {
	members := cluster.NewMembers(nil, make([]string, 3))
	cluster.DealZones(members.Caches, cluster.NumberedZones(3))
	members.Revision = 5
	state, now := repair.State{Recorded: true}, time.Unix(1000, 0)
	state.Adopt(now, repair.NewPlan(members, "cache-1"))
	for _, revision := range []uint64{4, 5} {
		for i := range state.Followers {
			state.Followers[i].Listed(now, &repair.Page{Revision: revision})
			state.Followers[i].Pulled(now)
		}
		if got := state.Settled(); got != (revision == 5) {
			t.Errorf("after pages of revision %d, it is settled: %t", revision, got)
		}
	}
}
