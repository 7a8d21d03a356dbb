package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

const (
	// settleWithin is how long a step may lack its slot, or outlast its builds, once the faults have ended.
	settleWithin = 30 * time.Second
	lookInterval = time.Second

	tallyOverflows = "looks at a build that lacked room for its wants"
	tallyStarved   = "builds that failed for memory"
)

// A progressWatch looks at the builders' processes once the faults have ended, and takes the leader's word for nothing.
// Its builds share no step.
type progressWatch struct {
	*checker
	fans         []*fanProgress
	afterFailure func(*builder) // is called when a leader acknowledges one
}

type fanProgress struct {
	*order
	appetite
	steps []step.ID

	blocked         bool          // endless steps hold all slots that it could use, and none may be stopped
	stalled, strays time.Duration // for how long it has had no process though it should, or some though it has ended
}

func (p *progressWatch) expect(o *order, takes appetite) {
	steps := slices.Collect(maps.Keys(model.Interpret(o.recipe, image).Steps))
	p.fans = append(p.fans, &fanProgress{order: o, appetite: takes, steps: steps})
}

// isDue reports whether the build has yet to end, and can. A full leader may refuse one for any time.
func (f *fanProgress) isDue() bool { return f.accepted && !f.endless && !f.blocked && f.result == nil }

// until runs the cluster until done, and until no step of an ended build is left.
func (p *progressWatch) until(done func() bool) {
	strays := func(f *fanProgress) bool { return f.strays > 0 }
	for deadline := p.cluster.Now() + 5*time.Minute; ; p.cluster.wait(lookInterval) {
		if p.look(); done() && !slices.ContainsFunc(p.fans, strays) {
			return
		} else if p.cluster.Now() > deadline {
			p.failf(ruleEnds, "a build does not end")
		}
	}
}

func (p *progressWatch) look() {
	running, batch := map[*fanProgress]int{}, 0
	held, stoppable := map[*builder]int{}, map[*builder]int{} // by endless steps
	for _, b := range p.cluster.builders {
		for _, j := range b.life.jobs {
			id := wire.ToDigest(j.lease.GetId())
			f := p.fans[slices.IndexFunc(p.fans, func(f *fanProgress) bool { return slices.Contains(f.steps, id) })]
			if !j.running || !b.up() {
				continue
			}
			if running[f]++; f.endless {
				batch, held[b] = batch+1, held[b]+1
				if p.stops[id] < mostStops {
					stoppable[b]++
				}
			}
		}
	}
	shape := p.cluster.shape
	tenth := max(shape.builders*shape.slots/10, 1)
	for _, f := range p.fans {
		f.blocked = !slices.ContainsFunc(p.cluster.builders, func(b *builder) bool {
			// Its history may have taught the leader to ask for more than it takes.
			return (f.memory == 0 || b.stepMemory() == largestMemory) &&
				(held[b] < shape.slots || stoppable[b] > 0 && batch > tenth)
		})
		p.judgeFan(f, running[f])
	}
}

func (p *progressWatch) judgeFan(f *fanProgress, running int) {
	record := p.builds[f.id()]
	ended := record.GetResult() != nil
	if f.strays += lookInterval; !ended || running == 0 {
		f.strays = 0
	} else if f.strays > settleWithin {
		p.failf(ruleNeeded, "%d steps of %s still run, though it has ended", running, f.id())
	}
	if f.stalled += lookInterval; record == nil || ended || running > 0 || f.endless || f.blocked {
		f.stalled = 0
	} else if f.stalled > settleWithin {
		p.failf(ruleEnds, "%s, of priority %v, neither ends nor gets a slot that is free or a batch step's",
			f.id(), f.priority)
	}
	if leader := p.cluster.leader(); leader != nil {
		b := leader.life.term.leader.Active(f.id())
		if b != nil && !b.Status.Rested && b.Status.Activity == shard.Resting {
			p.tally[tallyOverflows]++
		}
	}
}

// usedUpTheLargest reports whether a step has run out of all the memory that any builder has for it.
func (k *checker) usedUpTheLargest(id step.ID) bool {
	runs := k.count(id, func(f *leaseFate) bool { return f.starved && f.lease.GetMemory() == largestMemory })
	k.tally[tallyStarved] += min(runs, 1)
	return runs > 0
}

// checkAttempts takes a step of one build. It counts the failures that a leader had no reason to doubt, and has
// acknowledged.
func (k *checker) checkAttempts(f *leaseFate) {
	failures := k.count(f.id(), func(f *leaseFate) bool {
		return f.failed() && f.acknowledged && !f.aborted && !f.stopping
	})
	if failures > step.EncodedCommand(f.lease.GetCommand()).Handling().Retries {
		k.failf(ruleOnce, "%s runs again after %d failures", f, failures)
	}
}
