package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
)

func runMainJob(ctx context.Context, b *benchmark) error {
	m, err := b.newMonorepo(ctx, b.settings.Seed)
	if err != nil {
		return err
	}
	source := m.repo.First(fakerepo.Source)
	commented := fakerepo.Commit(nil).With(fakerepo.Edit{File: source, Revision: 1, CommentOnly: true})
	var j *job
	for _, stage := range []struct {
		label  string
		commit fakerepo.Commit
	}{
		{"cold", nil}, {"repeat", nil}, {"comment edit", commented},
		{"real edit", commented.With(fakerepo.Edit{File: source, Revision: 2})},
	} {
		if j, err = m.buildOne(ctx, stage.label, stage.commit); err != nil {
			return err
		}
		if err := m.gateSteps(ctx, j.build.ID, m.oracle.StepOutputs()); err != nil {
			return err
		}
	}
	b.printf("main: a real edit added %.3f s\n", j.added().Seconds())
	return nil
}

// arrivals makes a job of each commit. They arrive as a Poisson process, or all at once if the rate is
// 0, and a few users send most of them.
func (b *benchmark) arrivals(commits []fakerepo.Commit) []*job {
	random := rand.New(rand.NewPCG(b.settings.Seed, 4))
	jobs := make([]*job, len(commits))
	var due time.Duration
	for i, commit := range commits {
		jobs[i] = &job{commit: commit, due: due}
		if b.users > 0 {
			jobs[i].user = fmt.Sprint("user", rand.NewZipf(random, 1.3, 1, uint64(b.users-1)).Uint64())
		}
		if b.rate > 0 {
			due += time.Duration(random.ExpFloat64() / b.rate * float64(time.Second))
		}
	}
	return jobs
}

func runWarmStorm(ctx context.Context, b *benchmark) error {
	m, err := b.newBuiltMonorepo(ctx)
	if err != nil {
		return err
	}
	r, err := m.measure(ctx, b.arrivals(m.repo.Branches(b.builds)), b.builds)
	if err != nil {
		return err
	}
	if err := m.explain(ctx, r.jobs); err != nil {
		return err
	}
	b.printf("warm storm: all done in %.3f s\n", r.elapsed.Seconds())
	return nil
}

func runColdStorm(ctx context.Context, b *benchmark) error {
	other, err := b.newMonorepo(ctx, ^b.settings.Seed)
	if err != nil {
		return err
	}
	alone, err := other.buildOne(ctx, "one cold build, of another seed", nil)
	if err != nil {
		return err
	}
	m, err := b.newMonorepo(ctx, b.settings.Seed)
	if err != nil {
		return err
	}
	r, err := m.measure(ctx, b.arrivals(m.repo.Branches(b.builds)), b.builds)
	if err != nil {
		return err
	}
	if err := m.explain(ctx, r.jobs); err != nil {
		return err
	}
	b.printf("cold storm: 1.25 × one build %+.1f s; all done in %.3f s\n",
		r.elapsed.Seconds()-1.25*alone.wait().Seconds(), r.elapsed.Seconds())
	return nil
}

func runHog(ctx context.Context, b *benchmark) error {
	m, err := b.newBuiltMonorepo(ctx)
	if err != nil {
		return err
	}
	const headStart = 2 * time.Second // for the hog to fill the farm
	small := b.arrivals(m.repo.Branches(b.builds))
	for _, j := range small {
		j.due += headStart
	}
	hog := &job{commit: fakerepo.Commit(nil).With(fakerepo.Edit{File: m.repo.First(fakerepo.CoreHeader), Revision: 1})}
	if b.users > 0 {
		hog.user = "hog"
	}
	if _, err := m.measure(ctx, append([]*job{hog}, small...), b.checkouts); err != nil {
		return err
	}
	small = slices.DeleteFunc(small, func(j *job) bool { return j.start.After(hog.build.End) })
	if len(small) == 0 {
		return errors.New("the hog ended before any small build began: raise --time-scale or --steps")
	}
	if err := m.explain(ctx, small); err != nil {
		return err
	}
	added := addedWaits(small)
	b.printf("  the hog ran %d steps of %.3f s on average, in %.1f s\n", hog.forecast.Open,
		hog.forecast.Work.Seconds()/float64(hog.forecast.Open), hog.wait().Seconds())
	b.printf("  %d small builds began meanwhile, added wait: %s s\n", len(small), added)
	b.printf("hog: small builds' added p99 %.3f s\n", added.percentile(99))
	return nil
}
