package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// retry is a scenario of a job that is retried with --again, each time by two commands at once. Its builds always
// fail, fail by chance, or run until they are cancelled.
func (l *load) retry(s session, rng *rand.Rand) error {
	n := int(l.retries.Add(1))
	job := workload.Job{
		Run: l.run + "-retried", Shape: workload.Tree, Revision: n,
		User: users[rng.IntN(len(users))], Key: fmt.Sprint(l.run, "-retry-", n), Detach: true,
	}
	switch rng.IntN(3) {
	case 0:
		job.Endless = true
	case 1:
		job.Flaw = "step_failed"
	default:
		job.Shape, s.client.Reports = workload.Coin, true
	}
	first := job
	if job.Flaw != "" { // the key must go on naming a later build, once this one is forgotten
		first.Retain = l.retain
	}
	builds := []record.Build{s.submit(first)}

	var last time.Time
	for job.Again = true; ; {
		if job.Endless && rng.IntN(2) == 0 {
			builds = append(builds, s.submit(job)) // too early
		}
		if !s.end(job, builds) {
			return s.err
		}
		if !last.IsZero() && rng.IntN(2) == 0 {
			break
		}
		last = time.Now()
		builds = s.submitTwice(job)
	}

	job.Again = false
	if s.submit(job); l.retention > 0 && job.Shape != workload.Coin { // which may never have been replaced
		l.later(l.retention*3/4-time.Since(last), func() error {
			s.client.Site = l.client.Site
			s.submit(job)
			return s.err
		})
	}
	return s.err
}

// end waits for a job's builds, or cancels them if they are endless. It reports whether all have ended.
func (s *session) end(job workload.Job, builds []record.Build) bool {
	op, ended := record.OpWait, true
	if job.Endless {
		op = record.OpCancel
	}
	for _, build := range builds {
		ended = build.ID != "" && record.Answer[record.Build](s.ask(op, build.ID)).Ended() && ended
	}
	return ended
}

func (s *session) submitTwice(job workload.Job) []record.Build {
	var twin sync.WaitGroup
	other, builds := *s, make([]record.Build, 2)
	twin.Go(func() { builds[0] = other.submit(job) })
	builds[1] = s.submit(job)
	twin.Wait()
	s.err = errors.Join(s.err, other.err)
	return builds
}
