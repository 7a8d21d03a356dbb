package leader

import (
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// bytesPerStep is about what the leader holds for each step that waits.
const bytesPerStep = 1 << 10

func (l *Leader) pressure(s *submission) admission.Pressure {
	backlog := l.queues().Backlog(s.user(), s.accepted.GetRequest().GetPriority())
	pressure := admission.Pressure{
		NoRoom: l.config.Caches.Refuses(s.user()), LedgerWait: l.host.Backlog(),
		Memory:        float64(backlog.Steps) * bytesPerStep / float64(l.stepsBytes()),
		WaitingBuilds: backlog.Builds, Standing: backlog.Standing, Drain: backlog.Drain, Turn: backlog.Turn,
		PerTurn: backlog.PerTurn, Behind: backlog.Behind,
	}
	if e := l.wouldGet(s.accepted.GetRequest()); e != nil {
		pressure.Memory, pressure.Line = max(pressure.Memory, e.load.Memory), e.line.Line
	}
	return pressure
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
