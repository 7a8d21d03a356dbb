package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// starved starves all builders at once, so that no step is due a backup. Every other time it spares their steps,
// whose own time limits then have no excuse.
func (s settings) starved(f *farm) {
	rng := rand.New(rand.NewPCG(s.seed, 0))
	for i := range s.starvings {
		kind := []string{record.Choking, record.Starving}[i%2]
		f.count(func() { f.starve(rng, kind, true, limited) })
	}
}

func limited(priority string, steps, seconds int) workload.Job {
	job := timed(priority, steps, seconds)
	job.Limited = true
	return job
}

// crowd has many builds wait for the same steps, while all schedulers restart three times.
func (s settings) crowd(f *farm) {
	f.count(func() {
		job := limited("normal", f.slots, int(s.duration.Seconds()))
		builds, rng := f.gather(job, s.clients, s.crowding), rand.New(rand.NewPCG(s.seed, 0))
		for round := 0; round < 3 && f.err == nil; round++ {
			f.err = f.schedule().RestartSchedulers(f.ctx, rng)
		}
		f.await(builds...)
	})
}

// gather submits a job up to so many times, in the first half of its steps' time.
func (f *farm) gather(job workload.Job, clients, most int) []record.Build {
	var group errgroup.Group
	group.SetLimit(clients)
	builds, n := make([]record.Build, most), 0
	for end := time.Now().Add(time.Duration(job.Seconds) * time.Second / 2); n < most && time.Now().Before(end); n++ {
		s, own, build := f.session, job, &builds[n]
		own.User, own.Key = users[n%len(users)], fmt.Sprint(job.Run, "-", n)
		group.Go(func() error {
			*build = s.submit(own)
			return s.err
		})
	}
	f.err = group.Wait()
	return builds[:n]
}
