package owner

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/message"
)

// A shard has credit for a few thousand wants on their way. It returns once the cells have dealt with them, and goes
// back behind their answers. So a slow cell, or a shard that is slow to take answers, stops the shard's line. But a
// silent cell is not waited for, or the builders of all others would stand idle until it is replaced.

// silentAfter is three ticks, in each of which a cell that owes a reply would have sent something.
const silentAfter = 3 * TickInterval

type credit struct {
	used  int      // by the wants since the last batch
	owing []*batch // in order
}

// A batch is wants whose credit returns together.
type batch struct {
	wants int
	sent  time.Duration
	cells []int // those that have yet to deal with them
	taken bool  // by some cell
}

func (s *ShardOwner) useCredit(wants int) {
	c := &s.credit
	if c.used += wants; c.used < shard.WantsPerReport {
		return
	}
	b := &batch{wants: c.used, sent: s.owner.now}
	c.used, c.owing = 0, append(c.owing, b)
	for number := range s.owner.cells {
		b.cells = append(b.cells, number)
		s.owner.cells[number].questions.Ask(message.BuildQuestion{Topic: message.Nothing}, func(message.BuildReply) {
			b.cells, b.taken = slices.DeleteFunc(b.cells, func(other int) bool { return other == number }), true
		})
	}
}

func (s *ShardOwner) returnCredit() {
	s.credit.owing = slices.DeleteFunc(s.credit.owing, func(b *batch) bool {
		isAwaited := func(cell int) bool { return s.owner.now-max(b.sent, s.cells.all[cell].spoke) < silentAfter }
		if !b.taken || slices.ContainsFunc(b.cells, isAwaited) {
			return false
		}
		s.outbox().Taken += b.wants
		return true
	})
}
