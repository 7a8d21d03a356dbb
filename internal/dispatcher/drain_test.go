package dispatcher_test

import (
	"testing"
	"time"
)

func TestADrainedBuilderEndsItsStepsAndGetsNoMoreUnderAnyLeader(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("1", "ada", wants("old")...)
	if f.Fleet.Drain("b") == "" {
		t.Fatal("drained with a step running")
	}
	f.submit("2", "ada", wants("new")...)

	f.elect()
	if f.Fleet.Drain("b") == "" {
		t.Fatal("drained before the builder said what it runs")
	}
	f.elect() // this leader hears of the drain from the ledger alone
	f.connect(b)
	f.submit("1", "ada", wants("old")...)
	f.submit("2", "ada", wants("new")...)
	f.succeed(b)
	f.pass(time.Second)
	f.wantStarted("old")
	if waitingFor := f.Fleet.Drain("b"); waitingFor != "" {
		t.Fatalf("still waiting for %s", waitingFor)
	}

	f.Fleet.Undrain("b")
	f.flush()
	f.wantStarted("old", "new")
}

func TestABuilderIsForgottenOnlyOnceItHasGone(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	if !f.Fleet.IsLast("b") {
		t.Error("the only builder is not the last")
	}
	if f.Fleet.Remove("b") == "" || !f.Flush().Messages[0].Body.GetDismissed() {
		t.Fatal("a connected builder was not dismissed first")
	}
	f.kill(b)
	if f.Fleet.Remove("b") != "" || len(f.Fleet.Builders()) > 0 {
		t.Fatalf("the builders are %v", f.Fleet.Builders())
	}
	f.connect(b)
	f.submit("1", "ada", wants("step")...)
	f.wantStarted("step")
}
