package main

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/faults"
	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

var users = []string{"ada", "bob", "chen", "dee dee"}

var priorities = []string{"", "batch", "", "batch", "urgent"}

// load is a number of clients that each run one scenario after another.
type load struct {
	client         record.Client
	sites          []record.Site // among which the clients are spread
	programs       []string      // and so they are among these releases
	seed           uint64
	clients        int
	probers        int            // further clients, which only probe
	pause          time.Duration  // the mean rest between one client's scenarios
	retention      time.Duration  // 0 if nothing will be collected
	retain         time.Duration  // that some builds ask for, or 0
	mirror         string         // its address, if there is one
	bucket         *faults.Bucket // if there is one to damage
	again, history bool
	upgraded       func() bool // whether the cluster has what only the newest release can do

	later func(time.Duration, func() error) // acts at a later time, unless the load has ended
	run   string

	scenarios, actions, probes, images, damages, fetches, retries atomic.Int64
}

// until starts scenarios until stop is closed, and returns when the last has ended.
func (l *load) until(ctx context.Context, stop <-chan struct{}) error {
	l.run = cryptorand.Text()[:8]
	group, ctx := errgroup.WithContext(ctx)
	repeat := func(rest func() time.Duration, act func() error) {
		group.Go(func() error {
			for {
				if err := act(); err != nil {
					return err
				}
				select {
				case <-stop:
					return nil
				case <-time.After(rest()):
				}
			}
		})
	}
	l.later = func(wait time.Duration, act func() error) {
		group.Go(func() error {
			select {
			case <-stop:
				return nil
			case <-time.After(wait):
				return act()
			}
		})
	}
	for i := range l.clients {
		rng, client := rand.New(rand.NewPCG(l.seed, uint64(i)+1)), l.client
		client.Site, client.Program = l.sites[i%len(l.sites)], l.programs[i%len(l.programs)]
		repeat(func() time.Duration { return time.Millisecond + time.Duration(2*rng.Float64()*float64(l.pause)) },
			func() error { return l.scenario(session{ctx: ctx, client: client}, rng) })
	}
	for range l.probers {
		repeat(func() time.Duration { return l.pause },
			func() error { return l.probe(session{ctx: ctx, client: l.client}) })
	}
	if l.retention > 0 {
		repeat(func() time.Duration { return l.retention / 4 },
			func() error { return l.store(session{ctx: ctx, client: l.client}) })
	}
	for i := 0; l.bucket != nil && i < damagers; i++ {
		repeat(func() time.Duration { return l.retention / 5 },
			func() error { return l.damage(session{ctx: ctx, client: l.client}) })
	}
	rng, r := rand.New(rand.NewPCG(l.seed, 0)), &release{load: l}
	repeat(func() time.Duration {
		return time.Duration(3 * rng.Float64() * float64(cmp.Or(l.retention, 5*time.Second)))
	},
		func() error { return r.revisit(ctx) })
	// Snapshots thin out as the trace grows, so that the record stays linear in it.
	began := time.Now()
	repeat(func() time.Duration { return max(time.Second, time.Since(began)/10) }, func() error {
		_, err := l.client.Ask(ctx, record.OpTrace, record.AllEntries)
		return err
	})
	if l.history {
		client := l.client
		client.Program = l.newest()
		repeat(func() time.Duration { return max(time.Second, time.Since(began)/40) }, func() error {
			if !l.upgraded() {
				return nil
			}
			return askAboutThePast(ctx, client)
		})
	}
	return group.Wait()
}

