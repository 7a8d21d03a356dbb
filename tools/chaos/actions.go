package main

import (
	"math/rand/v2"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// action is a scenario at a gateway. Several clients meet in each action, and some first offer a result of their own.
func (l *load) action(s session, rng *rand.Rand) error {
	job := workload.Job{Run: l.run, Shape: "action", Revision: int(l.actions.Add(1))/3 + rng.IntN(2)}
	if rng.IntN(4) == 0 {
		job.Revision = rng.IntN(job.Revision + 1)
	}
	if rng.IntN(8) == 0 {
		job.Flaw = "step_failed"
	}
	if rng.IntN(4) == 0 {
		s.act(record.OpForge, job)
	}
	if rng.IntN(4) == 0 || !s.act(record.OpLookUp, job).Cached {
		s.act(record.OpExecute, job)
	}
	return s.err
}

func (s *session) act(op record.Op, job workload.Job) record.Action {
	var e record.Event
	if s.err == nil {
		e, s.err = s.client.Act(s.ctx, op, job)
	}
	return record.Answer[record.Action](e)
}
