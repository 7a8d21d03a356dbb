package fleet

import (
	"log/slog"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
)

// A failure is refuted when its step then passes on another builder. Flaky tests do that to every builder now and
// then, so one rests only when over a third of its steps go that way, and three at least. At most half of a pool rest.
const (
	// A refuted failure adds refutedWeight to a builder's score, and a step that passes there takes one away.
	refutedWeight = 2
	restingScore  = 3 * refutedWeight
)

// A credit is the record of one builder's refuted failures.
type credit struct {
	score      int           // from 0 to restingScore
	rest       time.Duration // the latest, since its score was last 0; at most longestRest
	restsUntil time.Duration // when that ends
	rests      bool          // it gets no step
}

// Refuted reports whether some of b's failures still count against it.
func (b *Builder[B, P]) Refuted() bool { return b.credit.score > 0 }

// Sidelined reports whether b is kept from work for longer than a step should wait for it.
func (b *Builder[B, P]) Sidelined() bool {
	return b.credit.rests || b.punctuality.limited || b.health.lastResort
}

// Refute notes that a step which failed on b has passed on another builder.
func (f *Fleet[B, P]) Refute(b *Builder[B, P]) {
	c := &b.credit
	if c.score = min(c.score+refutedWeight, restingScore); c.score < restingScore || c.rests || !b.canBeSpared() {
		return
	}
	c.rest = min(max(2*c.rest, shortestRest), longestRest)
	c.rests, c.restsUntil = true, f.now+c.rest
	slog.Warn("resting a builder, since steps that fail there pass on others", "builder", b.Name, "rest", c.rest)
	b.rerank()
	f.workSource.Left(b, b.Pool)
}

// canBeSpared reports whether half of b's pool would be left at work without it, with a builder as large among them.
func (b *Builder[B, P]) canBeSpared() bool {
	if b.Pool == nil {
		return false
	}
	working, widest := b.Pool.freeOf(message.Sidelined, b)
	return widest >= b.Slots && 2*working >= b.Pool.FarmMembers()
}

// NotePassed notes that a step has passed on b. If it had failed on another, then b is no worse than the others.
func (b *Builder[B, P]) NotePassed(failedElsewhere bool) {
	c := &b.credit
	if c.score = max(c.score-1, 0); failedElsewhere || c.score == 0 {
		c.score, c.rest = 0, 0
	}
}

// endRest lets b work again when its time is up, or when its pool has come to need it.
func (f *Fleet[B, P]) endRest(b *Builder[B, P], everySecond bool) {
	if c := &b.credit; c.rests && everySecond && (f.now >= c.restsUntil || b.Pool != nil && !b.canBeSpared()) {
		c.rests = false
		b.rerank()
	}
}
