package evaluator_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// expectKeptWhileWaiting answers one of two steps, lets the build come to rest, and demands that it has retained some
// values by then. Nothing tells an evaluation of its build's cancellation.
func expectKeptWhileWaiting(t *testing.T, amend func(*step.Answer), values ...*model.Value) {
	t.Helper()
	f := newFarm(t, 1, hasher)
	for _, value := range values {
		f.put(value)
	}
	source := model.Reference{Local: model.File("slow")}
	both := []model.Input{{Path: "a", Reference: from("test")}, {Path: "b", Reference: from("slow")}}
	b := f.submit(seal(map[string]*model.Step{
		"test": {Program: hasher},
		"slow": {Program: hasher, Inputs: []model.Input{{Path: "in", Reference: source}}},
		"last": {Program: hasher, Inputs: both},
	}, from("last")), inPeriod(7), keepGoing)
	for len(f.running) < 2 {
		b.resume()
	}
	answer := f.execute(f.running[slices.IndexFunc(f.running, func(r *run) bool { return r.Name == "test" })].Want)
	amend(answer)
	b.hear(answer)
	for f.running = nil; f.move(); {
	}
	for _, value := range values {
		if !slices.Contains(f.retained, value.Ref) {
			t.Errorf("it waits, and has not retained %q", value.Data)
		}
	}
}

func TestABuildRetainsTheReportsOfABriefBuildsRunBeforeItWaits(t *testing.T) {
	report := model.File("report")
	reports := model.Directory(map[string]*model.Value{"junit.xml": report})
	expectKeptWhileWaiting(t, func(answer *step.Answer) {
		answer.Entry.Reports, answer.Entry.Backdate = reports.Ref, content.Period(1)
	}, reports, report)
}

func TestABuildRetainsWhatItsFailuresLeftBeforeItWaits(t *testing.T) {
	log, report := model.File("log"), model.File("report")
	reports := model.Directory(map[string]*model.Value{"core": report})
	expectKeptWhileWaiting(t, func(answer *step.Answer) {
		answer.Entry = nil
		answer.Failure = &step.Failure{Name: step.StepFailed, ID: answer.ID, Log: log.Ref, Reports: reports.Ref}
	}, log, reports, report)
}

func TestABuildRetainsTheLogsOfFailedAttemptsThoughTheirEntryIsNew(t *testing.T) {
	log := model.File("the first attempt's")
	expectKeptWhileWaiting(t, func(answer *step.Answer) {
		answer.Entry.FailedAttempts = []step.FailedAttempt{{Number: 1, Log: log.Ref}}
	}, log)
}
