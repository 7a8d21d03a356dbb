// Package stopwatch dates the ledger's entries without the time of day, which may be wrong.
//
// It never runs ahead of real time: two entries, or an entry and a rule of quarantine, are at least as far apart as
// their readings. Where it may have fallen behind, it says so with a break.
//
// Each term has its own stopwatch, which is its leader's uptime plus an offset. Other schedulers keep a copy on their
// own uptime, which a message's delay can only put behind. A new leader goes on from its copy, and so counts the time
// without a leader. But a copy from before the term of its last log entry is of no use, since that term's leader may
// have lost time. See journal/bugs/quarantine-reaches-back.md.
package stopwatch

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// unplaced is a break that the next leader is to put after all the facts that it finds.
	unplaced = math.MaxUint64
	// Two machines' uptimes drift apart by at most one part in driftDivisor.
	driftDivisor = 1000
	// keptWithin is how much a restart may lose.
	keptWithin = 10 * time.Millisecond
)

// An Anchor ties a term's stopwatch to one boot of a machine.
type Anchor struct {
	Term   uint64        // 0 if there is none
	Offset time.Duration // the reading less the uptime
	Break  uint64        // as in step.Rule
}

// A Clock is a machine's time since its boot.
type Clock interface {
	// Uptime is safe for concurrent use.
	Uptime() time.Duration
	// Keep tries to have Kept return the anchor to later processes, until the machine boots again.
	Keep(Anchor)
	Kept() Anchor
}

// A Stopwatch belongs to one goroutine, though any may Read.
type Stopwatch struct {
	clock     Clock
	anchor    atomic.Pointer[Anchor]
	kept      Anchor
	corrected time.Duration // the uptime at which it last took the leader's reading
}

// New goes on from what the clock has kept.
func New(clock Clock) *Stopwatch {
	s := &Stopwatch{clock: clock, kept: clock.Kept()}
	s.set(s.kept)
	return s
}

func (s *Stopwatch) set(a Anchor) {
	s.anchor.Store(&a)
	if a.Term != s.kept.Term || a.Break != s.kept.Break || (a.Offset-s.kept.Offset).Abs() > keptWithin {
		s.kept = a
		s.clock.Keep(a)
	}
}

// Read returns the present reading.
func (s *Stopwatch) Read() *wire.StopwatchReading {
	a, now := s.anchor.Load(), s.clock.Uptime()
	return &wire.StopwatchReading{Term: a.Term, Counted: int64(now + a.Offset), Break: a.Break, Uptime: int64(now)}
}

// Hear takes another scheduler's reading: the leader's, or anyone's while there is none. term is this node's.
func (s *Stopwatch) Hear(reading *wire.StopwatchReading, term uint64, fromLeader bool) {
	own, now := *s.anchor.Load(), s.clock.Uptime()
	heard := Anchor{reading.GetTerm(), time.Duration(reading.GetCounted()) - now, reading.GetBreak()}
	if trip := now - time.Duration(reading.GetEcho()); reading.GetEcho() == 0 || trip.Abs() > step.PromptTrip {
		heard.Break = unplaced
	}
	var drift time.Duration
	if fromLeader {
		drift = (now - s.corrected) / driftDivisor
	}
	switch {
	case heard.Term == 0 || heard.Term > term:
		return
	case heard.Term > own.Term || own.Term > term: // the latter was another ledger's
	case heard.Term < own.Term:
		return
	case heard.Offset < own.Offset-drift: // it was longer on the way than an earlier one
		own.Break = min(own.Break, heard.Break)
		s.set(own)
		return
	default:
		heard.Break = min(own.Break, heard.Break)
	}
	if s.set(heard); fromLeader {
		s.corrected = now
	}
}

// Elected says that this node has won a term, with a log that ends in lastTerm.
func (s *Stopwatch) Elected(term, lastTerm uint64) {
	a := *s.anchor.Load()
	if a.Term == 0 || a.Term < lastTerm || a.Term >= term {
		a = Anchor{Offset: -s.clock.Uptime(), Break: unplaced}
	}
	a.Term = term
	s.set(a)
}

// Lead follows Elected once the log is applied. It gives the last reading in the ledger, and the last fact's index.
func (s *Stopwatch) Lead(last step.Ticks, facts uint64) {
	a := *s.anchor.Load()
	a.Offset, a.Break = max(a.Offset, last.Duration()-s.clock.Uptime()), min(a.Break, facts)
	s.set(a)
}
