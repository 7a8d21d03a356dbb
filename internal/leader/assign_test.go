package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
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
	again := h.dial("follower")
	if h.settle(); len(again.orders) != 1 || !slices.Equal(again.orders[0].Dropped, []shard.Handle{b.Record.GetAcceptedIndex()}) {
		t.Errorf("its orders are %v", again.orders)
	}
}

// rush lets time pass in which the leader orders 3,000 facts a second. Before each tick it calls each.
func (h *term) rush(duration time.Duration, each func()) {
	for range duration / (100 * time.Millisecond) {
		for range 300 {
			h.Propose(&wire.Fact{})
		}
		h.settle()
		each()
		h.wait(100 * time.Millisecond)
	}
}

func TestABusyLeaderEvaluatesNothingWhileAFollowerCan(t *testing.T) {
	h, _ := busy(t)
	h.rush(time.Second, func() {})
	for i := range 5 * processors {
		h.expectAt(h.submit(fmt.Sprint(i)), "follower")
	}
	h.wait(11 * time.Second)
	h.expectAt(h.submit("once it is calm"), "own")

	h.rush(time.Second, func() {})
	h.peers = h.peers[:1]
	h.wait(2 * time.Second)
	h.expectAt(h.submit("once the follower is silent"), "own")
}

func TestAFollowerOfABusyLeaderKeepsItsBuildsWhileItGetsOn(t *testing.T) {
	for behind, keeps := range map[uint64]bool{200: true, 300: false} { // with each tick's 300 facts
		h, follower := busy(t)
		b := h.submit("third")
		h.rush(time.Second, func() {})
		h.rush(3*time.Second, func() { follower.lag += behind })
		if kept := b.Evaluator() == "follower"; kept != keeps {
			t.Errorf("it falls %d facts behind in each tick, and the build is with %q", behind, b.Evaluator())
		}
	}
}

func TestAnOwnerThatAloneCannotReachACellLosesItsBuilds(t *testing.T) {
	for allAreCut, want := range map[bool]string{false: "own", true: "follower"} {
		h, follower := busy(t)
		b := h.submit("third")
		follower.cut, h.peers[0].cut = true, allAreCut
		h.wait(3 * time.Second)
		h.expectAt(b, want)
	}
}

func TestABusyLeaderRefusesBuildsOnceItsCellOrAllFollowersAreLate(t *testing.T) {
	for name, late := range map[string]func(*term, *peer){
		"":         func(*term, *peer) {},
		"cell":     func(h *term, follower *peer) { follower.cut, h.peers[0].cut = true, true },
		"follower": func(_ *term, follower *peer) { follower.lag += 200 },
	} {
		h, follower := busy(t)
		h.rush(time.Second, func() {})
		for i := range 40 {
			h.submit(fmt.Sprint(i))
		}
		h.rush(4*time.Second, func() { late(h, follower) })
		if refused := h.submit("one more") == nil; refused != (name != "") {
			t.Errorf("with a late %q, refused is %v", name, refused)
		}
	}
}

func TestAnOverloadedFollowerKeepsItsBuildsForSecondsWhileItsProcessSpeaks(t *testing.T) {
	h, follower := busy(t)
	b := h.submit("third")
	h.rush(time.Second, func() {})
	h.pulses, follower.cut, h.peers = true, true, h.peers[:1]
	h.rush(2*time.Second, func() {})
	h.expectAt(b, "follower")
	h.rush(time.Second, func() {})
	h.expectAt(b, "own")
}
