package dispatcher_test

import (
	"fmt"
	"slices"
	"testing"
)

func TestStepsWaitForALeaseWhileTheLedgerIsBehind(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("large", "ada")
	for i := range 2000 {
		f.Want("large", wants(fmt.Sprint("step ", i)))
	}
	f.flush()
	for len(b.running) > 0 {
		f.send(b, success(f.take(b), "x"))
	}
	pending := len(f.results)
	if pending < 100 || pending > 300 {
		t.Fatalf("%d results wait for a ledger that applies none", pending)
	}
	f.submit("small", "bob", wants("urgent")...)
	if !slices.Equal(f.started[pending:], []string{"urgent"}) {
		t.Errorf("while the ledger was behind, %q started", f.started[pending:])
	}
	if f.commit(); len(b.running) != 2 {
		t.Errorf("once the ledger caught up, %q started", f.started[pending:])
	}
}

func TestNoBuildGetsALeaseWithoutCreditForItsResult(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 100)
	for i := range 200 { // none is bulky
		f.submit(fmt.Sprint(i), "ada", series(fmt.Sprint(i, "-"), 50)...)
	}
	for len(b.running) > 0 {
		f.send(b, success(f.take(b), "x"))
	}
	if pending := len(f.results); pending < 8192 || pending > 8192+100 {
		t.Fatalf("%d results wait for a ledger that applies none", pending)
	}
	if f.commit(); len(b.running) != 100 {
		t.Errorf("once the ledger caught up, %d steps started", len(b.running))
	}
}

func TestLargeResultsTakeCreditByTheirSize(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("large", "ada", series("", 10)...)
	name := make([]byte, 12<<20)
	for len(b.running) > 0 {
		report := success(f.take(b), "x")
		report.GetSuccess().GetOutputs()[0].Name = name
		f.send(b, report)
	}
	if len(f.results) != 4 {
		t.Errorf("%d results of 12 MiB wait for a ledger that applies none", len(f.results))
	}
}
