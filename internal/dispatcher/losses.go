package dispatcher

import (
	"math/bits"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// One of the steps that were lost with a builder may have killed it. They are parted by halving, which idles no slot,
// since any other step may run beside them. Invariants:
//   - A step's last try has a builder to itself, so no neighbour can fail it.
//   - At most one builder in buildersPerLastTry, or a single one, is given over to that.
const (
	// halveAfterLosses lets the first loss pass, since builders mostly die of other causes.
	halveAfterLosses   = 2
	buildersPerLastTry = 4
	// MaxHandBacks is how many builders may leave in order under one step.
	MaxHandBacks = 20
)

// A cohort is the steps that one builder lost at one time.
type cohort struct {
	lost    time.Duration // when that was
	size    int
	running map[*builder]int // how many of them each builder runs now
}

// fellWith puts t in the cohort of the steps that b has just lost.
func (ep *epoch) fellWith(t *task, b *builder) {
	if t.losses < halveAfterLosses {
		return
	}
	if b.Work.fallen == nil || b.Work.fallen.lost != ep.now {
		b.Work.fallen = &cohort{lost: ep.now, running: map[*builder]int{}}
	}
	t.cohort = b.Work.fallen
	t.cohort.size++
}

// isLastTry counts kills too, since the step's neighbours may be what takes the memory.
func (t *task) isLastTry() bool {
	return t.losses >= MaxLosses-1 || t.kills-t.inferredKills >= MaxKills-1
}

// awaitsLastTry reports whether other steps have all the builders that last tries may have.
func (t *task) awaitsLastTry() bool {
	if !t.isLastTry() || t.state == reserved {
		return false
	}
	w := &t.pool.Work
	w.lastTries = slices.DeleteFunc(w.lastTries, func(t *task) bool { return t.state != running && t.state != reserved })
	return len(w.lastTries) >= max(len(t.pool.Members)/buildersPerLastTry, 1)
}

// keepsOff reports whether b runs half of t's cohort already, or t's next attempt is for another builder.
func (t *task) keepsOff(b *builder) bool {
	return t.cohort != nil && 2*t.cohort.running[b] >= t.cohort.size && !t.isLastTry() || t.avoids(b)
}

// handBack takes a step from a builder that has said that it leaves. That says nothing about the step.
func (bd *board) handBack(t *task, a *attempt) {
	if t.handBacks += count(!a.repeats); t.handBacks < MaxHandBacks || len(t.attempts) > 0 {
		bd.takeover.noteHandBack(t, bd.now)
		bd.noteCounts(t, 0)
		bd.proposeCounts(t.id)
		bd.retryIfIdle(t)
		return
	}
	bd.conclude(t, step.Answer{Failure: step.Fail(step.LimitExceeded,
		"%d builders in turn left before this step had ended; it needs one that stays longer", MaxHandBacks)})
}

// seniority rises by one for each doubling of the time that b has been up. Those that have lasted are likely to stay.
func (ep *epoch) seniority(b *builder) int {
	const youth = 10 * time.Second
	return bits.Len64(uint64(max(ep.now-b.Born, 0) / youth))
}

// mostLasting returns, among the builders that have room for a step and have not lost it, the best of the most senior.
func (ep *epoch) mostLasting(t *task) (best *builder) {
	for _, b := range t.pool.Free {
		switch {
		case !t.fits(b) || t.keepsOff(b) || slices.Contains(t.lostOn, b):
		case best == nil:
			best = b
		case b.Shunned() == best.Shunned() && ep.seniority(b) != ep.seniority(best):
			if ep.seniority(b) > ep.seniority(best) {
				best = b
			}
		case b.Before(best):
			best = b
		}
	}
	return best
}
