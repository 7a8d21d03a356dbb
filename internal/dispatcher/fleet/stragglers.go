package fleet

import (
	"log/slog"
	"time"
)

// A straggler is a builder whose steps are late while those of its pool are not. It rests, and then gets one step at a time,
// until enough of them are on time. It is spared within the same bounds as a starved builder: see spareStarved.
const (
	// A run's weight fades over latenessWindow, so that one stall among many runs makes no outlier. The last keptRuns stay,
	// for builders with long steps. They count as part of leastRuns, so it takes three late ones.
	latenessWindow      = 10 * time.Second
	keptRuns, leastRuns = 3, 5
	punctualLateness    = 0.1
	outlierLateness     = 0.5
	// Each trial that fails costs a build twice a step's time, so the rest after it is four times as long.
	shortestRest, longestRest = 30 * time.Second, 8 * time.Minute
	// latenessMemory is how long a late run counts, beyond the rest, if no other follows.
	latenessMemory = 5 * time.Minute
)

// fullProcessors is the part of their time from which a builder's processors make every process wait.
const fullProcessors = 0.9

type punctuality struct {
	runs, late float64
	lastLate   time.Duration
	rest       time.Duration
	restsUntil time.Duration
	straggling bool
	limited    bool // to one step at a time
	rests      bool
}

// provenSlow is that of a builder which the last leader took for a straggler.
var provenSlow = punctuality{
	runs: leastRuns, late: keptRuns, rest: shortestRest, restsUntil: shortestRest, straggling: true,
	limited: true, rests: true,
}

func (p *punctuality) lateness() float64 { return p.late / max(p.runs, leastRuns) }

func (p *punctuality) fade(now, elapsed time.Duration) {
	least := float64(keptRuns)
	if p.straggling { // rest alone does not clear it
		least = leastRuns
	}
	if p.runs > least {
		kept := max(1-float64(elapsed)/float64(latenessWindow), least/p.runs)
		p.runs, p.late = p.runs*kept, p.late*kept
	}
	if now-p.lastLate > p.rest+latenessMemory {
		p.late = 0
	}
}

// Judge notes whether a run on b took far longer than its likes. The weights of one run add up to 1 at most.
func (f *Fleet[B, P]) Judge(b *Builder[B, P], late bool, weight float64) {
	p := &b.punctuality
	if !p.straggling {
		p.rest = shortestRest
	} else if late && p.limited && !p.rests {
		p.rest = min(4*p.rest, longestRest)
	}
	if p.runs, p.restsUntil = p.runs+weight, 0; late {
		p.late, p.lastLate, p.restsUntil = p.late+weight, f.now, f.now+p.rest
	}
}

// Straggling reports whether b's steps are late while those of the others are not.
func (b *Builder[B, P]) Straggling() bool { return b.punctuality.straggling }

// Punctual reports whether next to none of b's latest runs was late.
func (b *Builder[B, P]) Punctual() bool { return b.punctuality.lateness() < punctualLateness }

// IsStarved reports whether b has lately been silent while its machine was not.
func (b *Builder[B, P]) IsStarved() bool { return b.starved }

func (f *Fleet[B, P]) restStragglers(p *Pool[B, P], elapsed time.Duration) {
	var total float64
	var sound, widestSound, full int
	for _, b := range p.Members {
		if b.punctuality.fade(f.now, elapsed); b.Busy >= fullProcessors {
			full++
		}
		if b.punctuality.lateness() < outlierLateness && !b.starved && !b.Suspect() && !b.Impaired() {
			total, sound, widestSound = total+b.punctuality.lateness(), sound+1, max(widestSound, b.Slots)
		}
	}
	if 2*full > len(p.Members) {
		p.Saturated += elapsed
	}
	p.Triable = nil
	needed := sound < len(p.Members) && f.employer.Waited(p) >= starvedSilence
	for _, b := range p.Members {
		next := b.punctuality
		next.straggling = 2*sound >= len(p.Members) && next.lateness()-total/float64(sound) >= outlierLateness
		next.limited = next.straggling && !needed && widestSound >= b.Slots
		if next.rests = next.limited && f.now < next.restsUntil; next.limited && f.now >= next.restsUntil-next.rest/2 {
			p.Triable = append(p.Triable, b)
		}
		if next == b.punctuality {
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
