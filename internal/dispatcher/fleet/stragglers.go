package fleet

import (
	"log/slog"
	"time"
)

// A straggler is a builder whose steps are late while those of its pool are not. It rests, and then gets one step at a time,
// until enough of them are on time. It is spared within the same bounds as a starved builder: see spareStarved.
const (
	// Each run moves a builder's lateness by one part in latenessSmoothing. So three late ones in a row make an outlier.
	latenessSmoothing = 4
	outlierLateness   = 0.5
	stragglerRest     = 30 * time.Second
	// latenessMemory is how long a late run counts if no other follows.
	latenessMemory = 5 * time.Minute
)

type punctuality struct {
	lateness   float64 // the smoothed part of its runs that were late
	lastLate   time.Duration
	restsUntil time.Duration
	straggling bool
	limited    bool // to one step at a time
	rests      bool
}

// Judge notes whether a run on b took far longer than its likes.
func (f *Fleet[B, P]) Judge(b *Builder[B, P], late bool) {
	p := &b.punctuality
	if p.lateness, p.restsUntil = p.lateness-p.lateness/latenessSmoothing, 0; late {
		p.lateness, p.lastLate, p.restsUntil = p.lateness+1.0/latenessSmoothing, f.now, f.now+stragglerRest
	}
}

// Straggling reports whether b's steps are late while those of the others are not.
func (b *Builder[B, P]) Straggling() bool { return b.punctuality.straggling }

// Punctual reports whether none of b's latest runs was late.
func (b *Builder[B, P]) Punctual() bool { return b.punctuality.lateness < 0.5/latenessSmoothing }

// IsStarved reports whether b has lately been silent while its machine was not.
func (b *Builder[B, P]) IsStarved() bool { return b.starved }

func (f *Fleet[B, P]) restStragglers(p *Pool[B, P]) {
	var total float64
	var sound, widestSound int
	for _, b := range p.Members {
		if f.now-b.punctuality.lastLate > latenessMemory {
			b.punctuality.lateness = 0
		}
		if b.punctuality.lateness < outlierLateness && !b.starved && !b.Suspect() && !b.Impaired() {
			total, sound, widestSound = total+b.punctuality.lateness, sound+1, max(widestSound, b.Slots)
		}
	}
	needed := sound < len(p.Members) && f.employer.Waited(p) >= starvedSilence
	for _, b := range p.Members {
		next := b.punctuality
		next.straggling = 2*sound >= len(p.Members) && next.lateness-total/float64(sound) >= outlierLateness
		next.limited = next.straggling && !needed && widestSound >= b.Slots
		if next.rests = next.limited && f.now < next.restsUntil; next == b.punctuality {
			continue
		}
		if next.limited && !b.punctuality.limited {
			slog.Warn("resting a builder whose steps take far longer than on the others", "builder", b.Name)
			f.employer.Left(b, p)
		}
		b.punctuality = next
		b.rerank()
	}
}
