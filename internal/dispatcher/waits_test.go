package dispatcher_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func (f *farm) wantObstacles(build string, want ...string) {
	f.t.Helper()
	var got []string
	for _, wait := range f.Obstacles(build) {
		got = append(got, wait.GetReason()+" "+string(wait.GetStep())+" "+wait.GetBuilder())
	}
	if !slices.Equal(got, want) {
		f.t.Fatalf("build %s waits for %q, want %q", build, got, want)
	}
}

func TestObstacleIsAWarmBuilder(t *testing.T) {
	f := newFarm(t)
	f.warmUp(f.addBuilder("warm", 1))
	f.addBuilder("cold", 1)
	f.submit("second", "u", version("configure", "second"))
	f.submit("third", "u", version("configure", "third"))
	f.wantObstacles("second")
	f.wantObstacles("third", wire.WaitWarmBuilder+" configure warm")
}

func TestObstacleIsATakeover(t *testing.T) {
	f := newFarm(t)
	early, late := f.addBuilder("early", 1), f.addBuilder("late", 1)
	f.elect()
	f.connect(early)
	f.submit("build", "u", wants("s")...)
	f.wantObstacles("build", wire.WaitTakeover+" s ")
	f.connect(late)
	f.wantObstacles("build")
}

func TestStepThatStartsAgainIsOnOneBuilder(t *testing.T) {
	f := newFarm(t)
	first := f.addBuilder("first", 1)
	f.submit("build", "u", wants("s")...)
	f.addBuilder("second", 1)
	f.kill(first)
	f.pass(10 * time.Second)
	if running := f.OnBuilders("build"); len(running) != 1 || running[0].Run.Builder != "second" || running[0].Run.Attempts != 2 {
		t.Fatalf("running: %+v", running)
	}
}

func TestSlotsThatAreKeptForAWideStepAreNotSaidToBeHeld(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("b", 8)
	f.submit("narrow", "hank", series("narrow", 7)...)
	f.submit("wide", "fay", wide("wide", 4))
	f.submit("late", "hank", wants("late")...)
	f.wantObstacles("wide", wire.WaitWideStep+" wide b")
	const want = "7 of 8 slots are busy, and no other can take this step yet; one builder is kept for a wide step; hank holds 7."
	if got := string(f.Obstacles("late")[0].GetMessage()); !strings.HasPrefix(got, want) {
		t.Errorf("it says %q, want %q", got, want)
	}
	for _, queue := range f.Queues().GetQueues() {
		f.wantCount(string(queue.GetUser())+"'s slots", int(queue.GetSlots()), map[string]int{"hank": 7}[string(queue.GetUser())])
	}
}

func TestARunSaysHowLongEarlierAttemptsWereOnBuilders(t *testing.T) {
	f := newFarm(t)
	first := f.addBuilder("first", 1)
	f.submit("build", "u", wants("s")...)
	f.pass(3 * time.Second)
	f.send(first, fault(f.take(first), wire.Fault_CAUSE_ABORTED))
	f.pass(2 * time.Second)
	f.submit("other", "v", wants("other")...)
	f.send(first, fault(f.take(first), wire.Fault_CAUSE_ABORTED))
	f.pass(10 * time.Second) // in line
	f.succeed(first)
	f.pass(7 * time.Second)
	f.succeed(first)
	f.wantStarted("s", "s", "other", "s")
	if run := f.answers["build"][0].Run; run.Earlier != 5*time.Second {
		t.Errorf("its earlier attempts took %v, want 5s", run.Earlier)
	}
}
