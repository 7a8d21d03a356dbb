package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This storm has builds whose wants do not all fit on the leader, on builders of unlike memory.

const (
	largestMemory = 8 * gibibyte // of the first builder
	endlessRun    = 50 * time.Minute
)

// A bound is a builder's memory_bytes and step_memory_bytes. The latter may be 0.
type bound struct{ total, step int64 }

// An appetite is what a program takes, whatever its recipe says.
type appetite struct {
	memory  int64
	endless bool
}

func (w *workload) defineTaking(handling step.Handling, takes appetite) *model.Program {
	program := w.defineWith(handling, w.steady.Run)
	w.appetites[program] = takes
	return program
}

// ballast makes a want weigh 2 KiB, so that a few fill the leader's room, and no build is refused for their number.
func ballast() model.Input {
	path := strings.Repeat(strings.Repeat("x", 250)+"/", 8) + "ballast"
	return model.Input{Path: path, Reference: model.Reference{Local: model.File("ballast")}}
}

// overflowStorm keeps the leader's room full with batch builds that end only by being cancelled or superseded.
// Beside them, and through failovers, all others must get their slots and end as their recipes say.
func overflowStorm(c *cluster) {
	s := shape{
		schedulers: 3, caches: 3, builders: 2 + c.Random.IntN(3), slots: kernel.Pick(c.Kernel, []int{2, 3, 6}),
		logBytes: 1 << 30, memoBytes: ampleMemo, batchBlobs: 64, stepsBytes: 128 << 10 << c.Random.IntN(2),
		bounds: []bound{{total: largestMemory}},
	}
	for len(s.bounds) < s.builders {
		s.bounds = append(s.bounds, kernel.Pick(c.Kernel, []bound{
			{gibibyte, 0}, {builderMemory, 0}, {2 * largestMemory, gibibyte},
		}))
	}
	c.found(s)
	c.workload.spread = time.Second
	n, length := &nemesis{cluster: c}, 10*time.Second+c.Within(20*time.Second)
	watch := &progressWatch{checker: c.checker, afterFailure: func(b *builder) {
		if c.Chance(3) {
			n.later(c.Within(3*time.Millisecond), func() {
				n.restartSchedulers()
				b.kill() // whose next lease would carry the count
				b.start()
			})
		}
	}}
	c.checker.progress = watch
	endless := n.planOverflow(length)
	for range 1 + c.Random.IntN(4) {
		n.later(c.Within(length), kernel.Pick(c.Kernel, []func(){
			n.failOver, n.failOver, n.restartSchedulers, n.restartLargest, n.giveNotice, n.pause,
		}))
	}
	c.wait(length)
	n.over = true
	c.restore()
	accepted := func(o *order) bool { return o.accepted }
	for len(endless) > 0 {
		watch.until(func() bool {
			return !slices.ContainsFunc(watch.fans, (*fanProgress).isDue) && slices.ContainsFunc(endless, accepted)
		})
		at := slices.IndexFunc(endless, accepted)
		o := endless[at]
		endless = slices.Delete(endless, at, at+1)
		c.users.cancel(o)
		if c.Chance(3) {
			c.wait(c.Within(20 * time.Millisecond))
			n.failOver()
			c.restore()
		}
		watch.until(func() bool { return o.result != nil })
	}
	watch.until(func() bool { return c.users.waiting == 0 })
	c.conclude()
}

// planOverflow returns the orders that never end by themselves.
func (n *nemesis) planOverflow(length time.Duration) (endless []*order) {
	w := n.workload
	w.flaky = w.defineWith(step.Handling{Retries: n.Random.IntN(3)}, w.steady.Run)
	programs := []*model.Program{
		w.steady, w.steady, w.flaky,
		w.defineTaking(step.Handling{}, appetite{memory: hungryMemory}),
		w.defineTaking(step.Handling{}, appetite{memory: largestMemory - gibibyte}),
		w.defineTaking(step.Handling{Memory: 2 * hungryMemory}, appetite{memory: 2 * hungryMemory}),
		w.defineTaking(step.Handling{}, appetite{memory: largestMemory + gibibyte}),
	}
	plan := func(o *order, program *model.Program, width int, at time.Duration) {
		o.user, o.key = fmt.Sprint("user-", n.Random.IntN(2)), fmt.Sprint(len(n.checker.progress.fans))
		o.recipe, o.keepGoing = fan(o.key, program, width, ballast()), n.Chance(2)
		n.checker.progress.expect(o, w.appetites[program])
		n.Schedule(at, func() { n.users.build(o) })
		if n.Chance(4) {
			n.later(at+n.Within(length), func() {
				if o.accepted {
					n.users.cancel(o)
				}
			})
		}
	}
	idle := w.defineTaking(step.Handling{}, appetite{endless: true})
	for range 2 + n.Random.IntN(3) {
		o := &order{priority: wire.Batch, group: kernel.Pick(n.Kernel, []string{"", "", "nightly"})}
		plan(o, idle, 20+n.Random.IntN(20), n.Within(length/2))
		endless = append(endless, o)
	}
	for range 3 + n.Random.IntN(5) {
		o := &order{priority: kernel.Pick(n.Kernel, []wire.Priority{wire.Normal, wire.Urgent})}
		if n.Chance(6) {
			plan(o, w.steady, 20+n.Random.IntN(10), n.Within(length))
		} else {
			plan(o, kernel.Pick(n.Kernel, programs), 1+n.Random.IntN(3), n.Within(length))
		}
	}
	return endless
}

func (n *nemesis) failOver() {
	if leader := n.leader(); leader != nil {
		leader.kill()
		n.soon(leader.start)
	}
}

func (n *nemesis) restartSchedulers() {
	for _, s := range n.schedulers {
		s.kill()
		n.soon(s.start)
	}
}

func (n *nemesis) restartLargest() {
	n.builders[0].kill()
	n.later(n.Within(20*time.Second), n.builders[0].start)
}

func (j *job) appetite() appetite {
	w := j.cluster.workload
	return w.appetites[w.programs[step.EncodedCommand(j.lease.GetCommand())]]
}

// stepMemory returns the most that one step may have, or 0 for plenty.
func (b bound) stepMemory() int64 {
	if b.step > 0 {
		return b.step
	}
	return b.total
}

func outOfMemory() error {
	return errors.Join(errOutOfMemory, step.Fail(step.LimitExceeded, "%v", errOutOfMemory))
}
