package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cell/message"
)

// A step may fail because of its builder, in a way that no sandbox hides. A builder that fails steps quickly always
// has a free slot, so it would get all their attempts. So the next attempt waits for a builder on which the step has
// failed less often, if there is one. If it passes there, that counts against the builders on which it failed.
//
// But batch steps must not hold up a higher priority. They cannot be stopped if they have been stopped twice, or are
// within their part of the slots. So a builder on which only they are in the way is waited for only so long.

// batchPatience is that time. Batch steps that can be stopped have long given way by then, and most others have ended.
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

// hasBuilderBelow reports whether some builder that is worth waiting for has seen t fail fewer times than that.
// One that has lost an attempt of t is not, or t could go back and forth between it and the line for ever.
func (t *task) hasBuilderBelow(failures int) bool {
	serves := func(b *builder) bool {
		return b.Size().Holds(t.size()) && !b.Sidelined() && t.failuresOn(b) < failures && t.lossesOn(b) == 0 &&
			(t.retryWaited < batchPatience || !t.isKeptOffByBatch(b))
	}
	for p := range t.hosts {
		if slices.ContainsFunc(p.Members, serves) {
			return true
		}
	}
	return false
}

// isKeptOffByBatch reports whether t would lack room on b even once all but its batch steps had ended.
func (t *task) isKeptOffByBatch(b *builder) bool {
	room := b.Room()
	for a := range occupants(b) {
		if a.task == nil || a.task.aboveBatch > 0 {
			room = room.Plus(a.size())
		}
	}
	return t.aboveBatch > 0 && !t.fitsIn(b, room)
}

// listRetry takes a step that begins to wait.
func (bd *board) listRetry(t *task) {
	if t.failedOn != nil && !t.listedRetry {
		t.listedRetry, bd.retries = true, append(bd.retries, t)
	}
}

// reviewRetries comes once a second. If a step has given up on this cell's builders, it tries those of the others
// before it returns to one on which it has failed.
func (bd *board) reviewRetries() {
	bd.retries = slices.DeleteFunc(bd.retries, func(t *task) bool {
		t.listedRetry = t.state.waiting()
		return !t.listedRetry
	})
	if bd.leaderless || !bd.knowsTheFarm() { // nothing is stopped meanwhile
		return
	}
	for _, t := range slices.Clone(bd.retries) {
		if t.aboveBatch == 0 {
			continue
		}
		t.retryWaited += time.Second
		switch {
		case t.retryWaited < batchPatience || t.state != queued && t.state != reserved || t.hasUntried():
		case t.lent && t.loan.forRetry:
			bd.decline(t.loan)
		case !t.lent && t.retryWaited == batchPatience && bd.hasUntriedElsewhere(t):
			bd.ask(t, message.ForRetry)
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
