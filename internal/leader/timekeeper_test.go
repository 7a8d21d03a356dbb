package leader_test

import (
	"math"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

type deafBuilder struct{}

func (deafBuilder) Send(*wire.LeaderMessage) {}
func (deafBuilder) HangUp()                  {}

// The clock of these leaders stands still in the year 1, and so is far from the entries' dates.
func TestRotGoesByTheStopwatchThroughAChangeOfLeader(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	record := func(number int) {
		fact := ledgertest.Result(number, "x")
		entry, now := fact.GetStepSucceeded().GetEntry(), time.Unix(0, 0)
		ticks := now.Sub(time.UnixMicro(h.Epoch(now))) / step.Tick
		entry.Builder, entry.Ticks = "b", int64(ticks)
		entry.Started = h.Now().AddDate(-2, 0, 0).UnixMicro()
		entry.Recorded = entry.GetStarted()
		statetest.Apply(t, h.ledger, 1, fact)
	}
	record(0)
	h.wait(3 * time.Minute)
	record(1)
	h.wait(90 * time.Second)
	elapsed := h.elapsed
	h = newTerm(t, h.ledger)
	h.elapsed = elapsed
	h.wait(30 * time.Second)
	rot := &wire.Rot{Key: "k", Age: (2 * time.Minute).Microseconds()}
	h.connectBuilder("b", deafBuilder{}, &wire.BuilderMessage{State: &wire.BuilderState{Slots: 1}, Rot: rot})
	h.settle()

	entries, err := h.ledger.Lookup([]step.ID{ledgertest.Step(0), ledgertest.Step(1)})
	if err != nil {
		t.Fatal(err)
	}
	rules := h.ledger.Quarantine(math.MaxUint64)
	if earlier, suspect := rules.Holds(entries[0]), rules.Holds(entries[1]); earlier || !suspect {
		t.Errorf("the earlier step is in quarantine: %t; the suspect one: %t", earlier, suspect)
	}
}
