package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// chase gives notice to whichever builder runs a step, again and again, for each of a build's two steps in turn.
// Together they pass the limit of hand-backs. The second stays just below it, or reaches it.
func (s *strike) chase() (err error) {
	job := ownJob(workload.Timed, 2)
	job.Seconds, job.InTurn = workload.LongSeconds, true
	building, ended := context.WithCancel(s.ctx)
	var user errgroup.Group
	user.Go(func() error {
		defer ended()
		patient := s.client
		patient.Patience += 2 * record.MostHandBacks * workload.LongSeconds * time.Second
		e, err := patient.Submit(s.ctx, job)
		if build := record.Answer[record.Build](e); build.Ended() {
			_, err = s.client.Ask(s.ctx, record.OpSteps, build.ID)
		}
		return err
	})
	for step, times := range []int{2 + s.rng.IntN(4), record.MostHandBacks - s.rng.IntN(2)} {
		s.note(fmt.Sprint("times=", times))
		for ; times > 0 && err == nil; times-- {
			if n := s.awaitRun(building, job.Name(), fmt.Sprint(step)); n != nil {
				err = s.terminate(n)
			}
		}
	}
	return errors.Join(err, user.Wait())
}

// awaitRun returns the builder on which a step of a Timed job is next seen, or nil once ctx has ended.
func (s *strike) awaitRun(ctx context.Context, job, step string) (found *Node) {
	for ; found == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		for _, n := range s.cluster.withRole(builder) {
			walk(n.PID, func(_, pid int) {
				if slices.Equal(timedArgs(pid), []string{job, step}) {
					found = n
				}
			})
		}
	}
	return found
}
