package dispatcher_test

import (
	"slices"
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
