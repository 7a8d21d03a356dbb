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
