package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// action is a scenario at a gateway. Several clients meet in each action, and some first offer a result of their own.
func (l *load) action(s session, rng *rand.Rand) error {
	n := int(l.actions.Add(1))
	job := workload.Job{Run: l.run, Shape: "action", Revision: n/3 + rng.IntN(2)}
	if rng.IntN(4) == 0 {
		job.Revision = rng.IntN(job.Revision + 1)
	}
	if rng.IntN(8) == 0 {
		job.Flaw = "step_failed"
	}
	s.turnToGateway(rng.IntN(len(s.client.Gateways)))
	if rng.IntN(4) == 0 {
		s.act(record.OpForge, job)
	}
	if rng.IntN(4) == 0 {
		l.readLate(s, s.act(record.OpUpload, workload.Job{Run: l.run, Shape: "upload", Revision: n}))
	}
	var result record.Event
	if rng.IntN(4) > 0 {
		result = s.act(record.OpLookUp, job)
	}
	if !record.Answer[record.Action](result).Cached {
		result = s.act([]record.Op{record.OpExecute, record.OpResume}[rng.IntN(2)], job)
	}
	l.readLate(s, result)
	return s.err
}

// readLate reads the files of a call again near the end of their retention time, through the next gateway.
func (l *load) readLate(s session, call record.Event) {
	if l.retention == 0 {
		return
	}
	l.later(l.retention*9/10-time.Since(call.Start), func() error {
		s.turnToGateway(1)
		s.client.Site = l.client.Site
		for _, file := range call.Files {
			if err := s.client.ReadBlob(s.ctx, file); err != nil {
				return err
			}
		}
		return nil
	})
}

// turnToGateway moves on by so many gateways.
func (s *session) turnToGateway(turns int) {
	all := s.client.Gateways
	s.client.Gateways = slices.Concat(all[turns:], all[:turns])
}

func (s *session) act(op record.Op, job workload.Job) (e record.Event) {
	if s.err == nil {
		e, s.err = s.client.Act(s.ctx, op, job)
	}
	return e
}
