package dispatcher_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBuilderThatAloneIsSilentKeepsItsStepsForFourSeconds(t *testing.T) {
	f := newFarm(t)
	paused := f.addBuilder("paused", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("a", 1)
	f.addBuilder("b", 1)
	f.pass(tick)
	f.silence(4*time.Second-2*tick, paused)
	f.wantStarted("s")
	f.silence(tick, paused)
	f.wantStarted("s", "s")
}

func TestSilenceOfMostBuildersTakesNoStepAway(t *testing.T) {
	f := newFarm(t)
	a, b := f.addBuilder("a", 1), f.addBuilder("b", 1)
	f.submit("build", "u", wants("s", "t")...)
	f.addBuilder("prompt", 2)
	f.silence(3*time.Second, a, b)
	f.pass(time.Minute)
	f.wantStarted("s", "t")
}

func TestAfterSeveralBuildersStalledSilenceMayLastLonger(t *testing.T) {
	for _, c := range []struct {
		stalled  int
		ago      time.Duration
		patience time.Duration
	}{{1, tick, 4 * time.Second}, {2, tick, 20 * time.Second}, {2, time.Minute, 4 * time.Second}} {
		f := newFarm(t)
		starved := f.addBuilder("starved", 1)
		f.submit("build", "u", wants("s")...)
		others := []*builder{f.addBuilder("a", 1), f.addBuilder("b", 1)}
		f.silence(2*time.Second, others[:c.stalled]...)
		f.pass(c.ago)
		f.silence(c.patience-2*tick, starved)
		f.wantStarted("s")
		f.silence(tick, starved)
		f.wantStarted("s", "s")
	}
}

func TestBuilderThatHungUpKeepsItsStepsWhileItHasAnotherCallOpen(t *testing.T) {
	for calling, patience := range map[bool]time.Duration{false: 500 * time.Millisecond, true: 4 * time.Second} {
		f := newFarm(t)
		f.Fleet.Calling = func(string) bool { return calling }
		b := f.addBuilder("b", 1)
		f.submit("build", "u", wants("s")...)
		f.addBuilder("other", 1)
		f.Fleet.Disconnect(b.connection)
		f.silence(patience-tick, b)
		f.wantStarted("s")
		f.silence(tick, b)
		f.wantStarted("s", "s")
	}
}

func TestAStarvedLeaderWaitsLongerForASilentBuilder(t *testing.T) {
	f := newFarm(t)
	silent := f.addBuilder("silent", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	f.Fleet.Starved()
	f.silence(20*time.Second-tick, silent)
	f.wantStarted("s")
	f.silence(tick, silent)
	f.wantStarted("s", "s")
}

func TestLateBuilderGetsWorkLast(t *testing.T) {
	f := newFarm(t)
	late, prompt := f.addBuilder("late", 8), f.addBuilder("prompt", 1)
	f.silence(time.Second, late)
	f.submit("build", "u", wants("s")...)
	f.succeed(prompt)
	f.pass(tick)
	f.submit("next", "v", wants("t")...)
	f.succeed(late)
}

func TestNewLeaderWaitsBrieflyForABuilderThatItSawLeave(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("dead", 1)
	f.submit("build", "u", wants("s")...)
	b := f.addBuilder("b", 1)
	f.elect()
	f.Fleet.Departed([]string{"dead", "b", "unknown"})
	f.submit("build", "u", wants("s")...)
	f.pass(time.Second)
	f.connect(b)
	f.pass(4 * tick)
	f.wantStarted("s")
	f.pass(tick)
	f.wantStarted("s", "s")
}

// starve lets time pass in which a builder is silent, and its machine answers probes or does not.
func (f *farm) starve(b *builder, duration time.Duration, acknowledged bool) {
	for range duration / (5 * tick) {
		f.silence(5*tick, b)
		f.Fleet.Probed(b.connection, acknowledged)
	}
}

func TestABuilderWhoseMachineAnswersKeepsTheStepsThatItHas(t *testing.T) {
	for name, c := range map[string]struct {
		then     func(*farm, *builder)
		patience time.Duration
	}{
		"it stays silent": {func(*farm, *builder) {}, 35 * time.Second},
		"it is killed":    {func(f *farm, b *builder) { f.Fleet.Disconnect(b.connection) }, tick},
		"it resets its connection, and calls again": {func(f *farm, b *builder) {
			f.Fleet.Calling = func(string) bool { return true }
			f.Fleet.Severed(b.connection, false)
			f.Fleet.Disconnect(b.connection)
		}, tick},
		"it is cut off": {func(f *farm, b *builder) {
			f.starve(b, time.Second, false)
			f.Fleet.Probed(b.connection, false)
		}, tick},
		"its connection times out": {func(f *farm, b *builder) {
			f.starve(b, 5*time.Second, true)
			f.Fleet.Severed(b.connection, false)
			f.Fleet.Disconnect(b.connection)
		}, 30 * time.Second},
		"its relay finds it cut off": {func(f *farm, b *builder) {
			f.starve(b, 1500*time.Millisecond, true)
			f.Fleet.Severed(b.connection, true)
			f.Fleet.Disconnect(b.connection)
		}, tick},
		"its relay is silent too": {func(f *farm, b *builder) { f.Fleet.RelayIsSilent(b.connection) }, tick},
		"its connection to a relay times out": {func(f *farm, b *builder) {
			f.starve(b, 5*time.Second, true)
			f.Fleet.Severed(b.connection, true)
			f.Fleet.Disconnect(b.connection)
		}, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			starved := f.addBuilder("starved", 2)
			f.submit("build", "u", wants("s")...)
			f.Receive(starved.connection, &wire.BuilderMessage{State: starved.state, Received: starved.running[0].GetName()})
			f.submit("later", "u", wants("unconfirmed")...)
			f.addBuilder("other", 2)
			f.starve(starved, 5*time.Second, true)
			c.then(f, starved)
			f.silence(c.patience-tick, starved)
			f.wantStarted("s", "unconfirmed")
			f.silence(tick, starved)
			f.wantStarted("s", "unconfirmed", "s", "unconfirmed")
		})
	}
}

func TestAStarvedBuilderThatBlamesItsLinkKeepsItsSteps(t *testing.T) {
	f := newFarm(t)
	starved := f.addBuilder("starved", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	f.starve(starved, 2*time.Second, true)
	starved.state.Impairment, starved.state.CutOff, starved.state.SlowUploads = "cut off", true, true
	if f.pass(5 * time.Second); len(starved.recalled)+len(starved.aborted) > 0 {
		t.Fatal("it was asked for its step")
	}
	if f.pass(10 * time.Second); len(starved.recalled)+len(starved.aborted) == 0 {
		t.Fatal("it keeps its step, though it has long had a processor")
	}
}

// silence lets time pass in which those builders say nothing.
func (f *farm) silence(duration time.Duration, builders ...*builder) {
	for _, b := range builders {
		b.silent = true
		defer func() { b.silent = false }()
	}
	f.pass(duration)
}

func TestAStepThatStallsItsBuilderAndFailsEachTimeEnds(t *testing.T) {
	for name, stall := range map[string]func(*farm, *builder){
		"it keeps the step": func(f *farm, b *builder) { f.starve(b, 5*time.Second, true) },
		"it is given up": func(f *farm, b *builder) {
			f.starve(b, 41*time.Second, true)
			f.connect(b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			b := f.addBuilder("b", 1)
			f.submit("build", "u", wants("s")...)
			for range dispatcher.MaxLosses {
				f.wantAnswers("build")
				f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Received: b.running[0].GetName()})
				stall(f, b)
				f.send(b, failure(f.take(b)))
			}
			f.wantAnswers("build", step.BuilderLost)
		})
	}
}

