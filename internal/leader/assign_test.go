package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader/shard"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// busyGroup is busy with more followers, all of which vote.
func busyGroup(t *testing.T, voters int) (*term, *peer) {
	h, first := busy(t)
	h.members.Schedulers = []cluster.Member{{Name: "own"}, {Name: "follower"}}
	for i := 2; i < voters; i++ {
		name := fmt.Sprint("follower-", i)
		h.members.Schedulers = append(h.members.Schedulers, cluster.Member{Name: name})
		h.connect(name)
	}
	return h, first
}

func TestAMajorityFetchesNothingWhileOtherFollowersHaveTime(t *testing.T) {
	for _, voters := range []int{3, 5} {
		h, _ := busyGroup(t, voters)
		used := map[string]bool{}
		for i := range voters / 2 * processors {
			used[h.submit(fmt.Sprint(i)).Evaluator()] = true
		}
		if len(used) != voters/2 || used["own"] {
			t.Errorf("of %d voters, %v have builds", voters, used)
		}
		if next := h.submit("one too many").Evaluator(); used[next] || next == "own" {
			t.Errorf("of %d voters, %s has a build that an idle follower has time for", voters, next)
		}
	}
}

func TestABuildThatChokedOneFollowerDoesNotChokeTheOther(t *testing.T) {
	h, choked := busyGroup(t, 3)
	choked.deaf = true
	b := h.submit("third")
	h.expectAt(b, "follower")
	h.wait(1500 * time.Millisecond)
	h.expectAt(b, "own")
	for i := 0; h.submit(fmt.Sprint(i)).Evaluator() != "follower-2"; i++ {
		if i > processors {
			t.Fatal("the other follower gets no build though the leader has a line")
		}
	}
}

func TestAnEvaluatorHearsWhatItHasLostBeforeItHasCaughtUp(t *testing.T) {
	h, follower := busy(t)
	follower.deaf = true
	b := h.submit("third")
	h.wait(1500 * time.Millisecond)
	again := &peer{term: h}
	h.ConnectEvaluator("follower", again)
	if h.settle(); len(again.orders) != 1 || !slices.Equal(again.orders[0].Dropped, []shard.Handle{b.Record.GetAcceptedIndex()}) {
		t.Errorf("its orders are %v", again.orders)
	}
}
