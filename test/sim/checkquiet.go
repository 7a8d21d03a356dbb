package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

// A quietWatch has the rules that hold only while no fault strikes. Its builds share no step. It goes by what the
// leader has sent and received, and takes the leader's word only for pacing.
type quietWatch struct {
	*checker
	shares bool // every step takes one slot, and every builder is sound
	fans   []*fanWatch
}

type fanWatch struct {
	*order
	steps []step.ID
	began time.Duration // when the leader was first seen to have it
	paced time.Duration // the tick in which it last was, for the rest of which it waits
}

// inLineWithin is ample for an accepted build's steps to reach the dispatcher.
const inLineWithin = 300 * time.Millisecond

func (q *quietWatch) expect(o *order) {
	steps := slices.Collect(maps.Keys(model.Interpret(o.recipe, image).Steps))
	q.fans = append(q.fans, &fanWatch{order: o, steps: steps, began: q.cluster.Now()})
}

func (q *quietWatch) fanOf(f *leaseFate) *fanWatch {
	return q.fans[slices.IndexFunc(q.fans, func(w *fanWatch) bool { return slices.Contains(w.steps, f.id()) })]
}

func (q *quietWatch) judge(life *cellLife, granted, aborted []*leaseFate) {
	for _, f := range granted {
		q.judgeRun(f)
	}
	for _, f := range aborted {
		q.judgeStop(f)
	}
	if q.shares {
		q.judgeShares(life, granted, aborted)
	}
}

// judgeRun demands that all earlier runs of a step came to nothing, and have left it an attempt.
func (q *quietWatch) judgeRun(f *leaseFate) {
	if q.count(f.id(), (*leaseFate).succeeded) > 0 {
		q.failf(ruleOnce, "%s runs again after a success", f)
	}
	// A backup is no attempt, and nor is a run whose failure crossed its stop.
	attempt := func(f *leaseFate) bool { return f.failed() && !f.backup && !f.aborted }
	if failures := q.count(f.id(), attempt); failures >= flakyAttempts {
		q.failf(ruleOnce, "%s runs again after %d failures", f, failures)
	}
	if q.count(f.id(), func(f *leaseFate) bool { return f.backup }) > 1 {
		q.failf(ruleOnce, "%s gets a second backup", f)
	}
}

// judgeStop demands that a run is stopped only when it is of no more use, or as a batch step may be.
func (q *quietWatch) judgeStop(f *leaseFate) {
	w := q.fanOf(f)
	spent := func(id step.ID) bool { return q.count(id, (*leaseFate).failed) >= flakyAttempts }
	if q.count(f.id(), (*leaseFate).succeeded) > 0 || slices.ContainsFunc(w.steps, spent) {
		return
	}
	stops := q.count(f.id(), func(f *leaseFate) bool { return f.aborted })
	if w.priority != wire.Batch || stops > mostStops {
		q.failf(ruleShares, "%s, of priority %v, has had stop number %d", f, w.priority, stops)
	}
	if stops == mostStops {
		q.tally[tallySecondStops]++
	}
}

const tallySecondStops = "steps stopped a second time"

// A party is one user's builds of one priority.
type party struct {
	priority wire.Priority
	user     string
}

// A census says who holds the slots after a turn of the cell's loop, and who surely waits for one.
type census struct {
	held      map[wire.Priority]int
	heldBy    map[party]int
	stoppable int // batch steps that have a stop left
	waiting   []party
}

func (q *quietWatch) takeCensus(life *cellLife) census {
	c := census{held: map[wire.Priority]int{}, heldBy: map[party]int{}}
	for _, w := range q.fans {
		if q.builds[w.id()] == nil {
			w.began = q.cluster.Now()
			continue
		}
		owner, inLine := party{w.priority, w.user}, false
		for _, id := range w.steps {
			running := q.count(id, (*leaseFate).holdsSlots)
			c.held[w.priority] += running
			c.heldBy[owner] += running
			if w.priority == wire.Batch && q.count(id, func(f *leaseFate) bool { return f.aborted }) < mostStops {
				c.stoppable += running
			}
			inLine = inLine || q.count(id, func(f *leaseFate) bool { return !f.aborted || f.succeeded() }) == 0
		}
		paced := func(wait *wire.Wait) bool { return wait.GetReason() == wire.WaitPaced }
		if slices.ContainsFunc(life.inspect(w.id(), message.Obstacles).Obstacles, paced) {
			w.paced = life.age
		}
		if inLine && q.cluster.Now()-w.began > inLineWithin && w.paced < life.age {
			c.waiting = append(c.waiting, owner)
		}
	}
	return c
}

func (q *quietWatch) judgeShares(life *cellLife, granted, aborted []*leaseFate) {
	c, slots := q.takeCensus(life), q.cluster.shape.builders*q.cluster.shape.slots
	tenth, batch := max(slots/10, 1), c.held[wire.Batch]
	if len(aborted) > 0 && q.count(aborted[0].id(), (*leaseFate).succeeded) == 0 && batch < tenth {
		q.failf(ruleShares, "%s is stopped, which leaves batch steps %d of %d slots", aborted[0], batch, slots)
	}
	for _, waiter := range c.waiting {
		if waiter.priority != wire.Batch && batch > tenth && c.stoppable > 0 {
			q.failf(ruleShares, "%v waits while batch steps hold %d of %d slots", waiter, batch, slots)
		}
		for _, f := range granted {
			q.tally[tallyContested]++
			served := party{q.fanOf(f).priority, q.fanOf(f).user}
			passedOver := c.held[served.priority] > tenth &&
				(waiter.priority > served.priority || c.held[waiter.priority] < tenth)
			if served.priority == waiter.priority {
				passedOver = c.heldBy[served]-1 > c.heldBy[waiter] && len(aborted) == 0
			}
			if passedOver {
				q.failf(ruleShares, "%v gets one of %d slots before %v; they hold %v", served, slots, waiter, c.heldBy)
			}
		}
	}
}

const tallyContested = "slots given while somebody waited"
