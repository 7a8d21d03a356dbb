//go:build linux && !portable

package cli

// This file gathers what the builds of "quarry test" have found, and reports it.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/project"
	"github.com/quarrylabs/quarry/internal/project/junit"
	"github.com/quarrylabs/quarry/internal/project/testplan"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
)

// buildRound returns no outcome after an error, or if it detaches.
func (t *testCommand) buildRound(
	ctx context.Context, farm *client.Client, sealed *client.Sealed, runsTests bool,
) (*testplan.Outcome, error) {
	id, result, err := t.build(ctx, farm, sealed)
	if result == nil {
		return nil, err
	} else if t.cancelled != nil {
		return nil, t.conclude(ctx, farm, id, result)
	}
	built, outcome := testBuild{id: id, result: result}, &testplan.Outcome{Steps: map[string]testplan.Step{}}
	if result.Failure != nil {
		built.failures = append([]*step.Failure{result.Failure}, result.LaterFailures...)
	}
	if t.builds = append(t.builds, built); result.Failure == nil && !runsTests {
		var answer strings.Builder
		err := farm.Store().Copy(ctx, result.Outputs[0].Ref, &answer)
		if outcome.Answer = []byte(answer.String()); err != nil {
			return nil, orInterrupted(ctx, err)
		}
		return outcome, nil
	}
	t.draw("reading the results")
	steps, err := farm.Steps(ctx, id)
	var reports map[step.ID]map[string][]byte
	if err == nil {
		reports, err = farm.ReadReports(ctx, steps)
	}
	if err == nil && runsTests {
		err = t.saveReports(ctx, farm, id)
	}
	if err != nil {
		return nil, orInterrupted(ctx, err)
	}
	for _, s := range steps {
		for _, name := range append(s.Also, s.Name) {
			outcome.Steps[name] = testplan.Step{
				Failed: s.How == "failed", FailedRuns: s.FailedRuns,
				JUnit: reports[s.ID][testplan.JUnitReport], Looks: reports[s.ID][testplan.LooksReport],
			}
		}
	}
	return outcome, nil
}

// drop forgets the failures of some steps.
func (b *testBuild) drop(steps []string) {
	b.failures = slices.DeleteFunc(b.failures, func(failure *step.Failure) bool {
		return slices.Contains(steps, failure.Step)
	})
}

var runSuffix = lazy.Regexp(` \(run \d+\)$`)

// resultsOf takes a build whose generator has made the steps of the tests.
func resultsOf(outcome *testplan.Outcome) (results []junit.Run, names []string) {
	for _, name := range slices.Sorted(maps.Keys(outcome.Steps)) {
		if run, isTest := strings.CutPrefix(name, project.TestPrefix); isTest {
			test := runSuffix().ReplaceAllString(run, "")
			results, names = append(results, testplan.ResultOf(test, run, outcome.Steps[name])), append(names, test)
		}
	}
	return results, names
}

// report ends the command. anyFailure says that a failed step fails it even if no test is known to need that.
func (t *testCommand) report(
	ctx context.Context, farm *client.Client, results []junit.Run, names []string, anyFailure bool,
) error {
	isBad := slices.ContainsFunc(results, func(r junit.Run) bool { return r.Verdict != junit.Passed })
	for _, built := range t.builds {
		for _, failure := range built.failures {
			why := t.project.Localise(safe.Plain(failure.Message))
			if name, isTest := strings.CutPrefix(failure.Step, project.TestPrefix); isTest {
				if at := slices.IndexFunc(results, func(r junit.Run) bool { return r.Name == name }); at >= 0 {
					results[at].Why = why
				}
			} else if failure.Step == project.InOrderStep {
				results = append(results, junit.Run{Name: failure.Step, Verdict: junit.Failed, Why: why})
			} else if anyFailure {
				results = append(results, junit.Run{Name: "step " + failure.Step, Verdict: junit.NotBuilt, Why: why})
			}
			isBad = isBad || anyFailure
		}
	}
	results = junit.Blame(results)
	file := junit.Join(results, names)
	written, last := t.writeJUnit(ctx, &t.disk, file), t.builds[len(t.builds)-1]
	t.reportsDir = "" // each round has written its own
	if !isBad && len(file.Suites) > 0 {
		for _, failure := range t.describeFailures(nil) {
			t.notef("The tests do not need a step that has failed: %s", failure)
		}
		t.notef("%s", summarise(results, file))
		return errors.Join(t.conclude(ctx, farm, last.id, last.result), written)
	}
	shown := testBuild{id: last.id, failures: []*step.Failure{step.Fail(step.NoSuchOutput, "no test matches")}}
	if isBad {
		shown.failures[0] = step.Fail(step.StepFailed, "a test has no verdict")
	}
	for _, built := range t.builds {
		if len(built.failures) > 0 {
			shown = built
		}
	}
	err := t.conclude(ctx, farm, shown.id, &client.Result{Failure: shown.failures[0], LaterFailures: shown.failures[1:]})
	if shown.result == nil && !isBad {
		err = errors.New("no test matches; the project has " + count(int64(len(names)), "test"))
	}
	texts := append([]string{err.Error()}, t.describeFailures(shown.result)...)
	if len(names) > 0 && len(results) > 0 {
		texts = append(texts, summarise(results, file))
	}
	if written != nil { // the exit code stays that of the tests
		texts = append(texts, written.Error())
	}
	return errors.New(strings.Join(texts, "\n\n"))
}

// describeFailures leaves out those of one build.
func (t *testCommand) describeFailures(but *client.Result) (texts []string) {
	for _, built := range t.builds {
		for _, failure := range built.failures {
			if built.result != but {
				texts = append(texts, t.describe(built.id, failure))
			}
		}
	}
	return texts
}

// summarise has a line for each test that has not simply passed, and then the counts.
func summarise(results []junit.Run, file *junit.File) string {
	var text strings.Builder
	for _, r := range results {
		switch why, _, _ := strings.Cut(r.Why, "\n"); {
		case r.Verdict == junit.Failed:
			fmt.Fprintf(&text, "failed:     %s\n", safe.Name(r.Name))
		case r.Verdict == junit.NotBuilt:
			fmt.Fprintf(&text, "not built:  %s: %s\n", safe.Name(r.Name), why)
		case r.FailedRuns > 0:
			fmt.Fprintf(&text, "flaky:      %s passed at attempt %d\n", safe.Name(r.Name), r.FailedRuns+1)
		}
	}
	counts := file.Count()
	fmt.Fprintf(&text, "%s passed", count(int64(counts[junit.Passed]), "test"))
	for verdict, word := range []string{junit.Failed: "failed", junit.NotBuilt: "could not be built",
		junit.Skipped: "skipped"} {
		if n := counts[junit.Verdict(verdict)]; n > 0 && word != "" {
			fmt.Fprintf(&text, ", %d %s", n, word)
		}
	}
	return text.String() + "."
}
