package leader_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAWantThatWasHeldBackIsAnsweredWithAnEntryThatHasLeftTheMemory(t *testing.T) {
	for _, carriesIndex := range []bool{true, false} { // a scheduler of release 0.9 gives none
		ledger := statetest.New(t)
		ledger.LimitHot(4 << 10)
		if err := ledger.Load(); err != nil {
			t.Fatal(err)
		}
		h := newTerm(t, ledger)
		own, b := h.connect("own"), h.submit("build")
		want := step.Want{Task: &step.Task{ID: content.Sum([]byte("0")), Command: (&step.Command{Run: []string{"true"}}).Encode()}}
		if carriesIndex {
			want.AbsentAt = ledger.Position().Facts
		}
		for i := range 100 {
			id := content.Sum(fmt.Append(nil, i))
			result := &wire.StepSucceeded{Entry: &wire.TraceEntry{Id: id[:]}}
			statetest.Apply(t, ledger, 1, &wire.Fact{Kind: &wire.Fact_StepSucceeded{StepSucceeded: result}})
		}
		if ledger.Hot(want.ID) != nil {
			t.Fatal("the entry is still in memory")
		}
		own.tell(b, shard.Update{Wants: []step.Want{want}})
		if got := own.orders[len(own.orders)-1].Deliveries; len(got) != 1 || got[0].Answers[0].Entry == nil {
			t.Errorf("the recorded step got %+v", got)
		}
	}
}

func TestAnEvaluatorsOwnErrorIsNotBlamedOnTheCache(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	own, b := h.connect("own"), h.submit("build")
	own.tell(b, shard.Update{Error: "the evaluator panicked: index out of range"})
	if failure := b.Record.GetResult().GetFailure(); failure.GetName() != string(step.InternalError) {
		t.Errorf("the build ended with %v", failure)
	}
}

func TestAnEvaluatorsMoveOfARecordReachesTheLedger(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	own, b := h.connect("own"), h.submit("build")
	group := content.Sum([]byte("group"))
	own.tell(b, shard.Update{Moves: []*wire.RecordMove{{Group: group[:], Index: 1}}})
	if records, err := h.ledger.Records([]content.Digest{group}, 1); err != nil || len(records[0]) == 0 {
		t.Errorf("the group has %v, %v", records, err)
	}
}
