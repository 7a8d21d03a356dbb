package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestADifferenceFailsEachCheckThatWaitedForIt(t *testing.T) {
	s := open(t, vfs.NewMem(), "ledger")
	id := ledgertest.Step(1)
	differs := func(builds ...string) *wire.Fact {
		fact := ledgertest.Result(1, "odd")
		fact.GetStepSucceeded().Origin = &wire.Origin{Builds: builds, Id: id[:], Step: []byte("flaky")}
		return fact
	}
	for _, name := range []string{"first", "joined", "again", "reports it", "elsewhere", "no check"} {
		fact := accepted(name, "u")
		fact.GetBuildAccepted().Request.Check, fact.GetBuildAccepted().Request.KeepGoing = name != "no check", true
		apply(t, s, fact)
	}
	apply(t, s, ledgertest.Result(1, "usual"), differs("first", "joined", "no check", "unknown"), differs("again", "again", "reports it"))
	must(t, s.Load())

	for name, fails := range map[string]bool{"first": true, "joined": true, "again": true, "reports it": true, "elsewhere": false, "no check": false} {
		result := &wire.BuildResult{}
		if name == "reports it" {
			result.Failure = &wire.Failure{Name: string(step.Nondeterministic), Id: id[:], Step: []byte("flaky")}
		}
		build := apply(t, s, &wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: name, Result: result}}})[0].Build
		failures := wire.ToFailures(build.GetResult())
		if !fails && len(failures) > 0 || fails && (len(failures) != 1 || failures[0].Name != step.Nondeterministic || failures[0].Step != "flaky" || failures[0].ID != id) {
			t.Errorf("%s: got %v", name, failures)
		}
		must(t, s.EachConflict(func(conflict *wire.Conflict) error {
			if CameTo(build, conflict) != (name != "elsewhere") {
				t.Errorf("%s: CameTo is wrong", name)
			}
			return nil
		}))
	}
}
