package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// rateSeconds is how far back the rate at which a line's steps end is measured.
const rateSeconds = 10

// A line is a time in which a pool always has steps waiting.
type line struct {
	since  time.Duration
	second int // the latest of ended, counted from since
	ended  [rateSeconds]int
}

func (l *line) advance(now time.Duration) {
	second := int((now - l.since) / time.Second)
	for l.second = max(l.second, second-rateSeconds); l.second < second; {
		l.second++
		l.ended[l.second%rateSeconds] = 0
	}
}

func (l *line) noteEnded(now time.Duration) {
	l.advance(now)
	l.ended[l.second%rateSeconds]++
}

// timeFor returns how long so many slots take to come free, or 0 if too few have lately to tell.
func timeFor(p *pool, slots int, now time.Duration) time.Duration {
	p.Work.line.advance(now)
	ended := 0
	for _, count := range p.Work.line.ended {
		ended += count
	}
	if ended <= p.Slots/4 {
		return 0
	}
	return min(now-p.Work.line.since, rateSeconds*time.Second) * time.Duration(slots) / time.Duration(ended)
}

// A Backlog describes the steps that wait for slots. Its estimates are 0 while next to no step ends.
type Backlog struct {
	Steps   int           // in all pools
	Turn    time.Duration // until a newcomer gets a slot, in the largest pool
	PerTurn time.Duration // for each user that it waits for

	// Of the pool in which a user has most builds waiting:
	Builds   int           // of that user, with steps in line
	Standing time.Duration // since the line was last empty
	Drain    time.Duration // how long all of it will take
}

// Backlog returns the pressure that a build of a user adds to. Those of lower priorities are not in its way.
func (in *inspector) Backlog(user string, priority wire.Priority) Backlog {
	backlog := Backlog{Steps: in.waiting}
	var largest *pool
	for _, p := range in.Fleet.Staffed {
		if largest == nil || p.Slots > largest.Slots {
			largest = p
		}
		if builds := p.Work.queue.BuildsWaiting(user, priority); p.Work.queued > 0 && builds > backlog.Builds {
			backlog.Builds, backlog.Standing, backlog.Drain = builds, in.now-p.Work.line.since, timeFor(p, p.Work.queued, in.now)
		}
	}
	if largest != nil && largest.Work.queued > 0 {
		backlog.Turn = timeFor(largest, largest.Work.queue.Unserved(priority), in.now)
		backlog.PerTurn = timeFor(largest, 1, in.now)
	}
	return backlog
}
