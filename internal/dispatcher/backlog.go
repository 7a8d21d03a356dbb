package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// rateSeconds is how far back the rate at which a line's steps end is measured.
const rateSeconds = 10

// A line is a time in which a pool always has steps waiting.
type line struct {
	since  time.Duration      // when it began
	second int                // the latest of ended, counted from since
	ended  [rateSeconds]int   // the runs that have, in each of the last seconds
	empty  message.ByPriority // when it was last seen so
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
	return p.Work.line.timeFor(slots, p.Slots, now)
}

func (l *line) timeFor(slots, poolSlots int, now time.Duration) time.Duration {
	l.advance(now)
	ended := 0
	for _, count := range l.ended {
		ended += count
	}
	if ended <= poolSlots/4 {
		return 0
	}
	return min(now-l.since, rateSeconds*time.Second) * time.Duration(slots) / time.Duration(ended)
}

// backlogFrom returns how long steps of a priority or above have stood in a pool's line, and will take.
func backlogFrom(p *pool, priority wire.Priority, now time.Duration) (standing, drain time.Duration) {
	steps, empty := p.Work.queued, &p.Work.line.empty[priority-wire.Batch]
	if priority > wire.Batch {
		steps = min(steps, p.Work.queue.Claims(priority))
	}
	if steps == 0 {
		*empty = now
	}
	return now - max(p.Work.line.since, *empty), timeFor(p, steps, now)
}

// Lines describes the steps that wait for slots.
func (in *inspector) Lines() message.Queues {
	queues := message.Queues{Steps: in.waiting}
	for _, p := range in.Fleet.Staffed {
		line := message.Line{Slots: p.Slots}
		if p.Work.queued > 0 {
			line.PerTurn = timeFor(p, 1, in.now)
			for priority := wire.Batch; priority <= wire.Urgent; priority++ {
				line.Standing[priority-wire.Batch], line.Drain[priority-wire.Batch] = backlogFrom(p, priority, in.now)
				line.Turns[priority-wire.Batch] = timeFor(p, p.Work.queue.Unserved(priority), in.now)
			}
			line.Behind = message.ByPriority{in.behind(p, wire.Batch), in.behind(p, wire.Normal), 0}
			for user := range p.Work.queue.Waiting() {
				waiting := message.Waiting{User: user.Name, Priority: user.Priority, Builds: user.BuildsWaiting()}
				line.Waiting = append(line.Waiting, waiting)
			}
		}
		queues.Lines = append(queues.Lines, line)
	}
	return queues
}
