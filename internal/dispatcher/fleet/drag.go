package fleet

// A builder may be sound, and yet a poor place for a step that a build is waiting for. Its drag says by what part such
// a step would take longer there. That is one term of placement's estimate, so it keeps no slot idle.
const (
	// Every virtual machine loses up to usualSteal of its time to its host, mostly in waking up.
	usualSteal = 0.05
	// mostDrag keeps one bad report from outweighing all else.
	mostDrag = 2
	// stalledDrag is that of a builder that has lately been silent for a second, which it may well do again.
	stalledDrag = 0.5
)

// dragOf returns the worse of two signs: stolen time, and a stall. Late runs are no third: a slow builder that got no more
// steps would never be found to be a straggler.
func (f *Fleet[B, P]) dragOf(b *Builder[B, P]) (drag float64) {
	if stolen := min(b.stolen, 1) - usualSteal; stolen > 0 {
		drag = stolen / (1 - stolen)
	}
	if f.now < b.stallCounts {
		drag = max(drag, stalledDrag)
	}
	return min(drag, mostDrag)
}
