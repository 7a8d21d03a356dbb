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

// The clock of these leaders stands still in the year 1, and so is far from the entries' dates.
func TestAQuarantineGoesByTheStopwatchThroughAChangeOfLeader(t *testing.T) {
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
	now := h.Now()
	statetest.Apply(t, h.ledger, 1, &wire.Fact{Kind: &wire.Fact_Quarantined{Quarantined: &wire.QuarantineRule{
		Key: "k", Builder: "b", Time: now.UnixMicro(),
		Since: new(now.Add(-2 * time.Minute).UnixMicro()), Epoch: new(h.Epoch(now)),
	}}})

	entries, err := h.ledger.Lookup([]step.ID{ledgertest.Step(0), ledgertest.Step(1)})
	if err != nil {
		t.Fatal(err)
	}
	rules := h.ledger.Quarantine(math.MaxUint64)
	if earlier, suspect := rules.Holds(entries[0]), rules.Holds(entries[1]); earlier || !suspect {
		t.Errorf("the earlier step is in quarantine: %t; the suspect one: %t", earlier, suspect)
	}
}
