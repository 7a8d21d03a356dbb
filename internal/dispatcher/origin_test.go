package dispatcher_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestARerunNamesAllItsBuilds(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	rerun := wide("s", 1)
	rerun.Rerun = true
	wantOrigin := func(builds ...string) {
		t.Helper()
		origin := f.results[len(f.results)-1].GetStepSucceeded().GetOrigin()
		if !slices.Equal(origin.GetBuilds(), builds) || string(origin.GetStep()) != "s" || wire.ToDigest(origin.GetId()) != rerun.ID {
			t.Fatalf("got %v, want the builds %v", origin, builds)
		}
	}
	f.submit("first", "u", rerun)
	f.submit("joined", "u", rerun)
	report := success(f.take(b), "y")
	f.send(b, report)
	wantOrigin("first", "joined")

	f.elect() // no build has asked again when the result comes
	f.connect(b)
	f.send(b, report)
	wantOrigin("first")
}

func TestABuilderHearsWhoJoinsItsRerun(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	rerun := wide("s", 1)
	rerun.Rerun = true
	wantTold := func(builds ...string) {
		t.Helper()
		var told []string
		for _, message := range f.Flush().Messages {
			for _, joiners := range message.Body.GetJoiners() {
				told = append(told, joiners.GetBuilds()...)
			}
		}
		if !slices.Equal(told, builds) {
			t.Fatalf("told of %v, want %v", told, builds)
		}
	}
	f.submit("first", "u", rerun)
	for _, build := range []string{"second", "third"} {
		f.AddBuild(build, "u", wire.Normal, false)
		f.Want(build, []step.Want{rerun})
		wantTold(build)
	}
	f.Connect(b.name, b.connection+1, &wire.BuilderMessage{State: b.state, Running: b.running}) // the old stream lost both
	wantTold("second", "third")
}

func TestNoBuildHearsOfADifferenceThatTheLedgerLacksForIt(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	rerun := wide("s", 1)
	f.submit("maker", "u", rerun)
	f.succeed(b)
	rerun.Rerun = true
	f.submit("first", "u", rerun)
	f.send(b, success(f.take(b), "y"))
	f.submit("late", "u", rerun)
	f.commit()
	f.wantAnswers("late")
	if len(f.results) != 1 || !slices.Equal(f.results[0].GetStepSucceeded().GetOrigin().GetBuilds(), []string{"first", "late"}) {
		t.Fatalf("proposed %v", f.results)
	}
	f.commit()
	f.wantAnswers("first", step.Nondeterministic)
	f.wantAnswers("late", step.Nondeterministic)
}

func TestABriefBuildBackdatesNoRerun(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.AddBuild("brief", "u", wire.Normal, false)
	f.Backdate("brief", 3)
	for name, want := range map[string]uint32{"first run": 3, "rerun": 0} {
		asked := wide(name, 1)
		asked.Rerun = name == "rerun"
		f.Want("brief", []step.Want{asked})
		f.flush()
		lease := f.take(b)
		if f.send(b, success(lease, "y")); lease.GetBackdate() != want {
			t.Errorf("a %s has the backdate %d", name, lease.GetBackdate())
		}
	}
}
