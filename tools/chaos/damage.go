package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// damagers is how many clients harm blobs, so that one slow build does not hold all damage up.
const damagers = 3

// damaged are the jobs whose blobs are harmed. They have small and large files, directories and generated recipes.
// Their number is odd, so that each is pinned every other time.
var damaged = []workload.Job{
	{Shape: workload.Bulk}, oneLargeFile, {Shape: workload.Many}, oneLargeFile, {Shape: workload.Tree},
	{Shape: workload.Tree, Revision: 3}, oneLargeFile,
}

// oneLargeFile comes most often, since only large objects are renewed by copies inside the bucket.
var oneLargeFile = workload.Job{Shape: workload.Bulk, Revision: 2}

// damage makes a build that shares no output with another, and harms one of its blobs in the bucket.
func (l *load) damage(s session) error {
	n := l.damages.Add(1)
	rng, job := rand.New(rand.NewPCG(^l.seed, uint64(n))), damaged[int(n)%len(damaged)]
	job.Run, job.User = fmt.Sprint(l.run, "-damaged-", n), "operator"
	job.Key = job.Run
	first := s.send(job)
	id, digests := record.Answer[record.Build](first).ID, map[string]bool{}
	if first.Files == nil {
		return s.err
	}
	for _, file := range first.Files {
		if file.Kind == workload.KindFile {
			digests[file.Digest] = true
		}
	}
	steps, _ := record.Lines[record.Step](s.ask(record.OpSteps, id))
	for _, step := range steps {
		for _, output := range step.Outputs {
			digests[output.Digest] = true
		}
	}
	victim := slices.Sorted(maps.Keys(digests))[rng.IntN(len(digests))]
	if n%2 == 0 {
		return l.thinUnderPin(s, rng, int(n/2), job.Run, id, victim)
	}
	wait := []time.Duration{0, l.retention / 7, l.retention / 2}[rng.IntN(3)]
	l.later(wait, func() error { return l.destroyAndRebuild(s, rng, job, victim) })
	return s.err
}

// destroyAndRebuild leaves no good copy of a blob. Once cat has found that, a build must make it again.
func (l *load) destroyAndRebuild(s session, rng *rand.Rand, job workload.Job, digest string) error {
	damage, err := l.bucket.Destroy(s.ctx, rng, digest)
	if err != nil {
		return err
	}
	s.client.Log.Add(damage)
	for s.ask(record.OpCat, digest).Exit == record.ExitUnreachable && time.Since(damage.End) < s.client.Patience {
		time.Sleep(time.Second)
	}
	job.Key += "-again"
	if again := s.submit(job); again.ID != "" {
		s.fetchAll(again.ID)
	}
	return s.err
}

// thinUnderPin pins a build, and leaves one good copy of a blob once there is a newer one. Nobody then reads the blob
// until that copy's period is due to be collected.
func (l *load) thinUnderPin(s session, rng *rand.Rand, turn int, name, id, digest string) error {
	if e, err := s.client.Pin(s.ctx, name, id); err != nil || e.Exit != 0 {
		return err
	}
	var thin func() error
	thin = func() error {
		damage, err := l.bucket.Thin(s.ctx, rng, digest, time.Now().Add(-l.retention*3/4), turn)
		if err != nil {
			return err
		} else if damage.Args == nil {
			l.later(l.retention/7, thin)
			return nil
		}
		s.client.Log.Add(damage)
		l.later(2*l.retention, func() error {
			s.fetchAll(id)
			s.ask(record.OpPins, "")
			s.ask(record.OpUnpin, name)
			return s.err
		})
		return nil
	}
	l.later(l.retention/2+time.Duration(rng.Int64N(int64(l.retention))), thin)
	return s.err
}
