package leader

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

const (
	// bytesPerStep is about what the leader holds for each step that waits.
	bytesPerStep = 1 << 10
	// lineTicks is for how long a line must stand, so that a burst is not taken for overload.
	lineTicks = int(2 * time.Second / TickInterval)
	// delayTicks is the same for a delay. It leaves the time to replace a host that alone is late.
	delayTicks = int(3 * time.Second / TickInterval)
)

func (l *Leader) pressure(s *submission) admission.Pressure {
	backlog := l.queues().Backlog(s.user(), s.accepted.GetRequest().GetPriority())
	pressure := admission.Pressure{
		NoRoom: l.config.Caches.Refuses(s.user()), LedgerWait: l.host.Backlog(),
		Memory:        max(l.least(func(e *Evaluator) float64 { return e.load.Memory }), float64(backlog.Steps)*bytesPerStep/float64(l.stepsBytes())),
		WaitingBuilds: backlog.Builds, Standing: backlog.Standing, Drain: backlog.Drain, Turn: backlog.Turn,
		PerTurn: backlog.PerTurn,
	}
	if len(l.lines) == lineTicks {
		pressure.EvaluationLine = slices.Min(l.lines)
	}
	return pressure
}

// noteLine keeps, for each of the last ticks, the shortest line for any evaluator's processors.
func (l *Leader) noteLine() {
	l.lines = append(l.lines, l.least(func(e *Evaluator) float64 { return float64(e.load.Queued) / float64(max(e.load.Processors, 1)) }))
	l.lines = l.lines[max(len(l.lines)-lineTicks, 0):]
}

// noteDelay tells the gate how long work has had to wait in three quarters of the last ticks: for the slowest cell, or
// for the copy of the ledger that the best-placed evaluator goes by. Only a busy leader can put that down to its load.
func (l *Leader) noteDelay() {
	delay := l.least(func(e *Evaluator) float64 { return float64(max(e.load.CellWait, e.lag-2*TickInterval)) })
	if !l.IsBusy() {
		delay = 0
	}
	l.delays = append(l.delays[max(len(l.delays)-delayTicks+1, 0):], time.Duration(delay))
	l.gate.NoteDelay(TickInterval, slices.Sorted(slices.Values(l.delays))[len(l.delays)/4])
}

// least measures the evaluator that is best off, since that one would get the next build.
func (l *Leader) least(measure func(*Evaluator) float64) (least float64) {
	first := true
	for _, e := range l.evaluators {
		if e.serves() && (e.trouble == 0 || l.isOnlyLate(e)) && !l.isSpared(e) && (first || measure(e) < least) {
			least, first = measure(e), false
		}
	}
	return least
}

// stepsBytes returns the memory for steps that wait. They lie in the cells, all may fall into one, and any
// scheduler may come to host that. So the smallest decides, even while it is away, until it is removed.
func (l *Leader) stepsBytes() int64 {
	least := l.config.StepsBytes
	for _, e := range l.evaluators {
		if 0 < e.stepsBytes && e.stepsBytes < least && l.config.Caches.members().Find(trust.RoleScheduler, e.name) != nil {
			least = e.stepsBytes
		}
	}
	return least
}

// allow tells an evaluator of its part of the memory for steps that wait.
func (l *Leader) allow(e *Evaluator) {
	if allowance := l.stepsBytes() / int64(len(l.evaluators)); allowance != e.allowance {
		e.allowance, e.outbox().Allowance = allowance, allowance
	}
}
