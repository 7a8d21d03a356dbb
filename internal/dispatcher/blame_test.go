package dispatcher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

var waysToSpoil = map[step.FailureName]func(*farm, *builder){
	step.BuilderLost: func(f *farm, b *builder) {
		f.kill(b)
		f.connect(b)
	},
	step.StepFailed: func(f *farm, b *builder) {
		report := failure(f.take(b))
		report.Killed = true
		f.send(b, report)
	},
	step.CacheUnavailable: func(f *farm, b *builder) { f.send(b, fault(f.take(b), wire.Fault_CAUSE_CACHE_UNAVAILABLE)) },
	step.NoBuilder: func(f *farm, b *builder) { // the lease never arrives
		f.missLeases(b)
		f.sendPadding(b)
	},
}

func TestOneBadBuilderFailsNoStepWhileASoundOneIsBusy(t *testing.T) {
	for name, spoil := range waysToSpoil {
		t.Run(string(name), func(t *testing.T) {
			f := newFarm(t)
			sound := f.addBuilder("sound", 1)
			f.submit("long", "u", wants("long")...)
			bad := f.addBuilder("bad", 1)
			f.submit("build", "u", wants("s")...)
			tries := 0
			for range 500 {
				if f.pass(time.Second); len(bad.running) > 0 {
					spoil(f, bad)
					tries++
				}
			}
			if f.wantAnswers("build"); tries <= dispatcher.MaxLosses {
				t.Fatalf("a builder that may have recovered got %d tries", tries)
			}
			f.kill(bad)
			f.succeed(sound)
			f.succeed(sound)
			f.wantAnswers("build", "entry")
		})
	}
}

func TestAStepThatEveryBuilderSpoilsFails(t *testing.T) {
	for name, spoil := range waysToSpoil {
		for builders := 1; builders <= 3; builders++ {
			t.Run(fmt.Sprint(name, builders), func(t *testing.T) {
				f := newFarm(t)
				for i := range builders {
					f.addBuilder(fmt.Sprint(i), 1)
				}
				f.submit("build", "u", wants("s")...)
				for range 100 {
					for _, b := range f.builders {
						if len(b.running) > 0 {
							spoil(f, b)
						}
					}
					f.pass(time.Second)
				}
				f.wantAnswers("build", name)
			})
		}
	}
}

func TestAStepFailsIfLargePacketsReachNoBuilder(t *testing.T) {
	for builders := 1; builders <= 3; builders++ {
		t.Run(fmt.Sprint(builders), func(t *testing.T) {
			f := newFarm(t)
			for i := range builders {
				f.addBuilder(fmt.Sprint(i), 1)
			}
			f.submit("build", "u", wants("s")...)
			for range 100 {
				for _, b := range f.builders {
					if len(b.running) > 0 {
						f.missLeases(b)
					}
				}
				f.pass(time.Second)
			}
			f.wantAnswers("build", step.NoBuilder)
		})
	}
}

func TestLeasesThatNeverArriveAreNoLosses(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	for range 2 * dispatcher.MaxLosses {
		waysToSpoil[step.NoBuilder](f, b)
	}
	f.succeed(b)
	f.wantAnswers("build", "entry")
}

func TestPiecesOfAReportAreSignsOfLife(t *testing.T) {
	f := newFarm(t)
	slow := f.addBuilder("slow", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	for range 120 {
		f.silence(time.Second/2, slow)
		f.Fleet.HearPiece(slow.connection)
	}
	f.succeed(slow)
	f.wantStarted("s")
}

func TestABuildWaitsForFewUnknownPlatforms(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	var all []step.Want
	for i := range dispatcher.MaxUnknownPlatforms + 1 {
		want := wide(fmt.Sprint(i), 1)
		want.Command = (&step.Command{Platform: want.Name, Run: []string{"true"}}).Encode()
		all = append(all, want)
	}
	f.submit("build", "u", append(all, wide("known", 1))...)
	f.succeed(b)
	f.wantAnswers("build", step.LimitExceeded, "entry")
}

func TestABuilderThatMissedALeaseGetsNoMoreUntilLargePacketsReachIt(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("busy", 1)
	f.submit("long", "u", wants("long")...)
	deaf := f.addBuilder("deaf", 1)
	f.submit("build", "u", wants("s")...)
	for range 10 {
		deaf.measure = 0
		f.missLeases(deaf)
	}
	f.wantStarted("long", "s")
	f.sendPadding(deaf)
	f.wantStarted("long", "s", "s")
}

// missLeases has a builder hang up and call again, without what it was sent.
func (f *farm) missLeases(b *builder) {
	f.pass(3 * time.Second)
	f.streams++
	b.connection, b.running = f.streams, nil
	f.Connect(b.name, b.connection, &wire.BuilderMessage{State: b.state, Reconnected: true, Padding: make([]byte, wire.PacketBytes)})
	f.flush()
}

func (f *farm) sendPadding(b *builder) {
	f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Padding: make([]byte, b.measure)})
	b.measure = 0
	f.flush()
}
