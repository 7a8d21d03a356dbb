package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// A bad builder always has a free slot, so it would use up a step's tries while a sound one is busy. So a further
// try that one builder loses does not count while another that could run the step has lost fewer. The step then
// waits for that one, for a time that doubles, since the first may have recovered.
const (
	// The first wait is about the time in which a silent builder is given up. The last is long enough
	// that a broken builder costs a step few runs an hour.
	shortestAvoidance = 5 * time.Second
	longestAvoidance  = 10 * time.Minute
)

// A blame is what a task remembers of the builders that did not see it through.
type blame struct {
	lostOn     []*builder    // one for each attempt that was lost, killed or handed back
	avoidFor   time.Duration // the latest wait for a builder that has lost it less often; at most longestAvoidance
	avoidUntil time.Duration // when that wait ends
	unreached  struct {      // the leases in a row that never arrived
		count int
		time  time.Duration
	}
}

func (t *task) lossesOn(b *builder) (attempts int) {
	for _, lost := range t.lostOn {
		attempts += count(lost == b)
	}
	return attempts
}

// isUntroubled reports whether any builder is as good for t as any other, for all that its own runs have shown.
func (t *task) isUntroubled() bool { return len(t.lostOn) == 0 && len(t.failedOn) == 0 }

// leastTried returns, of the builders that could run t and have lost it least often, the one that can start it soonest; or nil.
func (t *task) leastTried() (best *builder) {
	if t.pool == nil {
		return nil
	}
	fewest := len(t.lostOn) + 1
	for _, b := range t.pool.Members {
		spoiled := t.lossesOn(b)
		if !b.Size().Holds(t.size()) || spoiled > fewest {
			continue
		}
		if spoiled < fewest || b.Available() && (!best.Available() || t.spareOn(b) > t.spareOn(best)) {
			best, fewest = b, spoiled
		}
	}
	return best
}

// countsAgainst notes that b has lost an attempt, and reports whether that uses up one of the step's tries.
func (ep *epoch) countsAgainst(t *task, b *builder) bool {
	other := t.leastTried()
	counts := other == nil || t.lossesOn(other) >= t.lossesOn(b)
	if t.lostOn = append(t.lostOn, b); counts {
		return true
	}
	t.avoidFor = min(max(2*t.avoidFor, shortestAvoidance), longestAvoidance)
	t.avoidUntil = ep.now + t.avoidFor
	return false
}

// mustAvoid reports whether t should for now rather wait for another builder than run on b.
func (ep *epoch) mustAvoid(t *task, b *builder) bool {
	if t.keepsOff(b) || t.awaitsLastTry() {
		return true
	}
	if ep.now >= t.avoidUntil || !slices.Contains(t.lostOn, b) {
		return false
	}
	other := t.leastTried()
	return other != nil && t.lossesOn(other) < t.lossesOn(b)
}

// neverArrived says nothing about a step. But if no lease gets through, the step has no builder.
func (ls *leaseKeeper) neverArrived(t *task, a *attempt) {
	ls.Fleet.DoubtLink(a.builder)
	u := &t.unreached
	u.count, u.time = u.count+1, u.time+ls.now-a.started
	patience := ls.config.NoBuilderAfter
	if ls.countsAgainst(t, a.builder) && u.count >= MaxLosses && u.time > patience && len(t.attempts) == 0 {
		ls.conclude(t, step.Answer{Failure: step.Fail(step.NoBuilder,
			"for %s, the step has reached none of the builders that it was sent to", patience)})
	}
}