func TestACutLinkCostsNoMoreOnAnOverloadedMachine(t *testing.T) {
	f := newFarm(t)
	cut := f.addBuilder("cut", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	f.Fleet.Starved()
	f.starve(cut, 5*time.Second, false)
	f.wantStarted("s", "s")
}

func TestAResetForLostPacketsCostsNoMoreOnAnOverloadedMachine(t *testing.T) {
	f := newFarm(t)
	f.Fleet.Calling = func(string) bool { return true }
	cut := f.addBuilder("cut", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	f.Fleet.Starved()
	f.starve(cut, 3500*time.Millisecond, true)
	f.Fleet.Severed(cut.connection, false)
	f.Fleet.Disconnect(cut.connection)
	f.silence(time.Second, cut)
	f.wantStarted("s", "s")
}

func TestLostProbesAreForgottenOnceTheBuilderSpeaks(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	f.Fleet.Starved()
	f.starve(b, 2*time.Second, false)
	f.pass(time.Second)
	f.silence(19*time.Second, b)
	f.wantStarted("s")
}

func TestAStarvedBuilderThatClosesADetourKeepsItsSteps(t *testing.T) {
	f := newFarm(t)
	f.Fleet.Calling = func(string) bool { return true }
	starved := f.addBuilder("starved", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	f.starve(starved, 2*time.Second, true)
	f.Fleet.Severed(starved.connection, false)
	f.Fleet.Disconnect(starved.connection)
	f.silence(30*time.Second, starved)
	f.wantStarted("s")
}

func TestAStarvedBuilderGetsWorkLastUntilItHasRecovered(t *testing.T) {
	f := newFarm(t)
	starved, prompt := f.addBuilder("starved", 8), f.addBuilder("prompt", 1)
	f.starve(starved, 2*time.Second, true)
	f.pass(time.Second)
	f.submit("build", "u", wants("s")...)
	f.succeed(prompt)
	f.pass(10 * time.Second)
	f.submit("next", "v", wants("t")...)
	f.succeed(starved)
}

func TestAStarvedBuilderGetsNoStepsBetweenItsStallsWhileSoundOnesAreFull(t *testing.T) {
	f := newFarm(t)
	starved, sound := f.addBuilder("starved", 1), f.addBuilder("sound", 1)
	f.starve(starved, 30*time.Second, true)
	f.pass(time.Second)
	f.submit("build", "u", wants("s", "t", "u")...)
	f.pass(time.Second)
	f.starve(starved, 30*time.Second, true)
	f.succeed(sound)
	f.pass(time.Second)
	if len(starved.running) > 0 {
		t.Fatal("it got a step")
	}
	f.pass(10 * time.Second)
	f.succeed(starved)
}

func TestAStarvedBuilderIsSparedOnlyUntilAStepHasWaitedLong(t *testing.T) {
	for name, slots := range map[string]int{"in line": 1, "with slots kept for it": 2} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			f.addBuilder("sound", int32(slots))
			f.submit("long", "u", wants("long")...)
			starved := f.addBuilder("starved", int32(slots))
			stall := func(times int) {
				for range times {
					f.starve(starved, 2*time.Second, true)
					f.pass(6 * time.Second)
				}
			}
			stall(1)
			f.submit("first", "v", wide("first", slots))
			stall(4)
			f.wantStarted("long")
			if waits := f.Obstacles("first"); len(waits) != 1 || !strings.Contains(string(waits[0].GetMessage()), "Builder starved gets no new steps") {
				t.Errorf("the build is told %v", waits)
			}
			stall(2)
			f.succeed(starved)
			stall(1)
			f.submit("second", "v", wide("second", slots)) // or each step of a chain would wait as long
			f.succeed(starved)

			f.pass(10 * time.Second) // it recovers
			stall(1)
			f.submit("third", "v", wide("third", slots))
			if stall(1); len(starved.running) > 0 {
				t.Error("it is never spared again")
			}
		})
	}
}

