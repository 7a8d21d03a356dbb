package dispatcher_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestAWantThatIsStatedAgainChangesNothing(t *testing.T) {
	all := wants("running", "waiting")
	groups := []step.GroupWant{{Group: &step.Group{Wants: all}, Mask: 0b11}}
	ways := map[string]func(f *farm){
		"alone":      func(f *farm) { f.Want("build", all) },
		"in a group": func(f *farm) { f.WantGroups("build", groups) },
	}
	for first, state := range ways {
		for second, restate := range ways {
			t.Run(first+", then "+second, func(t *testing.T) {
				f := newFarm(t)
				b := f.addBuilder("b", 1)
				f.submit("earlier", "u")
				f.WantGroups("earlier", groups)
				f.submit("build", "u")
				state(f)
				restate(f)
				f.flush()
				f.wantCount("running steps", f.Running("build"), 1)
				f.succeed(b)
				f.wantAnswers("build", "entry")
				f.DropBuild("earlier")
				f.DropBuild("build")
				f.flush()
				f.wantCount("stopped", f.obey(b), 1)
			})
		}
	}
}

func TestAnActionThatWasWithdrawnCanBeWantedAgain(t *testing.T) {
	f, action := newFarm(t), wide("action", 1)
	b := f.addBuilder("b", 1)
	f.submit("other", "u", action)
	f.AddInvocation("bazel", "u", "name", 0)
	f.WantAction("bazel", action.Task, false)
	f.WithdrawActions("bazel", []step.ID{action.ID})
	f.WantAction("bazel", action.Task, false)
	f.succeed(b)
	f.wantAnswers("bazel", "missing", "entry")
}
