package dispatcher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBacklogGoesByTheStepsThatEnd(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	for i := range 100 {
		name := fmt.Sprint(i)
		f.submit(name, name, wants(name)...)
	}
	f.pass(time.Minute)
	if backlog := f.Lines().Backlog("1", wire.Normal); backlog.Steps != 99 || backlog.Turn != 0 || backlog.Drain != 0 {
		t.Fatalf("while no step ends: %+v", backlog)
	}
	for range 19 {
		f.pass(time.Second)
		f.succeed(b)
	}
	if turn := f.Lines().Backlog("newcomer", wire.Normal).Turn; turn != 80*time.Second {
		t.Fatalf("behind 80 users, at a step a second: %v", turn)
	}
}

func TestNewcomersAreServedInTheOrderOfArrival(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	var names []string
	for i := range 20 {
		names = append(names, fmt.Sprint(i))
		f.submit(names[i], names[i], wants(names[i])...)
	}
	for range 19 {
		f.succeed(b)
	}
	f.wantStarted(names...)
}

func TestBatchStepsAreNoPartOfANormalBuildsBacklog(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submitAt(wire.Batch, "ci", series("ci", 100)...)
	for range 19 {
		f.pass(time.Second)
		f.succeed(b)
	}
	f.Lines() // as at each tick
	f.submit("small", "ada", series("ada", 2)...)
	if own := f.Lines().Backlog("ada", wire.Normal); own.Builds != 1 || own.Standing != 0 || own.Drain != 2*time.Second {
		t.Errorf("of two normal steps, at a step a second: %+v", own)
	}
	if all := f.Lines().Backlog("ci", wire.Batch); all.Standing != 19*time.Second || all.Drain != 82*time.Second {
		t.Errorf("of 80 batch steps behind those: %+v", all)
	}
}
