package repair_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/repair"
)

func TestSyncedFollowsThePeersLog(t *testing.T) {
	state := repair.State{Recorded: true, Inspected: true, Followers: make([]repair.Follower, 1)}
	f, now := &state.Followers[0], time.Unix(1000, 0)
	expect := func(when string, synced bool, position uint64) {
		t.Helper()
		if got := state.Synced(now, 0); got != synced || f.Next().Cursor.Position != position {
			t.Fatalf("%s: synced %v at %+v", when, got, f.Next().Cursor)
		}
	}
	list := func(next uint64, more bool) {
		f.Listed(now, &repair.Page{Next: repair.Cursor{Position: next}, More: more})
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
