package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Fair shares give a newcomer a slot at once, however much waits. But most builds need a rebuild that others began,
// and if those come faster than the builders finish them, all wait ever longer. This file measures that for admission.
// What one build waits for is left out, since no refusal shortens a lone rebuild or a storm of one commit. And a few
// users cannot put a pool behind, since each has only a share of it. See journal/full-farms.md.
const (
	usersBehind = 16
	// fullMemory bridges the moments in which a full pool has room.
	fullMemory = time.Second
)

// A fullness is a time in which a pool runs all the steps that it can.
type fullness struct {
	line
	until time.Duration
}

// noteFullness comes at each tick. Steps that only wait for their pace do not fill a pool.
func (pc *pacer) noteFullness(p *pool) {
	if p.Work.queued == 0 || hasSpare(p) && !p.Overloaded() && !pc.results.credit.short {
		return
	}
	if pc.now > p.Work.full.until {
		p.Work.full.line = line{since: pc.now}
	}
	p.Work.full.until = pc.now + fullMemory
}

// behind returns message.Line.Behind for builds of a priority below urgent.
func (in *inspector) behind(p *pool, priority wire.Priority) time.Duration {
	full, steps := &p.Work.full, int(p.Work.demand.Count)
	if priority > wire.Batch {
		steps = p.Work.aboveBatch
	}
	if in.now > full.until || steps <= p.Slots {
		return 0
	}
	users, most := map[string]bool{}, 0
	for _, b := range in.builds {
		if b.priority >= priority && b.inLine.waiting > manySteps {
			if most = max(most, b.inLine.waiting); len(users) < usersBehind {
				users[b.user] = true
			}
		}
	}
	if len(users) < usersBehind {
		return 0
	}
	return min(full.timeFor(max(steps-most, 0), p.Slots, in.now), in.now-full.since)
}
