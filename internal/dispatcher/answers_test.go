package dispatcher_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAnHeirWithManyStepsLeftHearsOfThemAtTheTick(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	all := series("s", 100)
	groups := []step.GroupWant{
		{Group: &step.Group{Wants: all[:50]}, Mask: 1<<50 - 1}, {Group: &step.Group{Wants: all[50:]}, Mask: 1<<50 - 1},
	}
	for _, id := range []string{"first", "heir"} {
		f.AddBuild(id, id, wire.Normal, false)
		f.WantGroups(id, groups)
	}
	f.flush()
	play := func(steps, first, heir int) {
		t.Helper()
		for range steps {
			f.succeed(b)
		}
		if len(f.answers["first"]) != first || len(f.answers["heir"]) != heir {
			t.Fatalf("the builds have %d and %d answers, want %d and %d",
				len(f.answers["first"]), len(f.answers["heir"]), first, heir)
		}
	}
	play(10, 10, 0)
	f.pass(tick)
	play(10, 20, 10)
	play(20, 40, 40) // few are left
	play(60, 100, 100)
}

func TestAnHeirHearsAtOnceIfNoOtherBuildDoes(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	groups := []step.GroupWant{{Group: &step.Group{Wants: series("s", 50)}, Mask: 1<<50 - 1}}
	for _, id := range []string{"first", "heir"} {
		f.AddBuild(id, id, wire.Normal, false)
		f.WantGroups(id, groups)
	}
	f.flush()
	f.Want("heir", series("own", 100))
	f.DropBuild("first")
	f.succeed(b)
	f.wantAnswers("heir", "entry")
}
