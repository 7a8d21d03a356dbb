package fleet

import (
	"math"
	"slices"
	"time"
)

// A builder may be sound, and yet a poor place for a step that a build is waiting for. Its drag says by what part such
// a step would take longer there. That is one term of placement's estimate, so it keeps no slot idle.
// See journal/crowded-hosts.md.
const (
	// A shortage counts only beyond that of the pool's median builder, and a margin more. So at least half of a pool has
	// no drag for it, and critical steps cannot pile up on the few calmest machines. fullMargin is the larger, since
	// the builders of a sound farm differ that much by the steps that they happen to have.
	stealMargin, fullMargin = 0.1, 0.2
	// busyMemory is how long busy processors count. It is several times a heavy step's staging and run, so that
	// fetching for a step does not drive that step away.
	busyMemory = 15 * time.Second
	// mostDrag keeps one bad report from outweighing all else.
	mostDrag = 2
	// stalledDrag is that of a builder that has lately been silent for a second, which it may well do again.
	stalledDrag = 0.5
)

// A shortage is two signs that a builder's steps wait for processors. Each is a part of the time, from 0 to 1.
type shortage struct {
	stolen float64 // by the host of its virtual machine
	full   float64 // for which none is free. That also shows a machine that is slow, or has other work
}

// OddsOfWaiting returns the chance that a process finds none of b's processors free, if they are so busy.
func (b *Builder[B, P]) OddsOfWaiting(busy float64) float64 {
	return math.Pow(busy, float64(b.Cores+1))
}

// dragOf returns the worst of three signs: stolen time, full processors, and a stall. Late runs are no fourth: a slow
// builder that got no more steps would never be found to be a straggler.
func (f *Fleet[B, P]) dragOf(b *Builder[B, P]) (drag float64) {
	lacking := min(b.shortage.stolen, 1) - b.Pool.shortage.stolen - stealMargin
	// An idle builder does not look at its processors, and so would seem better than a neighbour on the same ones.
	if b.Busy > 0 && f.placer.HasOtherMachine(&b.Builder) {
		lacking = max(lacking, min(b.shortage.full, 1)-b.Pool.shortage.full-fullMargin)
	}
	if lacking > 0 {
		drag = lacking / (1 - lacking)
	}
	if f.now < b.stallCounts {
		drag = max(drag, stalledDrag)
	}
	return min(drag, mostDrag)
}

func (p *Pool[B, P]) measureShortage(elapsed time.Duration) {
	stolen, full := make([]float64, len(p.Members)), make([]float64, len(p.Members))
	for i, b := range p.Members {
		b.busyLately += (b.Busy - b.busyLately) * min(float64(elapsed)/float64(busyMemory), 1)
		b.shortage.full = b.OddsOfWaiting(b.busyLately)
		stolen[i], full[i] = b.shortage.stolen, b.shortage.full
	}
	p.shortage = shortage{stolen: median(stolen), full: median(full)}
}

// median sorts some values, and returns the middle one, the lower of two, or 0 if there is none.
func median(values []float64) float64 {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[(len(values)-1)/2]
}
