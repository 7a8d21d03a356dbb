package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// A bad builder always has a free slot, so it would use up a step's tries while a sound one is busy. So a further
// try that one builder spoils does not count while another that could run the step has spoiled fewer. The step then
// waits for that one, for a time that doubles, since the first may have recovered.
const (
	shortestShyness = 5 * time.Second
	longestShyness  = 10 * time.Minute
)

type blame struct {
	spoilers  []*builder // one for each attempt that was lost, killed or handed back
	shyness   time.Duration
	shyUntil  time.Duration
	unreached struct { // the leases in a row that never arrived
		count int
		time  time.Duration
	}
}

func (t *task) spoiledBy(b *builder) (attempts int) {
	for _, spoiler := range t.spoilers {
		attempts += count(spoiler == b)
	}
	return attempts
}

// isUntroubled reports whether any builder is as good for t as any other, for all that its own runs have shown.
func (t *task) isUntroubled() bool { return len(t.spoilers) == 0 && len(t.failedOn) == 0 }

// leastTried returns, of the builders that could run t and have spoiled it least, the one that can start it soonest; or nil.
func (t *task) leastTried() (best *builder) {
	if t.pool == nil {
		return nil
	}
	fewest := len(t.spoilers) + 1
	for _, b := range t.pool.Members {
		spoiled := t.spoiledBy(b)
		if !b.Size().Holds(t.size()) || spoiled > fewest {
			continue
		}
		if spoiled < fewest || b.Available() && (!best.Available() || t.spareOn(b) > t.spareOn(best)) {
			best, fewest = b, spoiled
		}
	}
	return best
}

// countsAgainst notes that b has spoiled an attempt, and reports whether that uses up one of the step's tries.
func (tm *term) countsAgainst(t *task, b *builder) bool {
	other := t.leastTried()
	counts := other == nil || t.spoiledBy(other) >= t.spoiledBy(b)
	if t.spoilers = append(t.spoilers, b); counts {
		return true
	}
	t.shyness = min(max(2*t.shyness, shortestShyness), longestShyness)
	t.shyUntil = tm.now + t.shyness
	return false
}

// isShyOf reports whether t should for now rather wait for another builder than run on b.
func (tm *term) isShyOf(t *task, b *builder) bool {
	if t.keepsOff(b) || t.awaitsLastTry() {
		return true
	}
	if tm.now >= t.shyUntil || !slices.Contains(t.spoilers, b) {
		return false
	}
	other := t.leastTried()
	return other != nil && t.spoiledBy(other) < t.spoiledBy(b)
}

// neverArrived says nothing about a step. But if no lease gets through, the step has no builder.
func (ls *lessor) neverArrived(t *task, a *attempt) {
	ls.Fleet.DoubtLink(a.builder)
	u := &t.unreached
	u.count, u.time = u.count+1, u.time+ls.now-a.started
	patience := ls.config.NoBuilderAfter
	if ls.countsAgainst(t, a.builder) && u.count >= MaxLosses && u.time > patience && len(t.attempts) == 0 {
		ls.conclude(t, step.Answer{Failure: step.Fail(step.NoBuilder,
			"for %s, the step has reached none of the builders that it was sent to", patience)})
	}
}
