package fleet

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
)

// A run's slowness is the number of doublings from its usual time to its own. A builder's is the mean of its latest
// runs', and a pool's is the median of its builders'. A straggler is far slower than its pool, so load that slows all
// alike neither makes nor hides one. It rests, and then gets one step at a time, until enough of them are on time.
// It is spared within the same bounds as a starved builder: see spareStarved.
const (
	// A run's weight fades over slownessWindow, so that one stall among many runs makes no outlier. The last keptRuns
	// stay, for builders with long steps. They count as part of leastRuns, and each for mostSlowness at most,
	// so it takes three late ones.
	slownessWindow      = 5 * time.Second
	keptRuns, leastRuns = 3, 5

	punctualSlowness = 0.4
	lateSlowness     = 1
	outlierSlowness  = 1.3 // two and a half times
	mostSlowness     = 3

	// Each trial that fails costs a build twice a step's time, so the rest after it is four times as long.
	shortestRest, longestRest = 30 * time.Second, 8 * time.Minute
	// A builder is compared with its pool only for so long after a run. An idle one's record may be of other times.
	recordLasts = 2 * time.Second
	// latenessMemory is how long a late run counts, beyond the rest, if no other follows.
	// It is long, so that a builder with few and long steps can collect three late ones.
	latenessMemory = 5 * time.Minute

	// fullProcessors is the part of their time from which a builder's processors make every process wait.
	fullProcessors = 0.9
	// overloadMemory bridges the dips between builders' samples of their processors.
	overloadMemory = 2 * time.Second
)

// A punctuality is the record of one builder's runs.
type punctuality struct {
	runs, sum  float64       // the weight of its runs, and their slowness by weight; both fade
	faded      float64       // the logarithm of all its fading so far
	lastRun    time.Duration // when a run last voted
	lastLate   time.Duration // when a late one did, or 0
	rest       time.Duration // the length of its latest; from shortestRest to longestRest
	restsUntil time.Duration // when that ends; 0 after a run on time
	outlier    bool          // it is far slower than its pool
	straggling bool          // it is an outlier, and half of its pool is sound
	limited    bool          // to one step at a time
	rests      bool          // it is limited, and gets no step until restsUntil
}

// provenSlow is that of a builder which the last leader took for a straggler.
var provenSlow = punctuality{
	runs: leastRuns, sum: leastRuns * mostSlowness, rest: shortestRest, restsUntil: shortestRest,
	outlier: true, straggling: true, limited: true, rests: true,
}

func (p *punctuality) slowness() float64 { return p.sum / max(p.runs, 1) }

// beyond returns by how much the builder is known to be slower than that.
func (p *punctuality) beyond(slowness float64) float64 {
	return (p.sum - p.runs*slowness) / max(p.runs, leastRuns)
}

func (p *punctuality) fade(now, elapsed time.Duration) {
	least := float64(keptRuns)
	if p.straggling { // rest alone does not clear it
		least = leastRuns
	}
	if p.runs > least {
		kept := max(1-float64(elapsed)/float64(slownessWindow), least/p.runs)
		p.runs, p.sum, p.faded = p.runs*kept, p.sum*kept, p.faded+math.Log(kept)
	}
	if p.lastLate > 0 && now-p.lastLate > p.rest+latenessMemory {
		p.forget()
	}
}

func (p *punctuality) forget() {
	const wholly = 64
	p.runs, p.sum, p.faded, p.lastLate = 0, 0, p.faded-wholly, 0
}

// A Vote is what one run has said of its builder so far.
type Vote struct {
	cast            bool
	slowness, faded float64 // faded is that of the builder's record when the vote was cast
}

