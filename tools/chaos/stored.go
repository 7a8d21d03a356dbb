package main

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// usesOfAnImage take it past the time by which it would be collected if they did not keep it.
const usesOfAnImage = 2

// store puts an image of its own, which then only its uses keep: builds, new actions, or hits at a gateway.
// Each comes late in the retention time of the one before, and so does a last fetch.
func (l *load) store(s session) error {
	n := int(l.images.Add(1))
	job := workload.Job{Run: fmt.Sprint(l.run, "-stored-", n), Shape: workload.Rooted, User: "operator"}
	put, err := s.client.Put(s.ctx, job)
	if job.Reference = record.Answer[record.Stored](put).Reference; err != nil || put.Exit != 0 {
		return err
	}
	op := record.OpBuild
	if s.client.Bazelrc != "" {
		op = []record.Op{record.OpBuild, record.OpExecute, record.OpLookUp}[n%3]
		s.act(record.OpExecute, job)
	}
	s.submit(job.OnLackingImage())
	l.useLate(s, op, job, put.Start, usesOfAnImage)
	return s.err
}

func (l *load) useLate(s session, op record.Op, job workload.Job, lastUse time.Time, usesLeft int) {
	l.later(l.retention*9/10-time.Since(lastUse), func() error {
		if usesLeft == 0 {
			for _, digest := range job.ImageDigests(job.Reference) {
				s.ask(record.OpCat, digest)
			}
			return s.err
		}
		if op != record.OpLookUp {
			job.Revision += workload.Images // other work on the same image
		}
		var use record.Event
		if op == record.OpBuild {
			use = s.send(job)
		} else if use = s.act(op, job); op == record.OpLookUp && use.Files == nil {
			use = s.act(record.OpExecute, job) // which has the hit, if a look-up tries only pinned images
		}
		if use.Files != nil {
			l.useLate(s, op, job, use.Start, usesLeft-1)
		}
		return s.err
	})
}
