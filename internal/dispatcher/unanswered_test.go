package dispatcher_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// leaveToAnHeir has a guess start a step. The build that wants it first then starts again on another image, which leaves
// only the batch build "heir", which waits through a group.
func (f *farm) leaveToAnHeir() (endGuess func()) {
	groups := []step.GroupWant{{Group: &step.Group{Wants: wants("s")}, Mask: 1}}
	guess := f.guess("guess", wants("s")...)
	for _, id := range []string{"first", "heir"} {
		f.submitAt(wire.Batch, id)
		f.WantGroups(id, groups)
	}
	other := step.ID{1}
	f.restarted("first", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: other[:]})
	f.flush()
	f.wantAnswers("first", "missing")
	return guess.End
}

func TestTheEndOfAGuessSparesAStepThatOnlyAnHeirWaitsFor(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.leaveToAnHeir()()
	f.flush()
	f.wantCount("stopped", f.obey(b), 0)
	f.succeed(b)
	f.wantAnswers("heir", "entry")
}

func TestAStepThatOnlyAnHeirWaitsForDoesNotGiveWayAsAGuess(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.leaveToAnHeir()
	f.submit("later", "v", wants("other")...)
	f.wantCount("stopped", f.obey(b), 0)
	f.wantStarted("s")
}
