package leader

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader/admission"
)

// This file measures what waits for each evaluator. It goes by the stopwatch, since a full loop drops ticks.

const (
	// delayTicks is for how long a delay must stand. That leaves the time to replace a host that alone is late.
	delayTicks = int(2 * time.Second / TickInterval)
	// leastWait is two ticks, the least that can be told from none.
	leastWait = 2 * TickInterval
	// longestTick leaves out a pause of the leader, after which all its news is old.
	longestTick = 5 * TickInterval
	// lineLingers is how long an evaluator counts as full after a build was in its line.
	lineLingers = time.Second
)

type line struct {
	admission.Line
	builds  int             // that have stood in it for leastWait
	wait    time.Duration   // the longest of those
	lingers time.Duration   // until when, on the leader's clock of ticks
	delays  []time.Duration // the last delayTicks of them
}

// isInLine reports whether a build waits for the schedulers, and not for builders or the cache.
func (b *Build) isInLine() bool {
	return b.Status.Activity == shard.AwaitingProcessor || b.Status.Activity == shard.AwaitingMemory
}

// isHeldUp reports whether a build is in line, or is slow since others are. One that seems to read from the cache
// mostly waits for another's page, and on a full evaluator all may do that at once.
func (b *Build) isHeldUp(sinceLine time.Duration) bool {
	switch b.Status.Activity {
	case shard.Evaluating:
		return sinceLine == 0
	case shard.ReadingCache, shard.WritingCache, shard.CheckingCache:
		return sinceLine < lineLingers
	}
	return b.isInLine()
}

func (l *Leader) measureLines() {
	now := l.host.Stopwatch()
	elapsed := min(max(now-l.measured, 0), longestTick)
	l.measured = now
	for _, e := range l.evaluators {
		if e.serves() {
			l.measureWaits(e, elapsed)
			e.measureDelay(l.IsBusy())
		}
	}
	var next line
	if e := l.wouldGet(nil); e != nil {
		next = e.line
	}
	l.workload.backedUp = len(next.Overdue) > 0
	if wait := max(next.wait, next.Delay); wait >= leastWait {
		l.gate.Pass(elapsed, wait)
	} else {
		l.gate.Pass(elapsed, 0)
	}
	if l.IsBusy() && (l.workload.backedUp || l.gate.IsOverdue(next.Line, admission.Class{})) {
		l.budget.noteOverload(l.now)
	}
}

func (l *Leader) measureWaits(e *Evaluator, elapsed time.Duration) {
	builds, patience := e.sorted(), l.gate.Patience()
	if slices.ContainsFunc(builds, (*Build).isInLine) {
		e.line.lingers = l.now + lineLingers
	}
	sinceLine := l.now + lineLingers - e.line.lingers
	e.line.builds, e.line.wait, e.line.Overdue = 0, 0, map[admission.Class]int{}
	for _, b := range builds {
		if !b.isHeldUp(sinceLine) {
			b.waited = max(min(b.waited, patience)-elapsed, 0) // one that gets only short turns is as good as in line
			continue
		}
		if b.waited += elapsed; b.waited < leastWait {
			continue
		}
		if e.line.builds, e.line.wait = e.line.builds+1, max(e.line.wait, b.waited); !b.approached {
			b.approached = true
			l.gate.NoteApproach(l.now - b.since)
		}
		if b.waited >= patience {
			e.line.Overdue[b.class()]++
		}
	}
}

// measureDelay takes the wait for the slowest cell, or for the copy of the ledger. Only a busy leader can put that down
// to its load.
func (c *connection) measureDelay(busy bool) {
	delay := max(c.load.CellWait, c.lag-leastWait)
	if !busy {
		delay = 0
	}
	c.line.delays = append(c.line.delays[max(len(c.line.delays)-delayTicks+1, 0):], delay)
	c.line.Delay = slices.Min(c.line.delays)
}
