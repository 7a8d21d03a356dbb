package message

import (
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Queues describes the steps that wait for slots. Its estimates are 0 while next to no step ends.
type Queues struct {
	Steps int    // in all pools, and without any
	Lines []Line // one for each pool that has had a builder
}

// A Line is the steps that wait for one pool. If there are none, only Slots is set.
type Line struct {
	Slots    int
	Standing ByPriority    // since it was last empty
	Drain    ByPriority    // how long all of it will take
	PerTurn  time.Duration // until the next slot comes free
	Turns    ByPriority    // how long a newcomer would wait for a slot
	// Behind says how long the builders need for the steps of many users, beyond those of any one build. It is at most
	// the time for which their slots or processors have been full, and is always 0 for urgent.
	Behind  ByPriority
	Waiting []Waiting // in no order
}

// ByPriority has a time for each priority, from batch up. Each leaves out the steps of lower ones.
type ByPriority [wire.Urgent - wire.Batch + 1]time.Duration

// Waiting counts the builds of one user and priority that have steps in line.
type Waiting struct {
	User     string
	Priority wire.Priority
	Builds   int
}

// A Backlog is the pressure that one more build would add to.
type Backlog struct {
	Steps   int           // in all pools
	Turn    time.Duration // until a newcomer gets a slot, in the largest pool
	PerTurn time.Duration // for each user that it waits for
	Behind  time.Duration // see Line; the mean of all pools, by their slots

	// Of the pool in which a user has most builds waiting:
	Builds   int           // of that user, with steps in line
	Standing time.Duration // since the line was last empty
	Drain    time.Duration // how long all of it will take
}

// Backlog returns that for a build of a user. Builds of lower priorities are not in its way.
func (q Queues) Backlog(user string, priority wire.Priority) Backlog {
	backlog, mostSlots := Backlog{Steps: q.Steps, Behind: q.behind(priority)}, -1
	for _, line := range q.Lines {
		if line.Slots > mostSlots {
			mostSlots, backlog.Turn, backlog.PerTurn = line.Slots, line.Turns[priority-wire.Batch], line.PerTurn
		}
		builds := 0
		for _, waiting := range line.Waiting {
			if waiting.User == user && waiting.Priority >= priority {
				builds += waiting.Builds
			}
		}
		if builds > backlog.Builds {
			at := priority - wire.Batch
			backlog.Builds, backlog.Standing, backlog.Drain = builds, line.Standing[at], line.Drain[at]
		}
	}
	return backlog
}

func (q Queues) behind(priority wire.Priority) time.Duration {
	var sum, slots float64
	for _, line := range q.Lines {
		sum, slots = sum+float64(line.Slots)*float64(line.Behind[priority-wire.Batch]), slots+float64(line.Slots)
	}
	return time.Duration(sum / max(slots, 1))
}
