package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestACacheNodeIsOutlivedOnlyWhenNoBuildCanRelyOnIt(t *testing.T) {
	s, revision, period := open(t, vfs.NewMem(), "/ledger"), uint64(0), uint32(0)
	list := func(states ...cluster.MemberState) {
		for _, state := range states {
			revision++
			members := &wire.MemberList{Revision: revision, Caches: []*wire.ListedMember{{Name: "c", State: string(state)}}}
			apply(t, s, &wire.Fact{Kind: &wire.Fact_MembersChanged{MembersChanged: members}})
		}
	}
	// Each period forgets the builds that ended before the last.
	expectAfter := func(periods int, want bool, why string) {
		t.Helper()
		for range periods {
			period++
			age := int64(period)
			passed := &wire.TimePassed{Age: age, Ticks: age, Period: period, ForgetBefore: age}
			apply(t, s, &wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: passed}})
		}
		if s = reopen(t, s); s.Outlived("c") != want {
			t.Errorf("%s, it is outlived: %t", why, !want)
		}
	}
	list(cluster.Serving)
	expectAfter(9, false, "while it serves")
	apply(t, s, accepted("a", "ada"))
	list(cluster.Leaving)
	expectAfter(9, false, "while a build from its time goes on")
	apply(t, s, finished("a", step.Cancelled))
	expectAfter(1, false, "while that build is kept")
	expectAfter(1, true, "once that is forgotten")
	list(cluster.Serving, cluster.Leaving)
	expectAfter(0, false, "when it has served again")
	expectAfter(3, false, "while its last receipts may count")
	expectAfter(1, true, "after that")
}
