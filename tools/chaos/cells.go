package main

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// cells counts runs while the farm is divided anew, and its schedulers are killed. The last storm is not counted,
// since a cancellation may stop a step just before another build comes to need it.
func (s settings) cells(f *farm) {
	rng := rand.New(rand.NewPCG(s.seed, 0))
	f.count(func() { f.unsettled(rng, s.duration/3, 2, f.fill) })
	f.count(func() { f.unsettled(rng, s.duration/3, s.clients, newStorm(false)) })
	f.unsettled(rng, s.duration/3, s.clients, newStorm(true))
}

// A turn is what one client does in one round.
type turn func(s *session, client, round int)

// unsettled has clients take turns for so long, beside faults that cost no run.
func (f *farm) unsettled(rng *rand.Rand, length time.Duration, clients int, take turn) {
	var all, striker errgroup.Group
	calm, end := make(chan struct{}), time.Now().Add(length)
	striker.Go(func() error { return f.schedule().Unsettle(f.ctx, rng, calm) })
	for client := range clients {
		s := f.session
		all.Go(func() error {
			for round := 0; s.err == nil && (round == 0 || time.Now().Before(end)); round++ {
				take(&s, client, round)
			}
			return s.err
		})
	}
	err := all.Wait()
	close(calm)
	f.err = errors.Join(f.err, err, striker.Wait())
}

// fill offers steps for every slot. Those of every other build have one command, so one cell must borrow for them.
func (f *farm) fill(s *session, client, round int) {
	job := timed("normal", f.slots, 3)
	job.Apart = (client+round)%2 == 0
	s.await(s.submit(job))
}

// newStorm has all clients build trees that overlap. Their generators are three deep, and each level has its own
// command, and so its own cell.
func newStorm(cancels bool) turn {
	run := cryptorand.Text()[:8]
	return func(s *session, client, round int) {
		job := workload.Job{
			Run: run, Shape: workload.Tree, Revision: workload.Unspeculated(round + client%3),
			User: users[client%len(users)], Key: fmt.Sprint(run, "-", client, "-", round), Detach: true,
		}
		build := s.submit(job)
		if cancels && (client+round)%2 == 0 {
			time.Sleep(time.Duration(client*round%40) * 10 * time.Millisecond)
			s.ask(record.OpCancel, build.ID)
		}
		s.await(build)
	}
}

// fairness has users compete for the whole farm.
func (s settings) fairness(f *farm) {
	f.count(f.compete)
	f.count(f.hog)
}

// compete gives three users steps for about 40 s. Those of one all belong to one cell.
func (f *farm) compete() {
	var builds []record.Build
	for i, user := range users[:3] {
		job := timed("normal", 7*f.slots, 2)
		job.User, job.Apart = user, i > 0
		builds = append(builds, f.submit(job))
	}
	f.await(builds...)
}

// hog has one user's long steps take every slot, just before another user comes.
func (f *farm) hog() {
	long, short := timed("normal", f.slots, 50), timed("normal", 1, 1)
	long.User, long.Apart, short.User = users[0], true, users[1]
	hogging := f.submit(long)
	time.Sleep(3 * time.Second)
	f.await(f.submit(short), hogging)
}
