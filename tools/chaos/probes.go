package main

import (
	"fmt"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// probe builds a new step with time limits of its own.
func (l *load) probe(s session) error {
	n := int(l.probes.Add(1))
	job := workload.Job{Run: l.run, Shape: workload.Probing, Revision: n, User: "prober", Key: fmt.Sprint(l.run, n)}
	if build := s.submit(job); build.Ended() {
		s.ask(record.OpSteps, build.ID)
	} else if build.ID != "" {
		s.ask(record.OpWait, build.ID)
	}
	return s.err
}
