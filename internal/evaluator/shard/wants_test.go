package shard

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
)

// wantLinks has a new build want steps that each take one long link at so many paths.
func (h *host) wantLinks(id string, steps, paths int) (Handle, *Evaluation) {
	record, _ := h.begin(id, 0)
	inputs := slices.Repeat([]content.Mount{{Path: "link", Node: content.Link(strings.Repeat("x", 4000))}}, paths)
	var wants []step.Want
	for i := range steps {
		name := id + strconv.Itoa(i)
		wants = append(wants, step.Want{Task: &step.Task{ID: content.Sum([]byte(name)), Name: name, Inputs: inputs}})
	}
	e := h.started[len(h.started)-1]
	(&world{e: e}).Want(wants)
	return record.GetAcceptedIndex(), e
}

func TestWantsWaitForRoomOnTheLeader(t *testing.T) {
	const steps, stepBytes, allowance = 100, 250 * 4000, 20 << 20
	h := newHost(t)
	h.Receive(h.stream, &Orders{Allowance: allowance})
	large, e := h.wantLinks("large", steps, 250)
	if !(&world{e: e}).Full() {
		t.Error("the build may go on adding wants")
	}
	out := h.wanted()
	if h.wantLinks("newcomer", 1, 250); len(h.wanted()) != 1 {
		t.Error("another build finds no room")
	}
	for answered := 0; answered < steps; out = h.wanted() {
		if len(out) == 0 || len(out)*stepBytes > allowance {
			t.Fatalf("the leader has %d wants, after %d were answered", len(out), answered)
		}
		for _, name := range out {
			h.Receive(h.stream, &Orders{Taken: 1, Deliveries: []Delivery{{large, []*step.Answer{{ID: content.Sum([]byte(name))}}}}})
			answered++
		}
	}
}

func TestAStepWithTooManyLinkTargetsFails(t *testing.T) {
	h := newHost(t)
	_, e := h.wantLinks("a", 1, MaxTaskBytes/4000+1)
	if answers := e.news.Answers; len(h.wanted()) > 0 || len(answers) != 1 || answers[0].Failure.Name != step.LimitExceeded {
		t.Errorf("it was sent to the leader, or answered with %v", answers)
	}
}

func TestABuildsHintsAndAuditsHaveATotal(t *testing.T) {
	const offered, stepBytes = 100, 250 * 4000
	h := newHost(t)
	h.begin("a", 0)
	e, room := h.started[0], int(h.config.BuildsBytes/extrasDivisor)
	task := &step.Task{Inputs: slices.Repeat([]content.Mount{{Path: "link", Node: content.Link(strings.Repeat("x", 4000))}}, 250)}
	sent := map[string]int{}
	take := func() {
		for report := h.Next(h.stream); report != nil; report = h.Next(h.stream) {
			for _, update := range report.Updates {
				sent["hints"] += len(update.Upcoming) * stepBytes
				sent["audits"] += len(update.Audits) * stepBytes
			}
		}
	}
	for range offered {
		(&world{e: e}).Expect([]step.Upcoming{{Inputs: task.Inputs}})
		take()
	}
	e.Finish(evaluator.Result{Audits: slices.Repeat([]step.Audit{{Task: task}}, offered)}, nil)
	take()
	for _, what := range []string{"hints", "audits"} {
		if sent[what] > room || sent[what] < room/2 {
			t.Errorf("the leader got %d bytes of %s, with room for %d", sent[what], what, room)
		}
	}
}
