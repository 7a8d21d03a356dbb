package placement

import (
	"iter"
	"time"
)

// A generator with a habit fetches little, but its builder must list anew each directory that has changed since its
// last view, and a view serves one run at a time. Where dozens run at once, a builder that comes free is dozens of
// commits behind. So each run has another builder prepare a view of its tree, and stand by for the next.
// See journal/standing-by.md.
const (
	// Filling a new view takes viewShare of a cold builder's time. So does catching up with relistedAfter runs.
	viewShare     = 0.6
	relistedAfter = 100
	// A builder stands by until it is standbyLife runs behind.
	standbyLife = 16
	// There are leastStandbys, and as many more as are taken in the standbyTime for which one prepares.
	leastStandbys = 2
	standbyTime   = 500 * time.Millisecond
	// Each run takes one, and may order standbysPerRun.
	standbysPerRun = 2
)

// viewStaleness returns the share of a cold builder's staging that b would need for the lineage's next run.
func (w *warmSet) viewStaleness(b *Builder) float64 {
	switch at := w.find(b); {
	case at < 0:
		return 1
	case w.members[at].inUse:
		return viewShare
	default:
		return viewShare * min(float64(w.runs-w.members[at].runs)/relistedAfter, 1)
	}
}

// free notes that the run with that number has left its view on b.
func (w *warmSet) free(b *Builder, run int) {
	if at := w.find(b); at >= 0 && w.members[at].inUse {
		w.members[at].runs, w.members[at].inUse = run, false
	}
}

// keepStandbys is KeepWarm for a generator with a habit. It goes only by the latest run, and only while runs overlap.
func (p *Placer) keepStandbys(s *Step, pool iter.Seq[*Builder], builders int, suits func(*Builder) bool) {
	w := s.lineage.warm
	if s.run != w.runs || w.gap >= min(w.running, demandGap) {
		return
	}
	isCalm := func(b *Builder) bool { return b.Drag == 0 && suits(b) }
	wanted := leastStandbys + min(int(standbyTime/max(w.gap, time.Millisecond)), builders/buildersPerBusy)
	for range standbysPerRun {
		b := w.nextStandby(wanted, pool, isCalm)
		if b == nil {
			return
		}
		p.prefetch(s, b)
	}
}

// nextStandby returns the builder that has least to catch up with, or nil if enough stand by. It takes a new one before
// one whose view is in use, so that generators spread.
func (w *warmSet) nextStandby(wanted int, pool iter.Seq[*Builder], suits func(*Builder) bool) *Builder {
	var idle, busy *member
	for i := range w.members {
		switch m := &w.members[i]; {
		case !suits(m.builder):
		case !m.inUse && w.runs-m.runs < standbyLife:
			if wanted--; wanted == 0 {
				return nil
			}
		case len(m.builder.prefetches) > 0:
		case !m.inUse && (idle == nil || m.runs > idle.runs):
			idle = m
		case m.inUse && m.runs < w.runs: // the latest run's builder would share that run's view
			busy = m
		}
	}
	if idle != nil {
		return idle.builder
	} else if spare := w.bestSpare(pool, suits); spare != nil || busy == nil {
		return spare
	}
	return busy.builder
}
