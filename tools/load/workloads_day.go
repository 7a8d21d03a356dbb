package main

import (
	"cmp"
	"context"
	"errors"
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
	// carried is the added p99, in seconds, below which a rate is within the capacity. Stand-ins add nothing of their own.
	carried, carriedByStandIns = 2, 1
)

func runDay(ctx context.Context, b *benchmark) error {
	history := b.history(b.builds)
	if b.standIns {
		b.fitSlots(history, b.rate)
	}
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	small, err := m.playDay(ctx, history)
	if err == nil {
		b.printDay(small)
	}
	return err
}

func (b *benchmark) printDay(small []*job) {
	day := "day"
	if b.part > 0 && b.part < 1 {
		day = fmt.Sprintf("%g of a day", b.part)
	}
	b.printf("%s at %g builds/s%s: added p99 %.3f s\n", day, b.rate, b.farm.label(), addedWaits(small).percentile(99))
}

func (b *benchmark) history(count int) []fakerepo.Commit {
	return b.newRepo(b.settings.Seed).HistoryOfPart(count, b.lag, cmp.Or(b.part, 1))
}

// fitSlots shrinks durations until commits at that rate need half of the slots, unless --time-scale was given.
func (b *benchmark) fitSlots(history []fakerepo.Commit, rate float64) {
	if b.fitTime {
		b.settings.ConfigureScale, b.settings.PackageScale = b.settings.TimeScale, b.packageScale
		work, _ := meanWork(b.newRepo(b.settings.Seed), history)
		b.shrinkTime(work.Seconds()*rate, float64(b.farm.slots)/2)
	}
}

// runCapacity plays one history at rising rates, after a warm-up, until one is far too much. The farm idles between
// them. The capacity is the last rate before the first miss, and later rates show whether that miss was by chance.
func runCapacity(ctx context.Context, b *benchmark) error {
	rates, warmUp := slices.Sorted(slices.Values(b.rates)), (b.builds+9)/10
	history := b.history(warmUp + len(rates)*b.builds)
	b.fitSlots(history[:b.builds], slices.Max(rates))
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
	const farTooMuch = 5
	verdict, bound, missed := fmt.Sprintf("under %g", rates[0]), float64(carried), false
	if b.standIns {
		bound = carriedByStandIns
	}
	for i, rate := range rates {
		b.rate = rate
		small, err := m.playDay(ctx, history[warmUp+i*b.builds:][:b.builds])
		if err != nil {
			return fmt.Errorf("at %g builds/s: %w", rate, err)
		}
		b.printDay(small)
		p99 := addedWaits(small).percentile(99)
		if p99 >= farTooMuch*bound {
			break
		}
		if missed = missed || p99 >= bound; missed {
			continue
		}
		if verdict = fmt.Sprint(rate); i == len(rates)-1 {
			verdict = "at least " + verdict
		}
	}
	b.printf("capacity%s: %s builds/s\n", b.farm.label(), verdict)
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
	return m.playBeside(ctx, m.watchAs(m.arrivals(commits), byEvents, atTerminal), nil)
}

// playBeside is playDay for jobs that share the farm with others, whose waits do not count.
func (m *monorepo) playBeside(ctx context.Context, jobs, others []*job) ([]*job, error) {
	all := slices.Concat(jobs, others)
	slices.SortStableFunc(all, byDue)
	r, err := m.measure(ctx, all, m.checkouts)
	if r == nil {
		return nil, err
	}
	var small, alone, large []*job
	for _, j := range withoutLost(jobs) {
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
	err = errors.Join(err, m.explain(ctx, small))
	m.printf("  %d builds that waited for at most %d steps, their own or others', added wait: %s s\n",
		len(alone), smallBuild, addedWaits(alone))
	m.printf("  %d builds with at most %d new steps, added wait: %s s; total wait: %s s\n",
		len(small), smallBuild, addedWaits(small), totalWaits(small))
	m.printSettled(small)
	return small, err
}

// printSettled leaves out the builds that met a cold farm, or a slow builder that it could not yet know.
func (b *benchmark) printSettled(jobs []*job) {
	const warmUp = 30 * time.Second
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.due < warmUp })
	b.printf("  %d of those that began after the first %v: %s s\n", len(jobs), warmUp, addedWaits(jobs))
}
