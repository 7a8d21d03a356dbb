package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
)

const (
	// smallBuild is the most new steps that a build may have, and be held to the targets for added wait.
	smallBuild = 1000
	// carried is the added p99, in seconds, below which a rate is within the capacity.
	carried = 2
)

func runDay(ctx context.Context, b *benchmark) error {
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	small, err := m.playDay(ctx, m.repo.History(b.builds, b.lag))
	if err == nil {
		b.printf("day at %g builds/s: added p99 %.3f s\n", b.rate, addedWaits(small).percentile(99))
	}
	return err
}

// runCapacity plays one history at rising rates, after a warm-up, until one is too much. The farm idles between them.
func runCapacity(ctx context.Context, b *benchmark) error {
	b.settings.ConfigureScale, b.settings.PackageScale = b.settings.TimeScale, b.packageScale
	rates, repo := slices.Sorted(slices.Values(b.rates)), b.newRepo(b.settings.Seed)
	warmUp := (b.builds + 9) / 10
	history := repo.History(warmUp+len(rates)*b.builds, b.lag)
	if b.fitTime {
		work, _ := meanWork(repo, history[:b.builds])
		b.shrinkTime(work.Seconds()*slices.Max(rates), float64(b.farm.slots)/2)
	}
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	b.rate = rates[0] / 2
	r, err := m.play(ctx, b.arrivals(history[:warmUp]), b.checkouts, nil)
	if err == nil {
		err = r.gates()
	}
	if err != nil {
		return fmt.Errorf("warming up: %w", err)
	}
	verdict := fmt.Sprintf("under %g", rates[0])
	for i, rate := range rates {
		b.rate = rate
		small, err := m.playDay(ctx, history[warmUp+i*b.builds:][:b.builds])
		if err != nil {
			return fmt.Errorf("at %g builds/s: %w", rate, err)
		}
		p99 := addedWaits(small).percentile(99)
		b.printf("day at %g builds/s: added p99 %.3f s\n", rate, p99)
		if p99 >= carried {
			break
		}
		if verdict = fmt.Sprint(rate); i == len(rates)-1 {
			verdict = "at least " + verdict
		}
	}
	b.printf("capacity: %s builds/s\n", verdict)
	return nil
}

// meanWork returns the slot time that the mean commit adds to those before it, and the part of that which is tests.
func meanWork(repo *fakerepo.Repo, history []fakerepo.Commit) (all, tests time.Duration) {
	o := oracle.New(repo, 0)
	o.Build(nil, 0, 0)
	for _, commit := range history {
		forecast := o.Build(commit, 0, 0)
		all, tests = all+forecast.NewWork, tests+forecast.NewTestWork
	}
	return all / time.Duration(len(history)), tests / time.Duration(len(history))
}

// shrinkTime shrinks durations that keep so many slots busy, until they need no more than are allowed.
func (b *benchmark) shrinkTime(busy, allowed float64) {
	b.settings.TimeScale = roundToThousandths(b.settings.TimeScale * min(1, allowed/busy))
}

func roundToThousandths(x float64) float64 { return max(1, math.Round(1000*x)) / 1000 }

// newDay returns a built repository in which configure and packaging take their time.
func (b *benchmark) newDay(ctx context.Context) (*monorepo, error) {
	b.settings.ConfigureScale, b.settings.PackageScale = b.settings.TimeScale, b.packageScale
	return b.newBuiltMonorepo(ctx)
}

// playDay submits commits at the benchmark's rate, and returns the small builds.
func (m *monorepo) playDay(ctx context.Context, commits []fakerepo.Commit) ([]*job, error) {
	r, err := m.measure(ctx, m.watchAs(m.arrivals(commits), byEvents, atTerminal), m.checkouts)
	if err != nil {
		return nil, err
	}
	var small, alone, large []*job
	for _, j := range r.jobs {
		if len(j.forecast.New) <= smallBuild {
			small = append(small, j)
		}
		if j.forecast.Open <= smallBuild {
			alone = append(alone, j)
		} else {
			large = append(large, j)
		}
	}
	if len(large) > 0 {
		beyond := func(j *job) float64 { return j.wait().Seconds() - 1.1*j.lowerBound(m.farm.slots).Seconds() }
		m.printf("  %d builds that waited for more steps, wait − 1.1 × max(critical path, work ÷ slots): %s s\n",
			len(large), sampleOf(large, beyond))
	}
	if err := m.explain(ctx, small); err != nil {
		return nil, err
	}
	m.printf("  %d builds that waited for at most %d steps, their own or others', added wait: %s s\n",
		len(alone), smallBuild, addedWaits(alone))
	m.printf("  %d builds with at most %d new steps, added wait: %s s; total wait: %s s\n",
		len(small), smallBuild, addedWaits(small), totalWaits(small))
	m.printSettled(small)
	return small, nil
}

// printSettled leaves out the builds that met a cold farm, or a slow builder that it could not yet know.
func (b *benchmark) printSettled(jobs []*job) {
	const warmUp = 30 * time.Second
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.due < warmUp })
	b.printf("  %d of those that began after the first %v: %s s\n", len(jobs), warmUp, addedWaits(jobs))
}
