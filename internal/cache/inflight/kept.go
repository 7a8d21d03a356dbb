package inflight

import "time"

// Nothing tells a new connection behind a slow link from one on a sound link, and room cannot be taken back. So the
// kept room is only for those that have passed a trial, which holds no room. See journal/bytes-in-flight.md.
const (
	// keptShare lets a connection take one part in so many of what is free in the kept room.
	keptShare = 4
	// passLife is how long a link counts as quick after its trial.
	passLife = 30 * time.Second
	// A line moves while the common room gives back movingBytes in each spell. Trials would only add to that load.
	movingBytes, spell = 64 << 20, time.Second
	// briefWait is not worth a trial.
	briefWait = 250 * time.Millisecond
)

// A standing is what says whether one direction of a connection needs a trial, or has passed one.
type standing struct {
	asked   time.Time // when its waiting claim came; zero if there is none
	refused time.Time // when bytes that cannot wait last got no room
	passed  time.Time
}

// A turnover follows how fast a line moves.
type turnover struct {
	bytes int64     // given back since moved
	moved time.Time // when they last came to movingBytes
}

func (t *turnover) turn(bytes int64) {
	if t.bytes += bytes; t.bytes >= movingBytes {
		t.bytes, t.moved = 0, time.Now()
	}
}

func (s *standing) isQuick() bool { return !s.passed.IsZero() && time.Since(s.passed) < passLife }

func (c *claim) fitsKept() bool {
	f, free := &c.ways[c.way], c.budget.keptEachWay-c.budget.ways[c.way].kept
	return c.bytes <= free && f.kept*keptShare < free && f.isQuick()
}

// NeedsTrial reports whether the connection gets no room at all, in a line that hardly moves, and has passed no trial.
func (a *Account) NeedsTrial(way Way) bool {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	f := &a.ways[way]
	waits := !f.asked.IsZero() && time.Since(f.asked) >= briefWait || time.Since(f.refused) < spell
	return waits && f.holding == holding{} && !f.isQuick() && time.Since(a.budget.ways[way].moved) > spell
}

// Pass opens the kept room to the connection, whose link has just been quick.
func (a *Account) Pass(way Way) { a.budget.change(func() { a.ways[way].passed = time.Now() }) }
