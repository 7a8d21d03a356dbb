package leader_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

func sighting(builder string) []*wire.Fact {
	return []*wire.Fact{{Kind: &wire.Fact_BuilderSeen{BuilderSeen: &wire.BuilderSeen{Name: builder}}}}
}

func TestAnEpochFindsAllThatTheLastRecordedWhichThenRecordsNothing(t *testing.T) {
	h, first := newTerm(t, statetest.New(t)), message.Epoch{Term: 1}
	h.settle()
	h.Record(first, sighting("in time"))
	h.begun, h.starting = nil, func() {
		if h.ledger.Builder("in time") == nil {
			t.Error("an epoch began before the last one's fact was applied")
		}
	}
	h.Replace(first)
	h.Replace(first)
	h.Record(first, sighting("between epochs"))
	h.settle()
	h.Record(first, sighting("late"))
	h.settle()
	begun := h.begun
	if len(begun) != 1 || begun[0].Epoch.Compare(first) <= 0 || begun[0].Index != h.ledger.Position().Facts {
		t.Errorf("after two appointments at once, these began: %v", begun)
	}
	if recorded := h.ledger.Builders(); len(recorded) != 1 {
		t.Errorf("the ledger has %v", recorded)
	}
}

func TestAQuestionAndASubmissionOutlastAnEpoch(t *testing.T) {
	h, replies := newTerm(t, statetest.New(t)), 0
	h.settle()
	h.AskCells(message.FarmQuestion{Topic: message.Snapshot}, func(message.FarmReply) { replies++ })
	h.Flush()
	h.inFlight = nil
	h.Replace(message.Epoch{Term: 1})
	if b := h.submit("build"); b == nil || replies != 1 {
		t.Errorf("the build is %v, and the question has %d replies", b, replies)
	}
}
