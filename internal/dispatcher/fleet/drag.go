package fleet

import "slices"

// A builder may be sound, and yet a poor place for a step that a build is waiting for. Its drag says by what part such
// a step would take longer there. That is one term of placement's estimate, so it keeps no slot idle.
const (
	// Stolen time counts only beyond that of the pool's median builder, and stealMargin more. So at least half of a
	// pool has no drag for it, and critical steps cannot pile up on the few calmest machines.
	stealMargin = 0.1
	// mostDrag keeps one bad report from outweighing all else.
	mostDrag = 2
	// stalledDrag is that of a builder that has lately been silent for a second, which it may well do again.
	stalledDrag = 0.5
)

// dragOf returns the worse of two signs: stolen time, and a stall. Late runs are no third: a slow builder that got no more
// steps would never be found to be a straggler.
func (f *Fleet[B, P]) dragOf(b *Builder[B, P]) (drag float64) {
	if stolen := min(b.stolen, 1) - b.Pool.stolen - stealMargin; stolen > 0 {
		drag = stolen / (1 - stolen)
	}
	if f.now < b.stallCounts {
		drag = max(drag, stalledDrag)
	}
	return min(drag, mostDrag)
}

func (p *Pool[B, P]) measureSteal() {
	all := make([]float64, len(p.Members))
	for i, b := range p.Members {
		all[i] = b.stolen
	}
	if slices.Sort(all); len(all) > 0 {
		p.stolen = all[(len(all)-1)/2]
	}
}
