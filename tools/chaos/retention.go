package main

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// revisionsBack is how far back a job may reach. At the usual pace that is several short retention times.
const revisionsBack = 200

// age turns some jobs into bulky ones, and some into ones that were built long ago, whose hits race with collection.
func age(job *workload.Job, rng *rand.Rand) {
	if job.Shape != workload.Tree || job.Flaw != "" || job.Endless {
		return // a Witness could not be made again
	}
	if rng.IntN(3) == 0 {
		job.Shape = workload.Bulk
	}
	if rng.IntN(2) == 0 {
		job.Revision -= rng.IntN(min(job.Revision, revisionsBack) + 1)
	}
}

// shorten has a third of the jobs that can be made again ask to be kept for less time. Their neighbours share steps
// with them, and must keep those for the whole time. Such a job has no key, which would soon name another build.
func (l *load) shorten(s session, job *workload.Job, rng *rand.Rand) {
	repeatable := job.Shape == workload.Tree || job.Shape == workload.Bulk || job.Shape == workload.Observed
	if repeatable && !job.Detach && s.client.Program == l.newest() && rng.IntN(3) == 0 {
		job.Retain, job.Key = l.retain, ""
	}
}

// revisit fetches all of a build again near the end of its retention time. Now and
// then it comes long after, to show that something is collected.
func (l *load) revisit(s session, job workload.Job, id string, submitted time.Time, rng *rand.Rand) {
	kept := cmp.Or(job.Retain, l.retention)
	wait := kept * 9 / 10
	if rng.IntN(10) == 0 {
		wait = kept + l.retention
	}
	l.later(wait-time.Since(submitted), func() error {
		s.client.Site = l.client.Site
		s.fetchAll(id)
		return s.err
	})
}

func (s *session) fetchAll(id string) {
	if record.Answer[record.Build](s.ask(record.OpWait, id)).State != record.Succeeded {
		return
	}
	steps, _ := record.Lines[record.Step](s.ask(record.OpSteps, id))
	for _, step := range steps {
		for _, digest := range step.Digests() {
			s.ask(record.OpCat, digest)
		}
	}
}
