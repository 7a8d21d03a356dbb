package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBuildsThatWaitForRoomKeepNoOtherFromAnEvaluator(t *testing.T) {
	const builds = 100
	h := newTerm(t, statetest.New(t))
	for i := range builds {
		h.submit(fmt.Sprint(i))
	}
	h = newTerm(t, h.ledger)
	own := h.connect("own")
	for i := range builds {
		h.settle()
		b := h.Active(fmt.Sprint(i))
		if b.Evaluator() == "" {
			t.Fatalf("build %d has no evaluator", i)
		}
		own.tell(b, shard.Update{Status: shard.Status{Activity: shard.AwaitingMemory}})
	}
}

type abortCounter struct {
	deafBuilder
	aborts int
}

func (c *abortCounter) Send(message *wire.LeaderMessage) { c.aborts += len(message.GetAborts()) }

func TestASuccessorThatLacksRoomDoesNotKeepASupersededStepRunning(t *testing.T) {
	h, builder, image := newTerm(t, statetest.New(t)), new(abortCounter), step.StampImage(content.Digest{})
	own := h.connect("own")
	alive := &wire.BuilderMessage{State: &wire.BuilderState{Platform: step.DefaultPlatform, Image: image[:], Slots: 1}}
	connection := h.connectBuilder("b", builder, alive)
	submit := func(id string, update shard.Update) {
		accepted := acceptance(id)
		accepted.Request.Supersede = []byte("group")
		h.Submit(accepted, admission.Terms{}, func(leader.Submitted) {})
		h.settle()
		own.tell(h.Active(id), update)
	}
	command := step.Command{Platform: step.DefaultPlatform, CPUs: 1, Timeout: time.Hour, Run: []string{"true"}}
	task := &step.Task{ID: step.ID{1}, Command: command.Encode(), Image: image}
	submit("first", shard.Update{Wants: []step.Want{{Task: task}}})
	submit("second", shard.Update{Status: shard.Status{Activity: shard.Resting}})
	for second := range 30 {
		if second == 5 && builder.aborts > 0 {
			t.Fatal("the successor had no time to want the step")
		}
		h.cell.HearBuilder(connection, alive)
		h.wait(time.Second)
	}
	if builder.aborts == 0 {
		t.Error("the step goes on")
	}
}
