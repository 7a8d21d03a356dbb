package admission

import (
	"math"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Past their capacity, builds wait in a line at their evaluator. While that is overdue, nothing is let in. But a build
// reaches the line only once it is configured, which takes seconds, so that rule alone would let in another flood each
// time. After it has refused a build, others therefore enter at about the rate at which the line drains.
// See journal/admission.md.
const (
	// Overdue is the wait in line from which a build counts against new ones. A rebuild alone causes less.
	Overdue = 3 * time.Second
	// Once builds are refused, that wait is shorter. It is least if builds reach the line so soon that it may run dry.
	leastPatience, mostPatience = time.Second, 2 * time.Second
	// fewOverdue builds may only be large, and small ones pass those.
	fewOverdue = 3
	// maxDelay is the standing wait behind the line that refuses builds. A build has about ten such waits in a row.
	maxDelay = 500 * time.Millisecond
	// From fullDelay, a cell is full. Its steps wait in no line of builds, so their number must not rise: see ceiling.
	fullDelay = 200 * time.Millisecond
	// Fewer than leastCeiling builds are not refused for such waits.
	leastCeiling = 32
	// With fewUnfinished builds, and under one end a second, the farm is quiet.
	fewUnfinished = 16
	// A storm on a quiet farm is mostly one commit, and gets in whole. Its clients take seconds to upload.
	stormBuilds, stormLasts = 256, 10 * time.Second

	// rateMemory is how much of the time with a line the rate is measured over.
	rateMemory = 10 * time.Second
	// The pace changes in units of the time that builds take to reach the line, or it would swing. In steering such
	// units it would bring the wait there to aimedWait. Without a line it rises ever faster, and doubles in doubling.
	steering, doubling                = 1.5, 3
	aimedWait                         = 500 * time.Millisecond
	shortestApproach, longestApproach = 1500 * time.Millisecond, 10 * time.Second
	// A build inherits the work of the refused ones before it. So below leastRate, in builds a second,
	// fewer builds are hardly less work. Those that come together share theirs, so leastBurst may.
	leastRate, leastBurst = 2, 16
	// burstLength is the time for which unused places are kept.
	burstLength = 2 * time.Second
	// paceLasts is how long the pace outlasts its last refusal.
	paceLasts = 10 * time.Second
)

// A Class is the builds of one user and priority.
type Class struct {
	User     string
	Priority wire.Priority
}

// A Line is what waits for one evaluator.
type Line struct {
	Overdue map[Class]int // counts builds
	Delay   time.Duration // that all its work has lately had in the cells or the ledger
}

// IsOverdue reports whether a line is too long for one more build. Those of a lower priority are not in
// its way, and neither is another user's flood.
func (g *Gate) IsOverdue(line Line, own Class) bool {
	ahead := 0
	for class, builds := range line.Overdue {
		passed := class.User != own.User && g.floods(class.User)
		if class.Priority > own.Priority || class.Priority == own.Priority && !passed {
			ahead += builds
		}
	}
	storm := g.pace.storm > 0 && g.total < stormBuilds
	return ahead > fewOverdue && !storm || line.Delay >= maxDelay && g.total >= leastCeiling
}

// A pace is a bucket of places, which fills at the measured rate.
type pace struct {
	ended, stood float64       // builds and seconds, while there was a line. Both fade with rateMemory
	carried      float64       // builds a second, also without a line
	wait, dry    time.Duration // in the line, or since there last was one; one of them is 0
	approach     time.Duration // from a build's acceptance to the line, among the shortest of late
	places       float64
	ceiling      int                                         // on the unfinished builds, while a cell is full
	storm        time.Duration                               // that is left of stormLasts
	lasts        [wire.Urgent - wire.Batch + 1]time.Duration // for each priority; at first it holds for none
}

// rate returns builds a second.
func (p *pace) rate() float64 {
	const leastStood = 0.1
	unit := max(p.approach, shortestApproach).Seconds()
	steer, dry := 1+(aimedWait-p.wait).Seconds()/(steering*unit), p.dry.Seconds()/(doubling*unit)
	return max(steer*max(p.ended/max(p.stood, leastStood), p.carried), leastRate) * (1 + dry*dry*dry)
}

func (p *pace) burst() float64 { return max(p.rate()*burstLength.Seconds(), leastBurst) }

func (p *pace) noteEnded() {
	if p.carried += 1 / rateMemory.Seconds(); p.wait > 0 {
		p.ended++
	}
}

// NoteApproach says how long after its acceptance a build has first had to wait in line.
// Some wait only for later steps, so the short times count more.
func (g *Gate) NoteApproach(took time.Duration) {
	const rising, falling = 32, 4
	switch p, change := &g.pace, min(took, longestApproach)-g.pace.approach; {
	case p.approach == 0:
		p.approach = change
	case change > 0:
		p.approach += change / rising
	default:
		p.approach += change / falling
	}
}

// Pass lets time pass. It is told the wait in the line of the evaluator that would get the next build, or 0.
func (g *Gate) Pass(elapsed, wait time.Duration) {
	p, kept := &g.pace, math.Exp(-elapsed.Seconds()/rateMemory.Seconds())
	if p.wait, p.dry, p.carried = wait, p.dry+elapsed, p.carried*kept; wait > 0 {
		p.ended, p.stood, p.dry = p.ended*kept, p.stood*kept+elapsed.Seconds(), 0
	}
	if p.storm = max(p.storm-elapsed, 0); g.total <= fewUnfinished && p.carried < 1 && !g.IsPacing() {
		p.storm = stormLasts
	}
	p.places = min(p.places+p.rate()*elapsed.Seconds(), p.burst())
	for i := range p.lasts {
		p.lasts[i] = max(p.lasts[i]-elapsed, 0)
	}
}

// Patience returns the wait in line from which a build is overdue.
func (g *Gate) Patience() time.Duration {
	if !g.pace.holds(wire.Normal) {
		return Overdue
	}
	return min(max(g.pace.approach/4, leastPatience), mostPatience)
}

// IsPacing reports whether builds have lately been refused for the schedulers' sake.
func (g *Gate) IsPacing() bool { return g.pace.holds(wire.Batch) }

func (p *pace) holds(priority wire.Priority) bool { return p.lasts[priority-wire.Batch] > 0 }

// impose begins or prolongs the pace, for a priority and those below.
func (p *pace) impose(priority wire.Priority, unfinished int) {
	if !p.holds(wire.Batch) {
		p.places, p.ceiling = p.burst(), unfinished
	}
	for i := range p.lasts[:priority-wire.Batch+1] {
		p.lasts[i] = paceLasts
	}
}

// lacksPlace keeps places for the builds ahead, and from a flood. That is at most half, since those may never come.
func (p *pace) lacksPlace(priority wire.Priority, ahead int, floods bool) bool {
	kept := p.burst() / 2
	if !floods {
		kept = min(kept, float64(ahead))
	}
	return p.holds(priority) && p.places < 1+kept
}

// isAtCeiling has each build that ends let one in, where the least rate could be more than a full cell carries.
// The ceiling follows the unfinished builds down while the delay refuses all, and freely while there is none.
func (p *pace) isAtCeiling(priority wire.Priority, delay time.Duration, unfinished int) bool {
	if delay >= maxDelay {
		p.ceiling = min(p.ceiling, unfinished)
	} else if delay < fullDelay {
		p.ceiling = unfinished + 1
	}
	return p.holds(priority) && unfinished >= max(p.ceiling, leastCeiling)
}

func (p *pace) take() { p.places = max(p.places-1, 0) }

// timeFor returns how long so many places take to come, or less, since the rate may soon be much higher.
func (p *pace) timeFor(places int) time.Duration {
	return min(time.Duration(float64(places)/p.rate()*float64(time.Second)), Overdue)
}
