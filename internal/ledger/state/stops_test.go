package state_test

import (
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A retriedStep has failed twice, for a build that is still waiting.
type retriedStep struct {
	*state.State
	t        *testing.T
	id       step.ID
	attempts []step.FailedAttempt
}

func newRetriedStep(t *testing.T) *retriedStep {
	r := &retriedStep{State: statetest.New(t), t: t, id: ledgertest.Step(1)}
	r.apply(&wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: 11}})
	r.apply(&wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{Id: "build"}}})
	for _, number := range []int{1, 2, 2} { // a new epoch hears the last report again
		log := content.RefOf([]byte(strconv.Itoa(number)))
		latest := []step.FailedAttempt{{Number: number, Builder: "b", Reason: "it exited with code 1", Log: log}}
		r.count(&wire.StepStopped{FailedRuns: uint32(number), FailedAttempts: wire.FromFailedAttempts(latest)})
		r.attempts = append(r.attempts[:number-1], latest...)
	}
	r.count(&wire.StepStopped{FailedRuns: 2, Times: 1})
	return r
}

func (r *retriedStep) apply(fact *wire.Fact) state.Outcome {
	return statetest.Apply(r.t, r.State, 1, fact)[0]
}

func (r *retriedStep) count(row *wire.StepStopped) {
	row.Id = r.id[:]
	r.apply(&wire.Fact{Kind: &wire.Fact_StepStopped{StepStopped: row}})
}

func (r *retriedStep) pass(age time.Duration) {
	r.apply(&wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: &wire.TimePassed{Age: age.Microseconds()}}})
}

func (r *retriedStep) failure() *wire.Failure {
	return wire.FromFailure(&step.Failure{Name: step.StepFailed, ID: r.id, FailedRuns: 2, Log: content.RefOf([]byte("3"))})
}

func (r *retriedStep) tell() {
	told := &wire.FailuresTold{Build: "build", Failures: []*wire.Failure{r.failure()}}
	r.apply(&wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: told}})
}

func (r *retriedStep) finish(failure *wire.Failure) *wire.Build {
	finished := &wire.BuildFinished{Id: "build", Result: &wire.BuildResult{Failure: failure}}
	return r.apply(&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: finished}}).Build
}

func (r *retriedStep) expect(where string, attempts []*wire.FailedAttempt) {
	r.t.Helper()
	if got := wire.ToFailedAttempts(attempts); !reflect.DeepEqual(got, r.attempts) {
		r.t.Errorf("%s has the attempts %+v", where, got)
	}
}

func TestAnEntryNamesItsFailedAttempts(t *testing.T) {
	r, result := newRetriedStep(t), ledgertest.Result(1, "x")
	result.GetStepSucceeded().GetEntry().FailedRuns = 2
	r.apply(result)
	if err := r.Load(); err != nil {
		t.Fatal(err)
	}
	entries, err := r.Lookup([]step.ID{r.id})
	if err != nil {
		t.Fatal(err)
	}
	r.expect("the entry", wire.FromEntry(entries[0]).GetFailedAttempts())
}

func TestAFailureNamesItsFailedAttemptsHoweverLongItsBuildGoesOn(t *testing.T) {
	r := newRetriedStep(t)
	r.tell()
	r.count(&wire.StepStopped{})
	r.pass(time.Hour)
	r.expect("the failure", r.finish(r.failure()).GetResult().GetFailure().GetFailedAttempts())
}

func TestAStepThatTheFarmEndsKeepsItsFailedAttempts(t *testing.T) {
	r := newRetriedStep(t)
	r.count(&wire.StepStopped{})
	build := r.finish(wire.FromFailure(&step.Failure{Name: step.BuilderLost, ID: r.id}))
	r.expect("the failure", build.GetResult().GetFailure().GetFailedAttempts())
}

func TestAFailureThatMissesItsBuildsResultKeepsItsLogs(t *testing.T) {
	for _, toldFirst := range []bool{true, false} {
		r := newRetriedStep(t)
		if toldFirst {
			r.tell()
		}
		r.finish(&wire.Failure{Name: string(step.Cancelled)})
		if !toldFirst {
			r.tell()
		}
		build, err := r.Build("build")
		left := build.GetUnfinishedSteps()
		if err != nil || len(left) != 1 || wire.ToRef(left[0].GetLog()) != wire.ToRef(r.failure().GetLog()) {
			t.Fatalf("the build has left %v (%v)", left, err)
		}
		r.expect("the unfinished step", left[0].GetFailedAttempts())
	}
}

func TestAttemptsOutlastTheirCountsUntilABuildCanHaveBeenWoundUp(t *testing.T) {
	r := newRetriedStep(t)
	build := r.finish(&wire.Failure{Name: string(step.Cancelled)})
	r.count(&wire.StepStopped{})
	r.pass(time.Minute)
	r.expect("the row", r.AttemptsSoFar(build, r.id))
	if len(r.Stops()) > 0 || r.AttemptsSoFar(&wire.Build{}, r.id) != nil {
		t.Error("a new epoch or a new build would take the attempts for its own")
	}
	if owed, err := r.Unwound(build.GetAcceptedIndex()); owed == nil {
		t.Errorf("nobody is to wind the build up (%v)", err)
	}
	begun := &wire.BuildWoundUp{Id: "build", AcceptedIndex: build.GetAcceptedIndex(), Evaluations: 1}
	r.apply(&wire.Fact{Kind: &wire.Fact_BuildWoundUp{BuildWoundUp: begun}})
	if owed, err := r.Unwound(build.GetAcceptedIndex()); owed.GetEvaluations() != 1 {
		t.Errorf("the next leader would find %v (%v)", owed, err)
	}
	done := &wire.BuildWoundUp{Id: "build", AcceptedIndex: build.GetAcceptedIndex()}
	r.apply(&wire.Fact{Kind: &wire.Fact_BuildWoundUp{BuildWoundUp: done}})
	r.pass(time.Hour)
	if owed, err := r.Unwound(build.GetAcceptedIndex()); owed != nil || err != nil || r.HasAttemptsSoFar(build) {
		t.Errorf("a row is left (%v)", err)
	}
}
