package dispatcher_test

import (
	"testing"
	"time"
)

func TestTheLedgerForgetsADepartedBuilderUnlessItWasDrained(t *testing.T) {
	f := newFarm(t)
	spot, drained := f.addBuilder("spot", 1), f.addBuilder("drained", 1)
	f.Fleet.Drain("drained")
	f.kill(spot)
	f.kill(drained)
	if f.pass(10 * time.Minute); f.Fleet.Named("spot") == nil {
		t.Fatal("it was forgotten early")
	}
	f.pass(6 * time.Minute)
	if f.elect(); f.Fleet.Named("spot") != nil || f.Fleet.Named("drained") == nil {
		t.Fatalf("the next leader knows of %v", f.Fleet.Builders())
	}
	f.connect(spot)
	f.submit("1", "ada", wants("step")...)
	f.wantStarted("step")
}
