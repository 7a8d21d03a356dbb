package leader_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestTheResultOfHitsIsToldOnlyOnceItIsDurable(t *testing.T) {
	h, follower := busy(t)
	b := h.submit("hits")
	var told []leader.Ending
	h.WatchHits("hits", func(e leader.Ending) { told = append(told, e) })
	if follower.tell(b, shard.Update{Result: &wire.BuildResult{}}); len(told) > 0 {
		t.Fatalf("told %v before the barrier", told)
	}
	if h.pass(leader.Durable); len(told) != 1 || told[0].Result == nil {
		t.Fatalf("told %v", told)
	}
}

func TestAWantEndsOnlyTheWatchesForHits(t *testing.T) {
	h, follower := busy(t)
	b := h.submit("runs")
	var empty, results int
	note := func(e leader.Ending) {
		if e.Result == nil {
			empty++
		} else {
			results++
		}
	}
	h.Watch("runs", note)
	h.WatchHits("runs", note)
	command := step.Command{Platform: step.DefaultPlatform, Run: []string{"true"}}
	follower.tell(b, shard.Update{Wants: []step.Want{{Task: &step.Task{ID: step.ID{1}, Command: command.Encode()}}}})
	if empty != 1 {
		t.Fatalf("%d watches gave up at the want", empty)
	}
	h.WatchHits("runs", note)
	follower.tell(b, shard.Update{Result: &wire.BuildResult{}})
	if h.pass(leader.Durable); empty != 2 || results != 1 {
		t.Fatalf("%d watches gave up and %d got the result, want 2 and 1", empty, results)
	}
}
