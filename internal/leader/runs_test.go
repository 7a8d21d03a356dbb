package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
)

// threeFollowers returns a way to submit a build which then comes to rest, or else keeps a processor.
func threeFollowers(t *testing.T) (submit func(rests bool) *leader.Build) {
	h, first := busy(t)
	peers := map[string]*peer{"follower": first, "second": h.connect("second"), "third": h.connect("third")}
	h.rush(time.Second, func() {})
	builds := 0
	return func(rests bool) *leader.Build {
		builds++
		b := h.submit(fmt.Sprint(builds))
		if rests {
			peers[b.Evaluator()].tell(b, shard.Update{Status: shard.Status{Rested: true, Activity: shard.Resting}})
		}
		return b
	}
}

func TestNeighbouringBuildsGoToOneEvaluatorAndAllGetTheirShare(t *testing.T) {
	submit, held := threeFollowers(t), map[string]int{}
	var turns []string
	for range 2400 {
		turns = append(turns, submit(true).Evaluator())
		held[turns[len(turns)-1]]++
	}
	if turns = slices.Compact(turns); len(turns) > 6 {
		t.Errorf("the builds changed their evaluator %d times", len(turns))
	}
	for _, name := range []string{"follower", "second", "third"} {
		if held[name] < 700 || held[name] > 900 {
			t.Errorf("the evaluators hold %v", held)
		}
	}
}

func TestOnlyOneMoreEvaluatorHelpsOutWhileThatHasTime(t *testing.T) {
	submit := threeFollowers(t)
	for range processors {
		if b := submit(false); b.Evaluator() != "follower" {
			t.Fatalf("a build has gone to %s, though the first evaluator has time", b.Evaluator())
		}
	}
	helper := submit(true).Evaluator()
	for range 20 {
		if b := submit(true); b.Evaluator() != helper || helper == "follower" {
			t.Fatalf("%s and %s have got builds, while the first evaluator has a line", helper, b.Evaluator())
		}
	}
}
