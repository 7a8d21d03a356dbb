package dispatcher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestStepThatKillsBuildersSparesItsNeighbours(t *testing.T) {
	f := newFarm(t)
	f.submit("killer", "u", wants("killer")...)
	f.submit("neighbour", "v", wants("neighbour")...)
	for i := 0; len(f.answers["killer"]) == 0; i++ {
		b := f.addBuilder(fmt.Sprint(i), 2)
		if string(b.running[0].GetStepName()) == "neighbour" && len(b.running) == 1 {
			f.succeed(b)
		}
		if f.kill(b); i == dispatcher.MaxLosses {
			t.Fatal("the step goes on killing")
		}
	}
	f.wantAnswers("killer", step.BuilderLost)
	f.wantAnswers("neighbour", "entry")
}

func TestPausedBuildersTimeoutIsNotTheSteps(t *testing.T) {
	f := newFarm(t)
	paused := f.addBuilder("paused", 1)
	f.submit("build", "u", wants("s")...)
	other := f.addBuilder("other", 1)
	paused.silent = true
	f.pass(5 * time.Second)
	f.connect(paused, failure(f.take(paused)))
	f.wantAnswers("build")
	f.succeed(other)
	f.wantAnswers("build", "entry")
}

func TestKilledStepIsTriedElsewhereBeforeItFails(t *testing.T) {
	f := newFarm(t)
	large, small := f.addBuilder("large", 4), f.addBuilder("small", 1)
	f.submit("build", "u", wants("s")...)
	for _, b := range [dispatcher.MaxKills]*builder{large, small, large} {
		f.wantAnswers("build")
		report := failure(f.take(b))
		report.Killed = true
		f.send(b, report)
	}
	f.wantAnswers("build", step.StepFailed)
}

func TestAKilledStepHasABuilderToItselfForItsLastTry(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("build", "ada", wants("link")...)
	for try := range dispatcher.MaxKills - 1 {
		if try == 1 {
			f.submit("neighbours", "bob", wants("n1", "n2", "n3")...)
		}
		report := failure(f.take(b))
		report.Killed = true
		f.send(b, report)
	}
	for len(b.running) > 0 && string(b.running[0].GetStepName()) != "link" {
		f.succeed(b)
	}
	if len(b.running) != 1 || b.running[0].GetSlots() != 2 {
		t.Fatalf("the builder runs %v", b.running)
	}
	f.succeed(b)
	f.wantAnswers("build", "entry")
}

func TestAStepWhoseLogTellsOfAShortageWaitsForNoNeighbour(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("neighbour", "bob", wants("long")...)
	f.take(b)
	f.submit("build", "ada", wants("full")...)
	for range dispatcher.MaxKills {
		report := failure(f.take(b))
		report.Killed, report.ByLogAlone = true, true
		f.send(b, report)
	}
	f.wantAnswers("build", step.StepFailed)
}

func TestBuilderThatStaysAwayIsNoLongerListed(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("stays", 1)
	gone := f.addBuilder("gone", 1)
	wantListed := func(want int) {
		t.Helper()
		if got := f.Fleet.Builders(); len(got) != want {
			t.Fatalf("listed %v, want %d builders", got, want)
		}
	}
	f.kill(gone)
	f.pass(14 * time.Minute)
	wantListed(2)
	f.pass(time.Minute)
	wantListed(1)
	f.connect(gone)
	wantListed(2)
}

func TestBrokenStreamKeepsTheLease(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	f.Fleet.Disconnect(b.connection)
	f.pass(2 * tick)
	f.connect(b)
	f.pass(10 * time.Second)
	f.succeed(b)
	f.wantAnswers("build", "entry")
	f.wantStarted("s")
}

func TestNewLeaderAdoptsWhatBuildersRan(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 3)
	all := wants("finished", "failed", "running", "on the late one")
	f.submit("build", "u", all...)
	late := f.addBuilder("late", 1)

	f.elect()
	f.pass(10 * time.Second)
	f.connect(b, success(f.take(b), "x"), failure(f.take(b)))
	f.submit("build", "u", all...)
	f.pass(time.Second)
	f.connect(late)
	f.commit()
	f.succeed(b)
	f.succeed(late)
	f.wantAnswers("build", step.StepFailed, "entry", "entry", "entry")
	f.wantStarted("finished", "failed", "running", "on the late one")
}

func TestNewLeaderGivesUpOnADeadBuilder(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("dead", 1)
	f.submit("build", "u", wants("s")...)
	b := f.addBuilder("b", 1)
	f.elect()
	f.submit("build", "u", wants("s")...)
	f.connect(b)
	f.pass(3 * time.Second)
	f.succeed(b)
	f.wantAnswers("build", "entry")
}

func TestAdoptedStepThatNobodyWantsIsStopped(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	f.elect()
	f.connect(b)
	if f.pass(11 * time.Second); len(b.aborted) != 1 {
		t.Fatalf("aborted %v", b.aborted)
	}
}

func TestBuilderCannotReportWhatItWasNotLeased(t *testing.T) {
	f := newFarm(t)
	honest := f.addBuilder("honest", 1)
	f.submit("build", "u", wants("s")...)
	f.send(f.addBuilder("liar", 1), success(honest.running[0], "lie"))
	if len(f.results) != 0 {
		t.Fatal("another builder's lease was accepted")
	}
	lease, other := f.take(honest), wide("other", 1)
	f.send(honest, success(&wire.Lease{Name: &wire.LeaseName{}, Id: other.ID[:], Token: lease.GetToken()}, "lie"))
	if len(f.results) != 0 {
		t.Fatal("one step's token was accepted for another")
	}
}