// scenario submits one job and follows it to its end, as some user might.
func (l *load) scenario(s session, rng *rand.Rand) (err error) {
	if s.client.Bazelrc != "" && rng.IntN(4) == 0 {
		return l.action(s, rng)
	}
	if l.mirror != "" && s.client.Program == l.newest() && rng.IntN(3) == 0 {
		return l.fetch(s, rng)
	}
	if l.again && s.client.Program == l.newest() && l.upgraded() && rng.IntN(3) == 0 {
		return l.retry(s, rng)
	}
	n := int(l.scenarios.Add(1))
	oneIn := func(n int) bool { return rng.IntN(n) == 0 }
	job := workload.Job{
		Run: l.run, Shape: workload.Tree, Revision: n/4 + rng.IntN(3),
		User: users[rng.IntN(len(users))], Key: fmt.Sprint(l.run, "-", n), Detach: oneIn(2),
		Priority: priorities[n%len(priorities)],
	}
	cancel := oneIn(8)
	switch {
	case cancel:
		job.Detach, job.Endless = true, oneIn(2)
	case oneIn(7):
		job.Flaw = workload.Flaws[rng.IntN(len(workload.Flaws))]
	case oneIn(3):
		job.Shape = []workload.Shape{workload.Coin, workload.Rooted, workload.Observed}[n%3]
	case oneIn(2):
		job.Shape = workload.Witness
	}
	if superseded := cancel && oneIn(2); superseded || !cancel && oneIn(4) {
		job.Group = fmt.Sprint("branch-", rng.IntN(2))
	}
	if !cancel && oneIn(6) {
		job.Key = ""
	}

	if l.retention > 0 {
		age(&job, rng)
	}
	if l.retain > 0 {
		l.shorten(s, &job, rng)
	}

	s.client.Reports = job.Shape == workload.Coin
	submitted := time.Now()
	build := s.submit(job)
	if build.ID == "" {
		return s.err
	}
	// Further builds are followed beside this one. While one waits for slots, another may end and be forgotten.
	var others errgroup.Group
	defer func() { err = cmp.Or(err, others.Wait()) }()
	follow := func(own session, act func(*session)) {
		others.Go(func() error {
			act(&own)
			return own.err
		})
	}
	if cancel {
		time.Sleep(time.Duration(rng.IntN(400)) * time.Millisecond)
		if job.Group == "" && s.ask(record.OpCancel, build.ID).Exit != 0 {
			return s.err
		}
	}
	if cancel && job.Group != "" {
		next := job
		next.Endless, next.Key = false, job.Key+"-next"
		if s.submit(next).ID == "" {
			return s.err
		}
		next.Detach = false
		follow(s, func(s *session) { s.submit(next) })
	}
	if job.Key != "" && oneIn(4) {
		again := job
		again.Detach = true
		if again.Clash = oneIn(3); again.Clash {
			again.Revision++
		} else if !job.Endless && oneIn(3) {
			again.User += " too" // the same key, and another build
		}
		if twin := s.submit(again); l.retention > 0 && twin.ID != "" && twin.ID != build.ID {
			follow(s, func(s *session) { s.ask(record.OpWait, twin.ID) }) // the check would come too late
		}
	}
	if !build.Ended() {
		build = record.Answer[record.Build](s.ask(record.OpWait, build.ID))
	}
	if !build.Ended() {
		return s.err
	}
	if l.retention > 0 && oneIn(2) {
		l.revisit(s, job, build.ID, submitted, rng)
	}
	steps, _ := record.Lines[record.Step](s.ask(record.OpSteps, build.ID))
	if len(steps) > 0 {
		step := steps[rng.IntN(len(steps))]
		s.ask(record.OpTrace, step.ID)
		for _, output := range step.Outputs {
			if build.State == record.Succeeded {
				s.ask(record.OpCat, output.Digest)
			}
			break
		}
	}
	if build.State == record.Succeeded && job.Shape != workload.Coin && oneIn(5) {
		job.Check, job.Detach, job.Key, job.Retain = true, false, fmt.Sprint(l.run, "-check-", n), 0
		if s.submit(job).State == record.Failed {
			s.ask(record.OpConflicts, "")
		}
	}
	return s.err
}

func (l *load) newest() string { return l.programs[len(l.programs)-1] }

// session runs commands in turn, and does nothing more after an error of the harness.
type session struct {
	ctx    context.Context
	client record.Client
	err    error
}

func (s *session) submit(job workload.Job) record.Build {
	return record.Answer[record.Build](s.send(job))
}

func (s *session) send(job workload.Job) (e record.Event) {
	if s.err == nil {
		e, s.err = s.client.Submit(s.ctx, job)
	}
	return e
}

func (s *session) ask(op record.Op, subject string) (e record.Event) {
	if s.err == nil {
		e, s.err = s.client.Ask(s.ctx, op, subject)
	}
	return e
}
