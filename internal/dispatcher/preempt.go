package dispatcher

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A step that finds no slot takes those of batch steps; fairshare.go stops others in the same way. Invariants:
//   - Only batch builds need a step that is preempted, and they keep their floor of the pool.
//   - Steps are preempted only if that makes room at once, and their slots go to the step that did it.
//   - Every attempt that could be preempted is in its pool's list, which also holds some that no longer can.
const (
	// MaxPreemptions is how often one step may be stopped to make room.
	MaxPreemptions = 2
	// maxVictimsTried bounds the search for a builder on which a wide step would find room.
	maxVictimsTried = 64
)

// A preemptor stops batch steps to make room.
type preemptor struct{ *estimator }

// topBuild returns the build with the highest priority of those that need t, or nil.
func (t *task) topBuild() (best *build) {
	for b := range t.builds {
		if !b.dropped && (best == nil || b.outranks(best)) {
			best = b
		}
	}
	return best
}

// outranks puts the older of two builds of one priority first, so that the order of waiters decides nothing.
func (b *build) outranks(other *build) bool {
	return b.priority > other.priority || b.priority == other.priority && b.serial < other.serial
}

// charge moves the attempt's slots to a share.
func (a *attempt) charge(s *share) {
	if a.isBorrowed() {
		a.share = s
		return
	}
	if a.share != nil {
		a.share.Hold(-a.slots)
	}
	a.share = s
	s.Hold(a.slots)
	a.listIfBatch()
}

func (a *attempt) listIfBatch() {
	if a.listed || a.isBorrowed() || a.share.Priority() != wire.Batch {
		return
	}
	p := a.share.Build.pool
	if len(p.Work.batch) > 2*p.Slots {
		p.Work.batch = slices.DeleteFunc(p.Work.batch, func(a *attempt) bool { return a.slots == 0 })
	}
	a.listed, p.Work.batch = true, append(p.Work.batch, a)
}

// passOn is for a task that a build needs no longer. Those that still do pay for its slots.
func (t *task) passOn(from *build) {
	for _, a := range t.attempts {
		if a.share != nil && a.share.Build.build != from {
			a.listIfBatch()
		} else if successor := t.topBuild(); successor != nil {
			a.charge(successor.shareIn(t.pool))
		}
	}
}

// hasStopLeft reports whether a holds slots, and its step could be stopped once more.
func (pr *preemptor) hasStopLeft(a *attempt) bool {
	return a.task != nil && a.slots > 0 && pr.stopsOf(a.task) < MaxPreemptions
}

func (pr *preemptor) mayStop(a *attempt) bool { return pr.hasStopLeft(a) && a.task.aboveBatch == 0 }

// A stopPolicy says which attempts may be stopped to make room.
type stopPolicy interface {
	// rank orders a builder's attempts: the highest is stopped first, and among equals the youngest.
	rank(a *attempt) int
	// allows reports whether a may be stopped as well as those that have been chosen.
	allows(a *attempt, chosen []*attempt) bool
}

// A batchPolicy covers guessed steps, and then batch steps with up to surplus slots.
type batchPolicy struct {
	*preemptor
	surplus int // the slots that batch steps hold beyond their part
}

func (batchPolicy) rank(a *attempt) int { return count(a.task.isGuessed()) }

func (w batchPolicy) allows(a *attempt, chosen []*attempt) bool {
	if !w.mayStop(a) || a.task.isGuessed() {
		return w.mayStop(a)
	}
	slots := a.slots
	for _, other := range chosen {
		slots += other.slots * count(!other.task.isGuessed())
	}
	return a.listed && !w.mayBeClaimed(a) && slots <= w.surplus
}

// mayBeClaimed reports whether a is adopted, and a build that has yet to state its wants may need it.
func (pr *preemptor) mayBeClaimed(a *attempt) bool {
	return pr.takeover.wantsPending && !pr.gave(a.name)
}

func mayPreempt(p *pool) bool {
	return len(p.Work.batch) > 0 && p.Work.queue.Surplus(wire.Batch) > 0
}

// victimsOn returns the attempts on b that make room for t, or nil if that cannot be done.
func (pr *preemptor) victimsOn(b *builder, t *task, w stopPolicy) (victims []*attempt) {
	if pr.leaderless || b.Pool != t.pool || b.Resting() || !b.Size().Holds(t.size()) || pr.mustAvoid(t, b) ||
		len(t.attempts) > 0 && !t.mayBackUpOn(b) {
		return nil
	}
	room, attempts := b.Room(), slices.SortedFunc(occupants(b), compareAttempts)
	slices.SortStableFunc(attempts, func(a, b *attempt) int { return cmp.Compare(w.rank(a), w.rank(b)) })
	for _, a := range slices.Backward(attempts) {
		if !w.allows(a, victims) {
			continue
		}
		if a.memory == 0 && room.Slots >= t.sizeOn(b).Slots && !room.Holds(t.sizeOn(b)) {
			continue // it has none of what is lacking
		}
		victims, room = append(victims, a), room.Plus(a.size())
		if room.Holds(t.sizeOn(b)) {
			return victims
		}
	}
	return nil
}

// youngestVictims returns the builder, of those of some attempts, on which t would find room at the least loss; or nil.
func (pr *preemptor) youngestVictims(t *task, list *[]*attempt, surplus int) *builder {
	for i, tried := len(*list)-1, 0; i >= 0 && tried < maxVictimsTried; i-- {
		if a := (*list)[i]; !pr.mayStop(a) {
			a.listed, *list = a.listed && list != &t.pool.Work.batch, slices.Delete(*list, i, i+1)
		} else if tried++; pr.victimsOn(a.builder, t, batchPolicy{pr, surplus}) != nil {
			return a.builder
		}
	}
	return nil
}

// preempt makes room for t, at the turn of s. It returns the builder, or nil if it has stopped nothing.
func (pr *preemptor) preempt(t *task, s *share) *builder {
	w, surplus := &t.pool.Work, 0
	b := pr.youngestVictims(t, &w.guesses.running, surplus)
	if b == nil && s.Priority() != wire.Batch && mayPreempt(t.pool) {
		surplus = w.queue.Surplus(wire.Batch)
		b = pr.youngestVictims(t, &w.batch, surplus)
	}
	if b == nil {
		return nil
	}
	return pr.clear(b, t, batchPolicy{pr, surplus})
}

// clear makes room for t on b, or on a builder that has more of its inputs, which it returns.
func (pr *preemptor) clear(b *builder, t *task, w stopPolicy) *builder {
	if pr.describe(t).Heavy() {
		options := pr.options(t)
		options.Emptiest = &b.Builder
		options.Fits = func(c *placement.Builder) bool { return pr.victimsOn(pr.Fleet.Named(c.Name), t, w) != nil }
		if warm, wait := pr.placer.Choose(t.inputs, options); warm != nil && !wait {
			b = pr.Fleet.Named(warm.Name)
		}
	}
	for _, a := range pr.victimsOn(b, t, w) {
		pr.stop(a)
	}
	return b
}
