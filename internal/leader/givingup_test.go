package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// giveUp speaks for the build's evaluator, and returns its name.
func (h *term) giveUp(b *leader.Build, ran int) string {
	name, result := b.Evaluator(), evaluator.Result{Failure: step.Fail(step.CacheUnavailable, "no progress")}
	h.peers[slices.Index(schedulers, name)].tell(b, shard.Update{Result: result.Wire(), GaveUp: true, Status: shard.Status{Progress: evaluator.Progress{Ran: ran}}})
	return name
}

func TestABuildFailsForTheCacheOnlyOnceAMajorityHasGivenUpAtOnePlace(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	h.testify(nil)
	b := h.submit("a")
	for ran := range 5 {
		if last := h.giveUp(b, ran); h.Active("a") == nil || b.Evaluator() == last || b.Evaluator() == "" {
			t.Fatalf("after %s gave up, the build has the result %v, and is with %q", last, b.Record.GetResult(), b.Evaluator())
		}
	}
	if h.giveUp(b, 0); b.Record.GetResult().GetFailure().GetName() != string(step.CacheUnavailable) {
		t.Errorf("the result is %v", b.Record.GetResult())
	}
}

func TestANewLeaderDoesNotTakeAnOldGivingUpFromTheFirstToSpeak(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	handle := h.submit("a").Record.GetAcceptedIndex()
	h = newTerm(t, h.ledger)
	for _, name := range schedulers {
		h.members.Schedulers = append(h.members.Schedulers, cluster.Member{Name: name})
	}
	result := evaluator.Result{Failure: step.Fail(step.CacheUnavailable, "no progress")}
	follower := h.connect("second", handle)
	h.settle()
	follower.tell(h.Active("a"), shard.Update{Result: result.Wire(), GaveUp: true})
	if last := follower.orders[len(follower.orders)-1]; h.Active("a") == nil || len(last.Dropped) != 1 || len(last.Assigned) != 1 {
		t.Errorf("the build has ended, or is not begun afresh: %+v", last)
	}
}

func TestOneGivingUpIsEnoughOnlyIfTheCacheIsAtFault(t *testing.T) {
	sound, emptied := &wire.ProbeResponse{Intact: true}, &wire.ProbeResponse{}
	for name, c := range map[string]struct {
		answers []*wire.ProbeResponse
		ends    bool
	}{
		"its only node is silent":    {[]*wire.ProbeResponse{nil}, true},
		"one is silent":              {[]*wire.ProbeResponse{nil, sound, sound}, false},
		"one is silent, one emptied": {[]*wire.ProbeResponse{nil, emptied, sound}, true},
	} {
		h := newTerm(t, statetest.New(t))
		h.testify(nil)
		b := h.submit("a")
		for i, answer := range c.answers {
			h.members.Caches = append(h.members.Caches, cluster.Member{Name: fmt.Sprint(i)})
			h.caches.Probe(fmt.Sprint(i), h.ledger, nil).Answered(answer, 0)
		}
		if h.giveUp(b, 0); (h.Active("a") == nil) != c.ends {
			t.Errorf("%s: the result is %v", name, b.Record.GetResult())
		}
	}
}

func TestAGivingUpEarlyInATermCountsForNothing(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	h.submit("a")
	h = newTerm(t, h.ledger)
	h.testify(nil)
	h.members.Caches = []cluster.Member{{Name: "silent"}}
	h.caches.Probe("silent", h.ledger, nil).Answered(nil, 0)
	h.settle()
	b := h.Active("a")
	for range 3 {
		if h.giveUp(b, 0); h.Active("a") == nil {
			t.Fatalf("the result is %v", b.Record.GetResult())
		}
	}
	h.wait(time.Minute)
	if h.giveUp(b, 0); b.Record.GetResult().GetFailure().GetName() != string(step.CacheUnavailable) {
		t.Errorf("a minute later, the result is %v", b.Record.GetResult())
	}
}

func TestALeaderThatAloneMissesTheCacheDoesNotBlameIt(t *testing.T) {
	for othersMiss, ends := range []bool{false, true} {
		h := newTerm(t, statetest.New(t))
		h.testify(nil)
		b := h.submit("a")
		h.expectAt(b, "own")
		h.members.Caches = []cluster.Member{{Name: "silent"}}
		h.caches.Probe("silent", h.ledger, nil).Answered(nil, 0)
		h.peers[0].dead = 1
		for _, p := range h.peers[1:] {
			p.dead = othersMiss
			p.report(shard.Report{})
		}
		if h.giveUp(b, 0); (h.Active("a") == nil) != ends {
			t.Errorf("the others miss %d cache nodes, and the result is %v", othersMiss, b.Record.GetResult())
		}
	}
}

func TestANonVotersGivingUpCountsOnlyOnceNoOtherIsLeftToTry(t *testing.T) {
	for _, voterServes := range []bool{true, false} {
		h := newTerm(t, statetest.New(t))
		h.members.Schedulers = []cluster.Member{{Name: "own"}, {Name: "second", State: cluster.NonVoting}}
		own := h.connect("own")
		h.connect("second")
		h.DisconnectEvaluator(own.evaluator, own)
		b, next := h.submit("a"), "second"
		if h.expectAt(b, "second"); voterServes {
			own, next = h.connect("own"), "own"
			h.peers[0] = own
		}
		if h.giveUp(b, 0); h.Active("a") == nil {
			t.Fatalf("after the non-voter alone gave up, the result is %v", b.Record.GetResult())
		}
		h.expectAt(b, next)
		if h.giveUp(b, 0); b.Record.GetResult().GetFailure().GetName() != string(step.CacheUnavailable) {
			t.Errorf("after %s gave up next, the result is %v", next, b.Record.GetResult())
		}
	}
}
