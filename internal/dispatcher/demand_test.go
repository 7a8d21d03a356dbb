package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestBuildersWantedFollowTheDemandFromNoneAndBack(t *testing.T) {
	f := newFarm(t)
	want := func(want ...int64) {
		t.Helper()
		l := f.Queues().GetPlatforms()[0]
		got := [...]int64{l.GetSlots(), l.GetBusy(), l.GetWaiting(), l.GetStranded(), l.GetBuildersWanted()}
		if got != [5]int64(want) {
			t.Fatalf("got %v, want %v", l, want)
		}
	}
	f.submit("build", "u", append(series("s", 30), wide("huge", 100))...)
	want(0, 0, 31, 31, 1)
	b := f.addWithMemory("b", 8*gib)
	want(8, 8, 23, 1, 4)
	f.submit("links", "u", hungry("link", 10, 9*gib)...)
	f.submit("more", "u", hungry("link", 10, 8*gib)...)
	want(8, 8, 33, 1, 10)
	for _, id := range []string{"build", "links", "more"} {
		f.DropBuild(id)
	}
	f.kill(b)
	want(0, 0, 0, 0, 0)
}

func TestTheWaitForABuilderIsASetting(t *testing.T) {
	f := newFarm(t)
	f.Dispatcher = dispatcher.New(dispatcher.Config{Recorded: f.recorded, Roster: f.seen, NoBuilderAfter: time.Hour})
	f.submit("build", "u", wants("s")...)
	f.pass(time.Hour)
	f.wantAnswers("build")
	f.pass(tick)
	f.wantAnswers("build", step.NoBuilder)
}
