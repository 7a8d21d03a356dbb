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
	f.commit()
	if !slices.Contains(f.started[pending:], "urgent") {
		t.Errorf("once the ledger caught up, %q started", f.started[pending:])
	}
}
