package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A step may fail because of its builder, in a way that no sandbox hides. A builder that fails steps quickly always
// has a free slot, so it would get all their attempts. So the next attempt waits for a builder on which the step has
// failed less often, if there is one. If it passes there, that counts against the builders on which it failed.
//
// But batch steps must not hold up a higher priority. They cannot be stopped if they have been stopped twice, or are
// within their part of the slots. So a builder on which such steps leave no room is waited for only so long.

// batchPatience is that time. Most batch steps end within it.
const batchPatience = 10 * time.Second

func (t *task) failuresOn(b *builder) (failures int) {
	for _, name := range t.failedOn {
		failures += count(name == b.Name)
	}
	return failures
}

// avoids reports whether another builder could run t, and has seen it fail less often than b has.
func (t *task) avoids(b *builder) bool {
	failures := t.failuresOn(b)
	return failures > 0 && t.hasBuilderBelow(failures)
}

// mayServe reports whether b could be worth waiting for.
// One that has lost an attempt of t is not, or t could go back and forth between it and the line for ever.
func (t *task) mayServe(b *builder) bool {
	return b.Size().Holds(t.size()) && !b.Sidelined() && t.lossesOn(b) == 0
}

// hasBuilderBelow reports whether some builder that is worth waiting for has seen t fail fewer times than that.
func (t *task) hasBuilderBelow(failures int) bool {
	serves := func(b *builder) bool {
		return t.mayServe(b) && t.failuresOn(b) < failures && t.keptOff[b] < batchPatience
	}
	for p := range t.hosts {
		if slices.ContainsFunc(p.Members, serves) {
			return true
		}
	}
	return false
}

// isKeptOffByBatch reports whether t would lack room on b even once the other steps there had ended, and the batch
// steps that may be stopped had been.
func (pr *preemptor) isKeptOffByBatch(t *task, b *builder) bool {
	room, policy := b.Room(), batchPolicy{pr, b.Pool.Work.queue.Surplus(wire.Batch)}
	var victims []*attempt
	for _, a := range slices.Backward(slices.SortedFunc(occupants(b), compareAttempts)) {
		if a.task == nil || a.task.aboveBatch > 0 {
			room = room.Plus(a.size())
		} else if policy.allows(a, victims) {
			room, victims = room.Plus(a.size()), append(victims, a)
		}
	}
	return !t.fitsIn(b, room)
}

// noteKeptOff adds a second to t.keptOff. It need not look beyond a builder that is as good as any, and will have room.
func (pr *preemptor) noteKeptOff(t *task) {
	before := t.keptOff
	t.keptOff = map[*builder]time.Duration{}
	for p := range t.hosts {
		for _, b := range p.Members {
			switch {
			case !t.mayServe(b):
			case pr.isKeptOffByBatch(t, b):
				t.keptOff[b] = before[b] + time.Second
			case t.failuresOn(b) == 0:
				return
			}
		}
	}
}

// listRetry takes a step that begins to wait.
func (bd *board) listRetry(t *task) {
	if t.failedOn != nil && !t.listedRetry {
		t.listedRetry, bd.retries = true, append(bd.retries, t)
	}
}

// reviewRetries comes once a second. If a step has given up on this cell's builders, it tries those of the others
// before it returns to one on which it has failed.
func (pr *preemptor) reviewRetries() {
	pr.retries = slices.DeleteFunc(pr.retries, func(t *task) bool {
		t.listedRetry = t.state.waiting()
		return !t.listedRetry
	})
	for _, t := range slices.Clone(pr.retries) {
		if t.aboveBatch == 0 {
			continue
		}
		switch pr.noteKeptOff(t); {
		case len(t.keptOff) == 0 || t.state != queued && t.state != reserved || t.hasUntried():
		case t.lent && t.loan.forRetry:
			pr.decline(t.loan)
		case !t.lent && !t.askedForRetry && pr.hasUntriedElsewhere(t):
			t.askedForRetry = true
			pr.ask(t, message.ForRetry)
		}
	}
}

// judgeFailures takes a run of t that has passed on b.
func (ep *epoch) judgeFailures(t *task, b *builder) {
	others := slices.Compact(slices.Sorted(slices.Values(t.failedOn)))
	others = slices.DeleteFunc(others, func(name string) bool { return name == b.Name })
	for _, name := range others {
		if other := ep.Fleet.Named(name); other != nil {
			ep.Fleet.Refute(other)
		} else if g := ep.guests[name]; g != nil {
			lender := g.Work.lender.message()
			lender.Refuted = append(lender.Refuted, name)
		}
	}
	// Only steps with several attempts can ever be refuted, so only those speak for a builder.
	if b.Refuted() && t.spec != nil && t.spec.Command.Handling().Retries > 0 {
		b.NotePassed(len(others) > 0)
	}
	t.failedOn = nil // its report may be sent again
}
