package repair_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/repair"
)

func readAllLogs(state *repair.State, now time.Time) {
	for i := range state.Followers {
		state.Followers[i].Listed(now, &repair.Page{Intact: true, Revision: 1})
		state.Followers[i].Pulled(now)
	}
}

func TestANodeIsNotSyncedUntilItHasTakenItsNewShare(t *testing.T) {
	state, now := &repair.State{Recorded: true, Inspected: true}, time.Unix(1000, 0)
	state.Adopt(now, planWith(4))
	readAllLogs(state, now)
	if state.Adopt(now, planWith(3)); state.Synced(now, 0) {
		t.Error("synced before it has looked for its share")
	}
	if readAllLogs(state, now); !state.Synced(now, 0) {
		t.Error("not synced with its share")
	}
}

func TestPagesFromBeforeAPauseMakeNoNodeSynced(t *testing.T) {
	state, now := &repair.State{Recorded: true, Inspected: true}, time.Unix(1000, 0)
	state.Adopt(now, planWith(2))
	readAllLogs(state, now)
	now = now.Add(time.Minute)
	if readAllLogs(state, now); state.Synced(now, 0) {
		t.Error("synced by pages that it asked for a minute ago")
	}
	if readAllLogs(state, now); !state.Synced(now, 0) {
		t.Error("not synced by new pages")
	}
}
