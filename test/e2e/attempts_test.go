package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAttempts(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, small()...).Workspace(t)
	project := func(attempts int) string {
		r := recipe{Steps: harness.Steps{}, Outputs: names{}}
		for i := range 41 {
			script := fmt.Sprint(`test $(od -An -N1 -tu1 /dev/urandom) -lt 128 && : >out # `, i)
			if i == 0 {
				script = "false"
			}
			step := shell(script, nil)
			step.Attempts = attempts
			r.Steps[fmt.Sprint(i)], r.Outputs[fmt.Sprint(i)] = step, fmt.Sprint(i, "^out")
		}
		return w.WriteRecipe("build.json", r)
	}
	runs, flaky := 0, map[string]int{}
	for _, line := range w.Steps(w.BuildFails("step_failed", project(3), "--keep-going").ID) {
		if runs += max(line.Attempts, 1); line.Attempts == 1 || line.Attempts > 3 || line.How == "failed" && line.Attempts != 3 {
			t.Errorf("got %+v", line)
		}
		if line.How == "ran" && line.Attempts > 1 {
			flaky[line.Name] = line.Attempts
		}
	}
	harness.Await(t, "the builders to count as many runs", func() bool { return w.Status().Executions == runs })
	if len(flaky) == 0 {
		t.Fatal("no step passed at a later attempt")
	}
	// The field is no part of an identity, and a hit tells of the run that made its entry.
	for _, line := range w.Steps(w.BuildFails("step_failed", project(1), "--keep-going").ID) {
		if want := flaky[line.Name]; line.Attempts != want || want > 0 && line.How != "cached" {
			t.Errorf("got %+v, want %d attempts", line, want)
		}
	}
}
