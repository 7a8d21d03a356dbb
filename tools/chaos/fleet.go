package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/audit"
	"github.com/quarrylabs/quarry/tools/chaos/faults"
	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// watched records each process of each step of a play, whose faults cost no run. So every extra run needs a reason.
func (s settings) watched(ctx context.Context, play func(*farm)) (*audit.Verdict, error) {
	s.loopback = true
	return s.local(ctx, func(cluster *faults.Cluster) proof {
		return func(ctx context.Context, client record.Client) (*audit.Verdict, error) {
			if err := cluster.Reconfigure("builder", "memory_bytes", workload.BuilderMebibytes<<20); err != nil {
				return nil, err
			}
			if err := (faults.Schedule{Cluster: cluster, Client: client}).Ready(ctx, 0); err != nil {
				return nil, err
			}
			f := &farm{session{ctx: ctx, client: client}, cluster, s.shape.Builders * s.shape.Slots}
			if play(f); f.err != nil {
				return nil, f.err
			}
			return s.check(ctx, client)
		}
	})
}

func (s settings) fleet(f *farm) {
	f.count(f.stops)
	f.count(f.shares)
	f.count(f.memory)
	rng := rand.New(rand.NewPCG(s.seed, 0))
	for i := range s.starvings {
		f.count(func() { f.starve(rng, record.Starving, i%3 == 2, timed) })
	}
}

type farm struct {
	session
	cluster *faults.Cluster
	slots   int
}

func (f *farm) schedule() faults.Schedule {
	return faults.Schedule{Cluster: f.cluster, Client: f.client}
}

// count records the runs of an episode: those that were seen, and how many the builders tell of.
func (f *farm) count(episode func()) {
	e := record.Event{Op: record.OpCount, Start: time.Now(), Slots: f.slots}
	before, stop := f.executions(), f.cluster.WatchRuns(f.client.Log)
	episode()
	e.Runs = f.executions() - before
	stop()
	e.End = time.Now()
	voids, err := f.cluster.VoidRuns(e.Start)
	for _, event := range append(voids, e) {
		f.client.Log.Add(event)
	}
	f.err = errors.Join(f.err, err)
}

func timed(priority string, steps, seconds int) workload.Job {
	run := cryptorand.Text()[:8]
	return workload.Job{
		Run: run, Shape: workload.Timed, Revision: steps, Seconds: seconds,
		User: "operator", Key: run, Detach: true, Priority: priority,
	}
}

func (s *session) await(builds ...record.Build) {
	for _, build := range builds {
		s.ask(record.OpWait, build.ID)
	}
}

// stops has three builds in turn find every slot taken by batch steps, which may be stopped for only two.
func (f *farm) stops() {
	batch := f.submit(timed("batch", f.slots, 8))
	for _, priority := range []string{"normal", "urgent", "normal"} {
		time.Sleep(time.Second)
		f.await(f.submit(timed(priority, f.slots-1, 1)))
	}
	f.await(batch)
}

// shares has lower priorities come behind an urgent build that could keep the farm to itself.
func (f *farm) shares() {
	f.await(f.submit(timed("urgent", 7*f.slots, 1)), f.submit(timed("normal", 3, 1)), f.submit(timed("batch", 3, 1)))
}

func (f *farm) memory() {
	job := timed("normal", f.slots, 1)
	job.Mebibytes = workload.BuilderMebibytes * 2 / 5
	f.await(f.submit(job))
}

// starve keeps up to half of the slots busy, while one builder or all get almost no processor time.
func (f *farm) starve(rng *rand.Rand, kind string, all bool, newJob func(string, int, int) workload.Job) {
	var users errgroup.Group
	starving, over := context.WithCancel(f.ctx)
	for range 2 {
		s := f.session
		users.Go(func() error {
			for s.err == nil && starving.Err() == nil {
				s.await(s.submit(newJob("normal", max(f.slots/4, 1), 2)))
			}
			return s.err
		})
	}
	users.Go(func() error {
		defer over()
		time.Sleep(3 * time.Second) // for the leader to learn what such a step takes
		return f.schedule().Starve(f.ctx, rng, kind, all)
	})
	f.err = users.Wait()
}