func TestStaleReceiptsAreReportedAgain(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	report := success(f.take(b), "x")
	f.send(b, report)
	f.Applied(f.results[0], nil)
	f.results = nil
	if f.flush(); len(b.acks) != 1 || !b.acks[0].GetStale() {
		t.Fatalf("acknowledged %v", b.acks)
	}
	f.send(b, report)
	f.commit()
	f.wantAnswers("build", "entry")
	f.wantStarted("s")
}

func TestOutputsThatAlwaysOutlastTheirReceiptsEndTheBuild(t *testing.T) {
	for _, c := range []struct {
		periods int // that each try takes
		takes   time.Duration
		fails   bool
	}{{0, time.Minute, false}, {1, time.Minute, false}, {2, time.Second, false}, {2, 15 * time.Second, true}} {
		f := newFarm(t)
		b := f.addBuilder("b", 1)
		f.submit("build", "u", wants("s")...)
		report := success(f.take(b), "x")
		for try := range dispatcher.MaxOutdated + 1 {
			f.wantAnswers("build")
			f.pass(c.takes)
			report.GetSuccess().Receipts = []*wire.Receipt{{Period: new(uint32(10 + try*c.periods))}}
			f.send(b, report)
			f.Applied(f.results[0], nil)
			f.results = nil
			f.flush()
		}
		if c.fails {
			if f.wantAnswers("build", step.CacheUnavailable); b.acks[len(b.acks)-1].GetStale() {
				t.Error("the builder was told to store them again")
			}
			continue
		}
		f.send(b, report)
		f.commit()
		f.wantAnswers("build", "entry")
	}
}

func TestSickBuilderIsNeverBlamedOnAStep(t *testing.T) {
	f := newFarm(t)
	healthy := f.addBuilder("healthy", 1)
	f.submit("long", "u", wants("long")...)
	sick := f.addBuilder("sick", 1)
	f.submit("build", "u", wants("s")...)
	faults := 0
	for range 300 {
		if len(sick.running) > 0 {
			f.send(sick, fault(f.take(sick), wire.Fault_CAUSE_BUILDER))
			faults++
		}
		f.pass(time.Second)
	}
	if faults <= dispatcher.MaxLosses || faults > 20 {
		t.Fatalf("the sick builder was tried %d times in five minutes", faults)
	}
	f.succeed(healthy)
	f.succeed(healthy)
	f.wantAnswers("build", "entry")
}

func TestStuckBuilderLosesItsStep(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("stuck", 1)
	f.submit("build", "u", wants("s")...)
	other := f.addBuilder("other", 1)
	f.pass(12 * time.Minute)
	f.succeed(other)
	f.wantAnswers("build", "entry")
}

func TestEachRunUnderOneLeaseHasItsOwnTimeButAHelloGivesNone(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("other", 1)
	for range 3 {
		f.pass(9 * time.Minute)
		f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Running: b.running})
	}
	f.pass(9 * time.Minute)
	f.wantStarted("s")
	f.connect(b)
	f.pass(3 * time.Minute)
	f.wantStarted("s", "s")
}

func TestCacheOutageFailsByName(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	f.Fleet.SetCacheDown(true)
	f.send(b, fault(f.take(b), wire.Fault_CAUSE_CACHE_UNAVAILABLE))
	f.wantAnswers("build", step.CacheUnavailable)
}

func TestWaitingForASilentCacheNodeIsNoLossOfABuilder(t *testing.T) {
	for name, end := range map[step.FailureName]func(*farm, *builder){
		step.CacheUnavailable: func(f *farm, b *builder) { f.send(b, fault(f.take(b), wire.Fault_CAUSE_CACHE_UNAVAILABLE)) },
		"entry": func(f *farm, b *builder) {
			f.kill(b)
			other := f.addBuilder("other", 2)
			f.pass(10 * time.Second)
			f.succeed(other)
		},
	} {
		f := newFarm(t)
		b := f.addBuilder("b", 2)
		f.submit("build", "u", wants("s")...)
		for range dispatcher.MaxLosses - 1 {
			f.send(b, fault(f.take(b), wire.Fault_CAUSE_CACHE_UNAVAILABLE))
		}
		f.submit("beside", "u", wants("unrelated")...)
		f.wantRunning(map[*builder]int{b: 2}) // it neither rests, nor is kept for that step alone
		f.DropBuild("beside")
		end(f, b)
		f.wantAnswers("build", name)
	}
}

func TestStepThatWaitedForTheCacheTriesAnotherBuilder(t *testing.T) {
	f := newFarm(t)
	first := f.addBuilder("first", 8)
	f.submit("build", "u", wants("s")...)
	second := f.addBuilder("second", 1)
	f.send(first, fault(f.take(first), wire.Fault_CAUSE_CACHE_UNAVAILABLE))
	f.wantRunning(map[*builder]int{first: 0, second: 1})
}

func TestFailureFromBeforeAFailoverSparesALaterBuild(t *testing.T) {
	f := newFarm(t)
	paused := f.addBuilder("paused", 1)
	f.submit("old", "u", wants("s")...)
	other := f.addBuilder("other", 1)
	f.elect()
	f.connect(other)
	f.pass(3 * time.Second)
	f.submit("later", "u", wants("s")...)
	f.connect(paused, failure(f.take(paused)))
	f.succeed(other)
	f.wantAnswers("later", "entry")
}

func TestLoneStuckBuilderEndsTheBuild(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("stuck", 1)
	f.submit("build", "u", wants("s")...)
	f.pass(time.Hour)
	f.wantAnswers("build", step.BuilderLost)
}