// Judge takes the ratio of a run's time to its usual one. While the run goes on, it may raise its vote,
// which then has its whole weight again.
func (f *Fleet[B, P]) Judge(b *Builder[B, P], vote *Vote, ratio float64, ended bool) {
	p, others := &b.punctuality, 0.0
	if b.Pool != nil {
		others = max(b.Pool.slowness, 0)
	}
	slowness := min(max(math.Log2(ratio), -mostSlowness), others+mostSlowness)
	if vote.cast {
		if slowness <= vote.slowness {
			return
		}
		left := math.Exp(p.faded - vote.faded)
		p.runs, p.sum = p.runs-left, p.sum-left*vote.slowness
	}
	p.runs, p.sum, p.lastRun, *vote = p.runs+1, p.sum+slowness, f.now, Vote{true, slowness, p.faded}
	switch {
	case slowness >= others+lateSlowness:
		if !p.straggling {
			p.rest = shortestRest
		} else if p.limited && f.now >= p.restsUntil {
			p.rest = min(4*p.rest, longestRest)
		}
		p.lastLate, p.restsUntil = f.now, f.now+p.rest
	case ended:
		p.restsUntil = 0
	}
}

// Straggling reports whether b's steps take far longer than those of the others.
func (b *Builder[B, P]) Straggling() bool { return b.punctuality.straggling }

// Outpaces reports whether b's latest runs have kept to their usual times, or far better than those of another.
func (b *Builder[B, P]) Outpaces(other *Builder[B, P]) bool {
	return b.IsPunctual() || other.Straggling() && other.punctuality.beyond(b.punctuality.slowness()) >= outlierSlowness
}

// IsPunctual reports whether b's latest runs have kept to their usual times.
func (b *Builder[B, P]) IsPunctual() bool { return b.punctuality.slowness() < punctualSlowness }

// IsStarved reports whether b has lately been silent while its machine was not.
func (b *Builder[B, P]) IsStarved() bool { return b.starved }

// measure finds the pool's slowness, and notes whose processors are full.
func (p *Pool[B, P]) measure(elapsed time.Duration) {
	all, full := make([]float64, 0, len(p.Members)), 0
	for _, b := range p.Members {
		if all = append(all, b.punctuality.slowness()); b.Busy >= fullProcessors {
			b.Saturated, full = b.Saturated+elapsed, full+1
		}
	}
	if p.overload = max(p.overload-elapsed, 0); 2*full > len(all) {
		p.overload = overloadMemory
	}
	for i := range p.Elsewhere {
		all = append(all, slices.Repeat([]float64{float64(p.Elsewhere[i].Slowness) / 2}, p.Elsewhere[i].Count)...)
	}
	if len(all) > 0 {
		p.slowness = median(all)
	}
}

// Overloaded reports whether the processors of most members have just been full.
func (p *Pool[B, P]) Overloaded() bool { return p.overload > 0 }

func (p *punctuality) compare(now time.Duration, pool float64) {
	switch {
	case p.slowness() < lateSlowness:
		p.outlier = false
	case now-p.lastLate <= recordLasts || p.outlier && now-p.lastRun <= recordLasts:
		p.outlier = p.beyond(pool) >= outlierSlowness
	}
}

func (f *Fleet[B, P]) restStragglers(p *Pool[B, P], elapsed time.Duration) {
	p.measure(elapsed)
	p.measureShortage(elapsed)
	members := p.FarmMembers()
	for _, b := range p.Members {
		b.punctuality.fade(f.now, elapsed)
		b.punctuality.compare(f.now, p.slowness)
		b.Drag = f.dragOf(b)
	}
	sound, widestSound := p.freeOf(faulty|message.Outlier, nil)
	p.Triable = nil
	needed := sound < members && f.workSource.Waited(p) >= starvedSilence
	for _, b := range p.Members {
		next := b.punctuality
		next.straggling = 2*sound >= members && next.outlier
		next.limited = next.straggling && !needed && widestSound >= b.Slots
		if next.rests = next.limited && f.now < next.restsUntil; next.limited && f.now >= next.restsUntil-next.rest/2 {
			p.Triable = append(p.Triable, b)
		}
		if next == b.punctuality {
			continue
		}
		if next.limited && !b.punctuality.limited {
			slog.Warn("resting a builder whose steps take far longer than on the others", "builder", b.Name)
			f.workSource.Left(b, p)
		}
		b.punctuality = next
		b.rerank()
	}
}