func TestAWideStepGivesUpItsPlaceOnAStarvedBuilder(t *testing.T) {
	f := newFarm(t)
	sound := f.addBuilder("sound", 2)
	f.submit("narrow", "u", wants("n1", "n2")...)
	starved := f.addBuilder("starved", 2)
	f.submit("first", "w", wants("held")...)
	f.submit("wide", "v", wide("wide", 2))
	f.starve(starved, 2*time.Second, true)
	f.pass(tick)
	f.submit("later", "u", wants("n3", "n4")...)
	f.succeed(sound)
	f.succeed(sound)
	f.wantStarted("n1", "n2", "held", "wide")
}

func TestAStarvedBuilderWorksOnWhereOthersCannotDoForIt(t *testing.T) {
	for name, addOthers := range map[string]func(*farm){
		"it is alone":      func(*farm) {},
		"it is the widest": func(f *farm) { f.addBuilder("narrow", 1) },
		"most are starved": func(f *farm) {
			f.addBuilder("sound", 2)
			f.starve(f.addBuilder("starved too", 2), 2*time.Second, true)
		},
		"the other goes": func(f *farm) {
			other := f.addBuilder("other", 2)
			f.pass(time.Second)
			f.Fleet.Disconnect(other.connection)
			other.silent = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			starved := f.addBuilder("starved", 2)
			f.starve(starved, 2*time.Second, true)
			addOthers(f)
			f.pass(time.Second)
			f.submit("build", "u", wants("a", "b", "c", "d", "e", "f")...)
			f.succeed(starved)
		})
	}
}

func TestABuildDoesNotWaitForMinutesOnAStarvedBuilder(t *testing.T) {
	f := newFarm(t)
	starved := f.addBuilder("starved", 1)
	f.submit("build", "u", wants("s")...)
	other := f.addBuilder("other", 1)
	for range 30 {
		f.starve(starved, 3*time.Second, true)
		f.pass(tick)
	}
	if len(other.running) == 0 {
		t.Error("the build still waits, beside a free builder")
	}
}
