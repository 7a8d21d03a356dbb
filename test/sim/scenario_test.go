package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

const succeeded step.FailureName = ""

var (
	usual = shape{
		schedulers: 3, caches: 3, builders: 2, slots: 2, logBytes: 1 << 30, memoBytes: ampleMemo, batchBlobs: 64,
	}
	source = model.Reference{Local: model.File("source")}
)

// play runs a script under the same checker as a storm.
func play(t *testing.T, seed uint64, s shape, script func(*cluster)) {
	t.Helper()
	if err := simulate(seed, transcript(), func(c *cluster) {
		c.found(s)
		script(c)
		c.conclude()
	}); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

// atEachPoint plays a script with a fuse of 1, 1+stride, ... messages, until the script ends before its fuse blows.
func atEachPoint(t *testing.T, s shape, stride int, script func(c *cluster, messages int) (blown bool)) {
	t.Helper()
	points := 0
	for blown := true; blown; points++ {
		play(t, 1, s, func(c *cluster) { blown = script(c, 1+points*stride) })
	}
	if t.Logf("%d points", points); points < 3 {
		t.Errorf("the fault struck at only %d points", points)
	}
}

func (c *cluster) order(recipe *model.Value, check bool) *order {
	return c.users.build(&order{user: "user", key: fmt.Sprint(len(c.checker.buildIDs)), recipe: recipe, check: check})
}

func (c *cluster) demand(condition bool, format string, args ...any) {
	if !condition {
		c.checker.failf(ruleScenario, format, args...)
	}
}

func (c *cluster) expect(o *order, want step.FailureName) {
	c.awaitBuilds(2 * time.Minute)
	got := o.result.GetFailure()
	c.demand(step.FailureName(got.GetName()) == want, "%s ended with %q (%s), not %q", o.id(), got.GetName(), got.GetMessage(), want)
}

func (c *cluster) expectNoStepRanTwice() {
	for id, starts := range c.checker.starts {
		c.demand(starts == 1, "%s was started %d times", id, starts)
	}
}

func (c *cluster) busyBuilder() *builder {
	for _, b := range c.builders {
		if len(b.life.jobs) > 0 {
			return b
		}
	}
	return nil
}

// generators returns the start of a chain of three, each of which waits for a step of its
// own recipe. The recipes for different names resolve to the same steps.
func (w *workload) generators(names ...string) (recipes []*model.Value) {
	level := func(name string, program *model.Program, output string, selections ...string) *model.Value {
		own := model.Reference{Local: model.File(fmt.Sprint("for ", program.Number))}
		return (&model.Recipe{
			Steps: map[string]*model.Step{
				name + " input": {Program: w.steady, Inputs: []model.Input{{Path: "in", Reference: own}}},
				name:            {Program: program, Inputs: []model.Input{{Path: "in", Reference: model.Reference{Step: name + " input", Output: "a"}}}},
			},
			Outputs: map[string]model.Reference{"next": {Step: name, Output: output, Selections: selections}},
		}).Seal(1)
	}
	emit := func(recipe *model.Value) *model.Program {
		return w.define(func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": recipe} })
	}
	first := emit(level("second", emit(level("third", emit(level("library", w.steady, "b")), "out")), "out"))
	for _, name := range names {
		recipes = append(recipes, level(name, first, "out", "^next", "^next", "^next"))
	}
	return recipes
}
