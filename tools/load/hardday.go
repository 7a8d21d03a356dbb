package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
)

// burstShare is how much of the farm's slots a burst of CI's builds asks for.
const burstShare = 1.5

// runHardDay plays Day as a company meets it. journal/hard-day.md gives the reasons for its model.
func runHardDay(ctx context.Context, b *benchmark) error {
	if b.builds < 6 {
		return errors.New("a hard day needs at least 6 builds")
	}
	h, err := b.planHardships(ctx)
	if err != nil {
		return err
	}
	b.rate /= 2 // the engineers', and on average CI's
	b.disturbed, b.settings.Memory, b.settings.TestSeconds = true, b.stepMemory<<20, 1
	b.settings.ConfigureScale, b.settings.PackageScale = b.settings.TimeScale, b.packageScale
	repo := b.newRepo(b.settings.Seed)
	history := repo.History(b.builds/2, b.lag)
	if work, tests := meanWork(repo, history); tests > 0 {
		b.settings.TestSeconds = roundToThousandths(float64(work-tests) / float64(tests))
		if b.fitTime {
			b.shrinkTime(2*(work-tests).Seconds()*b.rate, b.farm.survivingSlots()/2)
		}
	}
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	engineers := b.watchAs(b.arrivals(history), atTerminal)
	ci, peaks := m.bursts(engineers, b.builds-len(engineers))
	jobs := slices.Concat(b.watchAs(ci, byEvents), engineers)
	length := slices.MaxFunc(jobs, byDue).due
	jobs[len(jobs)-1].due = length // the last build has all its steps checked, so it must not be superseded
	slices.SortStableFunc(jobs, byDue)
	if err := h.prepare(ctx, length, peaks); err != nil {
		return err
	}
	m.beside = h.strike
	if _, err := m.measure(ctx, jobs, b.checkouts); err != nil {
		return err
	}
	if err := h.gate(ctx); err != nil {
		return err
	}
	if b.farm.startedIn == 0 {
		err = b.gateKnownSlow(ctx)
	}
	m.describeHardDay(engineers, ci, len(peaks))
	return errors.Join(err, m.judgeHardDay(ctx, engineers, h))
}

// survivingSlots is how many slots are left when one zone of three is lost.
func (f *farm) survivingSlots() float64 { return float64(f.slots) * 2 / 3 }

// bursts returns CI's builds, and the time at which each burst asks for most.
//
// A first push is a change on top of the newest of the engineers' commits, and never lands. A burst takes first pushes
// until their compiles would fill burstShare of the slots, and they arrive as fast as keeps that share busy. Every
// other one is superseded by a small change on top of it, when its compiles are under way.
func (m *monorepo) bursts(engineers []*job, count int) (jobs []*job, peaks []time.Duration) {
	random, o := rand.New(rand.NewPCG(m.settings.Seed, 5)), oracle.New(m.repo, 0)
	var clock time.Duration
	alone := func(commit fakerepo.Commit) oracle.Forecast {
		clock += time.Hour
		return o.Build(commit, clock, clock)
	}
	revision := func() uint32 { return uint32(len(engineers) + len(jobs) + 1) }
	push := func(commit fakerepo.Commit, branch int) *job {
		j := &job{commit: commit, batch: true, flags: []string{"--supersede", fmt.Sprint("branch-", branch)}}
		if jobs = append(jobs, j); m.users > 0 {
			j.user = "ci"
		}
		return j
	}
	wanted := burstShare * float64(m.farm.slots)
	for branch := 0; len(jobs) < count; {
		begins := time.Duration(float64(len(jobs)) / m.rate * float64(time.Second))
		newest := 0
		for newest+1 < len(engineers) && engineers[newest+1].due <= begins {
			newest++
		}
		base := engineers[newest].commit
		alone(base)
		due, peak, compiles := begins, begins, 0
		for ; float64(compiles) < wanted && len(jobs) < count; branch++ {
			first := push(base.With(m.repo.Change(random, branch, revision())...), branch)
			forecast := alone(first.commit)
			first.due, peak = due, due+forecast.Configure
			due += time.Duration(float64(forecast.NewWork) / wanted)
			compiles += forecast.NewCompiles
			if branch%2 == 0 && len(jobs) < count {
				second := push(first.commit.With(m.repo.SmallChange(random, revision())...), branch)
				compile := time.Duration(2 * m.settings.TimeScale * float64(time.Second))
				second.due = peak + min(compile, (forecast.CriticalPath-forecast.Configure)/2)
				first.rival, second.rival = second, first
			}
		}
		if float64(compiles) >= wanted || len(peaks) == 0 { // or it is only the remainder
			peaks = append(peaks, peak+time.Duration(m.settings.TimeScale*float64(time.Second)))
		}
	}
	return jobs, peaks
}

