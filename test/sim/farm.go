package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// These storms keep a farm full of like steps. A fleetStorm has too few for a share or a backup.

const (
	gibibyte      = 1 << 30
	builderMemory = 4 * gibibyte
	hungryMemory  = 3 * gibibyte // what a hungry step takes, unannounced
	flakyAttempts = 4
)

var priorities = []wire.Priority{wire.Batch, wire.Batch, wire.Normal, wire.Urgent}

// addSizes defines programs that ask for memory or for attempts, and one that takes memory without asking.
func (w *workload) addSizes() []*model.Program {
	w.flaky, w.hungry = w.defineWith(step.Handling{Retries: flakyAttempts - 1}, w.steady.Run), w.define(w.steady.Run)
	large := w.defineWith(step.Handling{Memory: builderMemory / 2}, w.steady.Run)
	return []*model.Program{w.steady, w.steady, w.flaky, w.hungry, large}
}

// fan returns a recipe of like steps, which no recipe of another name shares. Each has the given inputs too.
func fan(name string, program *model.Program, width int, inputs ...model.Input) *model.Value {
	r := &model.Recipe{Steps: map[string]*model.Step{}, Outputs: map[string]model.Reference{}}
	for i := range width {
		name := fmt.Sprint(name, "-", i)
		own := model.Input{Path: "in", Reference: model.Reference{Local: model.File(name)}}
		r.Steps[name] = &model.Step{Program: program, Inputs: append([]model.Input{own}, inputs...)}
		r.Outputs[name] = model.Reference{Step: name, Output: "a"}
	}
	return r.Seal(width)
}

func foundFarm(c *cluster, builders, slots int) *nemesis {
	c.found(shape{
		schedulers: 3, caches: 3, builders: builders, slots: slots, memory: builderMemory,
		logBytes: 1 << 30, memoBytes: ampleMemo, batchBlobs: 64,
	})
	for _, b := range c.builders {
		b.slowness = 1
	}
	c.wait(time.Second) // for the leader to hear from them all
	return &nemesis{cluster: c}
}

func (n *nemesis) planFan(key int, program *model.Program, width int, within time.Duration) {
	o := &order{
		user: fmt.Sprint("user-", n.Random.IntN(3)), key: fmt.Sprint(key), priority: kernel.Pick(n.Kernel, priorities),
	}
	o.recipe = fan(o.key, program, width)
	n.Schedule(n.Within(within), func() { n.users.build(o) })
	if n.checker.quiet != nil {
		n.checker.quiet.expect(o)
	}
}

// shareStorm has no fault, and more steps than slots. Every slot must go to whoever's turn it is.
func shareStorm(c *cluster) {
	n := foundFarm(c, 2+c.Random.IntN(3), kernel.Pick(c.Kernel, []int{2, 3, 8}))
	c.checker.quiet = &quietWatch{checker: c.checker, shares: true}
	c.workload.spread = time.Second << c.Random.IntN(3)
	length := 2 * c.workload.spread
	for i := range 4 + c.Random.IntN(6) {
		widest := kernel.Pick(c.Kernel, []int{3, c.shape.builders * c.shape.slots * 3 / 2})
		n.planFan(i, c.workload.steady, 1+c.Random.IntN(widest), length)
	}
	c.wait(length)
	c.awaitBuilds(5 * time.Minute)
	c.conclude()
}

// stopStorm has short builds come again and again, while batch steps that outlast them all hold every slot.
func stopStorm(c *cluster) {
	foundFarm(c, 2, 1+c.Random.IntN(3))
	c.checker.quiet = &quietWatch{checker: c.checker, shares: c.shape.slots > 1}
	build := func(priority wire.Priority, program *model.Program, width int) {
		o := &order{user: "user", key: fmt.Sprint(len(c.checker.buildIDs)), priority: priority}
		o.recipe = fan(o.key, program, width)
		c.checker.quiet.expect(o)
		c.users.build(o)
	}
	c.workload.long, c.workload.spread = c.workload.define(c.workload.steady.Run), time.Second
	build(wire.Batch, c.workload.long, 2*c.shape.slots)
	for range 4 + c.Random.IntN(4) {
		c.wait(time.Second + c.Within(time.Second))
		priority := kernel.Pick(c.Kernel, []wire.Priority{wire.Normal, wire.Urgent})
		build(priority, c.workload.steady, 1+c.Random.IntN(c.shape.slots))
	}
	c.awaitBuilds(5 * time.Minute)
	c.conclude()
}

// farmStorm has builders that straggle, are drained and get notice, under steps that need memory or fail at times.
// Half of the runs have a storm's faults too. In the others, each extra run of a step needs a reason.
func farmStorm(c *cluster) {
	n, programs := foundFarm(c, 3+c.Random.IntN(3), 1+c.Random.IntN(3)), c.workload.addSizes()
	c.workload.spread = 400 * time.Millisecond << c.Random.IntN(2)
	length := 8*time.Second + c.Within(8*time.Second)
	if c.Chance(2) {
		n.planFaults(length, nil)
	} else {
		c.checker.quiet = &quietWatch{checker: c.checker}
	}
	for i := range 4 + c.Random.IntN(4) {
		n.planFan(i, kernel.Pick(c.Kernel, programs), 2+c.Random.IntN(8), length)
	}
	n.later(c.Within(length/2), func() { kernel.Pick(c.Kernel, c.builders).slowness = 10 })
	for range c.Random.IntN(4) {
		n.later(c.Within(length), kernel.Pick(c.Kernel, []func(){n.giveNotice, n.drainBuilder}))
	}
	c.wait(length)
	n.over = true
	if c.checker.quiet == nil {
		n.connectMajority()
	}
	c.calm()
	c.awaitBuilds(5 * time.Minute)
	c.conclude()
}

// spotStorm takes builders away far more often than a step may lose one, but always with notice that is heard.
func spotStorm(c *cluster) {
	n := foundFarm(c, 1+c.Random.IntN(2), 2)
	c.workload.long = c.workload.steady
	n.planFan(0, c.workload.steady, 1+c.Random.IntN(3), time.Second)
	for range 8 + c.Random.IntN(30) {
		c.wait(time.Second)
		n.dismiss(kernel.Pick(c.Kernel, c.builders), 100*time.Millisecond, 50*time.Millisecond+c.Within(time.Second/4))
	}
	c.awaitBuilds(5 * time.Minute)
	c.conclude()
}

var errOutOfMemory = errors.New("the step took too much memory")

// mishap returns why a run of a program that is flaky or takes memory fails, or nil.
func (j *job) mishap() error {
	w, used := j.cluster.workload, int64(0)
	programOf := func(j *job) *model.Program { return w.programs[step.EncodedCommand(j.lease.GetCommand())] }
	for _, other := range j.builder.jobs {
		if w.hungry != nil && programOf(other) == w.hungry && other.running {
			used += hungryMemory
		}
	}
	switch program := programOf(j); {
	case w.flaky != nil && program == w.flaky && j.cluster.Chance(2):
		return step.Fail(step.StepFailed, "the program failed by chance")
	case used > builderMemory && program == w.hungry && j.lease.GetMemory() < hungryMemory:
		return outOfMemory()
	case j.appetite().memory > j.builder.self.stepMemory():
		for _, f := range j.cluster.checker.leases[wire.ToDigest(j.lease.GetId())] {
			f.starved = f.starved || f.lease == j.lease
		}
		return outOfMemory()
	}
	return nil
}
