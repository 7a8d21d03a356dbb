package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
)

var inLine = shard.Status{Activity: shard.AwaitingProcessor, Stalled: true}

// inUse returns a term whose one evaluator has long had enough builds at rest not to be quiet.
func inUse(t *testing.T) (*term, *peer) {
	h := newTerm(t, statetest.New(t))
	first := h.connect("first")
	for i := range 17 {
		first.tell(h.submit(fmt.Sprint("old", i)), shard.Update{Status: atRest})
	}
	h.wait(10 * time.Second)
	return h, first
}

// lineUp submits builds, which go to a peer and wait in its line.
func (p *peer) lineUp(name string) (builds []*leader.Build) {
	for i := range 5 {
		builds = append(builds, p.term.submit(fmt.Sprint(name, i)))
		p.tell(builds[i], shard.Update{Status: inLine})
	}
	return builds
}

func TestABuildIsJudgedByTheLineOfTheEvaluatorThatWouldGetIt(t *testing.T) {
	h, first := inUse(t)
	waiting := first.lineUp("a")
	h.wait(admission.Overdue - leader.TickInterval)
	first.tell(h.submit("early"), shard.Update{Status: atRest})
	if h.wait(leader.TickInterval); h.submit("late") != nil {
		t.Fatal("a build was accepted behind an overdue line")
	}
	second := h.connect("second")
	second.lineUp("b")
	for i := range 2 { // though it has more to start than the first
		h.expectAt(h.submit(fmt.Sprint(i)), "second")
	}
	if h.wait(admission.Overdue); h.submit("later") != nil {
		t.Fatal("a build was accepted behind two overdue lines")
	}
	for _, b := range waiting {
		first.tell(b, shard.Update{Status: atRest})
	}
	h.wait(leader.TickInterval)
	h.expectAt(h.submit("last"), "first")
}

func TestALineIsMeasuredThoughTheLeaderDropsTicks(t *testing.T) {
	h, first := inUse(t)
	first.lineUp("a")
	for range 8 {
		h.elapsed += 3 * leader.TickInterval
		h.wait(leader.TickInterval)
	}
	if h.submit("late") != nil {
		t.Error("a build was accepted behind an overdue line")
	}
}

func TestANewLeaderRefusesByTheLinesThatItFinds(t *testing.T) {
	old, oldFirst := inUse(t)
	var holding []shard.Handle
	waiting := oldFirst.lineUp("a")
	for _, b := range waiting {
		holding = append(holding, b.Record.GetAcceptedIndex())
	}
	h := newTerm(t, old.ledger)
	first := h.connect("first", holding...)
	for _, b := range waiting {
		first.tell(b, shard.Update{Status: inLine})
	}
	if h.wait(admission.Overdue); h.submit("late") != nil {
		t.Error("a build was accepted behind an overdue line")
	}
}

func TestABuildThatWaitsInLineIsNotMoved(t *testing.T) {
	for activity, want := range map[shard.Activity]string{
		shard.AwaitingProcessor: "first", shard.AwaitingMemory: "first", shard.ReadingCache: "second",
	} {
		c := newCrowd(t)
		c.first.tell(c.builds[0], shard.Update{Status: shard.Status{Stalled: true, Activity: activity}})
		c.expectAt(c.builds[0], want)
	}
}

func TestHundredsOfBuildsLeaveACrippledFollowerAsFastAsAnotherStartsThem(t *testing.T) {
	c := newCrowd(t)
	c.first.cut = true
	c.run(2500*time.Millisecond, func() {
		for started := true; started; { // many in one tick
			started = false
			for _, b := range c.builds {
				if b.Evaluator() == "second" && !b.Status.Rested {
					c.second.tell(b, shard.Update{Status: atRest})
					started = true
				}
			}
		}
	})
	if left := c.countAt("first"); left > 0 {
		t.Errorf("it still has %d builds", left)
	}
}

func TestInAnOverloadOnlyDeathOrALongStandstillTakesBuilds(t *testing.T) {
	for pulses, keeps := range map[bool]time.Duration{true: 9 * time.Second, false: 1800 * time.Millisecond} {
		h, first := inUse(t)
		h.pulses = true
		waiting := first.lineUp("a")
		h.rush(4*time.Second, func() {})
		h.pulses, h.peers = pulses, []*peer{h.connect("second")}
		if h.rush(keeps, func() {}); waiting[4].Evaluator() != "first" {
			t.Fatalf("with pulses %v, it has lost its builds within %v", pulses, keeps)
		}
		if h.rush(keeps/5+500*time.Millisecond, func() {}); waiting[4].Evaluator() == "first" {
			t.Errorf("with pulses %v, it still has its builds", pulses)
		}
	}
}

func TestBuildsAtWorkCountOnlyWhileAnotherIsInLine(t *testing.T) {
	for activity, refused := range map[shard.Activity]bool{shard.AwaitingProcessor: true, shard.Evaluating: false} {
		h, first := inUse(t)
		for i, b := range first.lineUp("a") {
			first.tell(b, shard.Update{Status: shard.Status{Activity: []shard.Activity{activity, shard.Evaluating}[min(i, 1)]}})
		}
		if h.wait(admission.Overdue); (h.submit("late") == nil) != refused {
			t.Errorf("beside one with the activity %d, refused is %v", activity, !refused)
		}
	}
}

func TestALineStaysOverdueWhileAllItsBuildsWaitForOnePage(t *testing.T) {
	h, first := inUse(t)
	waiting := first.lineUp("a")
	h.wait(admission.Overdue)
	for _, b := range waiting {
		first.tell(b, shard.Update{Status: shard.Status{Activity: shard.ReadingCache}})
	}
	if h.wait(500 * time.Millisecond); h.submit("soon") != nil {
		t.Error("a build was accepted behind an overdue line")
	}
	if h.wait(time.Second); h.submit("later") == nil {
		t.Error("a build was refused though only the cache is slow")
	}
}