// describeHardDay prints the load as it came out, to be compared with what was asked for.
func (m *monorepo) describeHardDay(engineers, ci []*job, bursts int) {
	var tests time.Duration
	work := func(jobs []*job) (seconds float64) {
		for _, j := range jobs {
			seconds += j.forecast.NewWork.Seconds()
			tests += j.forecast.NewTestWork
		}
		return seconds
	}
	ofEngineers, ofCI := work(engineers), work(ci)
	percent := 100 * m.rate / float64(len(engineers)) / m.farm.survivingSlots()
	m.printf("  of the slots that survive, engineers need %.0f%% and CI %.0f%%; tests are %.0f%% of the slot time, "+
		"and the median one takes %.2f s\n", ofEngineers*percent, ofCI*percent,
		100*tests.Seconds()/(ofEngineers+ofCI), m.settings.TestSeconds*m.settings.TimeScale)
	finished := slices.DeleteFunc(slices.Clone(ci), (*job).superseded)
	m.printf("  %d builds of CI in %d bursts, of which %d were superseded; total wait of the others: %s s\n",
		len(ci), bursts, len(ci)-len(finished), totalWaits(finished))
}

func (m *monorepo) judgeHardDay(ctx context.Context, engineers []*job, h *hardships) error {
	m.printf("  %d builds of engineers, added wait beside a perfect farm, where no step runs twice: %s s\n",
		len(engineers), addedWaits(engineers))
	if err := m.allowForReruns(ctx, engineers, h.losses()); err != nil {
		return err
	}
	var struck, large, small []*job
	for _, j := range engineers {
		switch {
		case j.inFlightAt(h.zoneAt):
			struck = append(struck, j)
		case len(j.forecast.New) > smallBuild:
			large = append(large, j)
		default:
			small = append(small, j)
		}
	}
	err := m.explain(ctx, small)
	m.printf("  engineers' added wait, but for their rerun steps:\n")
	m.printf("    %d builds in flight at the zone's loss: %s s\n", len(struck), addedWaits(struck))
	m.printf("    %d others with over %d new steps: %s s\n", len(large), smallBuild, addedWaits(large))
	m.printf("    the other %d: %s s; total wait: %s s\n", len(small), addedWaits(small), totalWaits(small))
	m.printSettled(small)
	m.printf("hard day at %g builds/s: 0 failed; engineers' added p99 %.3f s\n",
		2*m.rate, addedWaits(small).percentile(99))
	return err
}

// allowForReruns lengthens the critical paths of jobs by their steps' reruns. It passes over the builds
// that are well within any target as they are.
func (m *monorepo) allowForReruns(ctx context.Context, jobs []*job, losses []time.Duration) error {
	const harmless = 500 * time.Millisecond
	paths, err := divide(ctx, m.drivers, len(jobs), func(i int) (time.Duration, error) {
		if jobs[i].added() < harmless {
			return jobs[i].forecast.CriticalPath, nil
		}
		return m.pathWithReruns(ctx, jobs[i], losses)
	})
	for i, path := range paths {
		jobs[i].forecast.CriticalPath = path
	}
	return err
}

func (m *monorepo) pathWithReruns(ctx context.Context, j *job, losses []time.Duration) (time.Duration, error) {
	steps, err := m.farm.observer.Steps(ctx, j.build.ID)
	if err != nil {
		return 0, err
	}
	runs, ran, planned := map[string]oracle.Run{}, 0, m.oracle.Steps()
	for _, step := range steps {
		run := oracle.Run{Started: step.Started.Sub(j.start), Recorded: step.Recorded.Sub(j.start)}
		if own := planned[step.Name]; own != nil && own.Flaky { // the failing builder's attempts take no time
			run.FailedBefore = max(step.Attempts-1, 0)
		}
		if runs[step.Name] = run; step.How == "ran" {
			ran++
		}
	}
	if ran > j.forecast.Open {
		return 0, fmt.Errorf("gate missed: build %s ran %d steps, of %d that were open", j.build.ID, ran, j.forecast.Open)
	}
	sinceStart := make([]time.Duration, len(losses))
	for i, loss := range losses {
		sinceStart[i] = loss - j.due
	}
	return m.oracle.PathWithReruns(j.forecast, runs, sinceStart), nil
}
