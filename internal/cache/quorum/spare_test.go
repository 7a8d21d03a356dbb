package quorum_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

func roundAmongSix(goal quorum.Goal) *quorum.Round {
	var members []cluster.Member
	for i := range 6 {
		members = append(members, cluster.Member{Name: fmt.Sprint(i)})
	}
	return quorum.NewRound(goal, placement.New(members, false), []content.Ref{content.RefOf([]byte("a"))}, 0)
}

func TestWithASpareAnyOneOwnerMayBeSilent(t *testing.T) {
	for goal, asked := range map[quorum.Goal]int{quorum.Write: 3, quorum.Find: 2} {
		for silent := range asked {
			r := roundAmongSix(goal)
			r.AskSpare(func(int) bool { return true })
			requests := r.Next()
			if len(slices.DeleteFunc(slices.Clone(requests), func(q quorum.Request) bool { return !q.Spare })) != 1 {
				t.Errorf("goal %d asks %v", goal, requests)
			}
			for i, request := range requests {
				if i != silent {
					r.Answer(request.Node, 0, quorum.Yes)
				}
			}
			if more := r.Next(); len(more) > 0 || !r.Decided() {
				t.Errorf("goal %d waits for request %d, and asks %v", goal, silent, more)
			}
		}
		r := roundAmongSix(goal)
		if r.AskSpare(func(int) bool { return false }); len(r.Next()) != asked-1 {
			t.Errorf("goal %d asks a spare that is not idle", goal)
		}
	}
}

func TestAReadCanSkipASlowOwner(t *testing.T) {
	r := roundAmongSix(quorum.Find)
	first, second := r.Owners(0)[0], r.Owners(0)[1]
	if r.Slow(first); !r.BeginsAtSlow() {
		t.Error("it would not have begun at the slow one")
	}
	r.PutSlowLast()
	if requests := r.Next(); len(requests) != 1 || requests[0].Node != second {
		t.Errorf("it asks %v, and not only %d", requests, second)
	}
}
