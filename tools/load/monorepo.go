package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
	"github.com/quarrylabs/quarry/tools/load/standin"
)

// monorepo is a fake repository, and the oracle of its builds on the benchmark's cluster.
type monorepo struct {
	*benchmark
	repo    *fakerepo.Repo
	base    *fakerepo.Checkout // only ever cloned
	sources *standin.Sources   // in place of that, for stand-ins
	oracle  *oracle.Oracle
	epoch   time.Time            // zero on the oracle's clock
	idle    []*fakerepo.Checkout // Git clones that are free for the next round
	first   *job                 // the build of the first commit
	played  []*job               // the last round's
	// beside, if set, runs beside the builds of a round, which began at start.
	beside func(ctx context.Context, start time.Time) error
}

func (b *benchmark) newRepo(seed uint64) *fakerepo.Repo {
	options := fakerepo.Options{Settings: b.settings, Steps: b.steps, SourceScale: b.sourceScale}
	options.Seed, options.Speculate = seed, b.speculate
	return fakerepo.New(options)
}

func (b *benchmark) newMonorepo(ctx context.Context, seed uint64) (m *monorepo, err error) {
	m = &monorepo{benchmark: b, repo: b.newRepo(seed), epoch: time.Now()}
	options := m.repo.Options
	var configure time.Duration
	if b.standIns {
		m.sources, err = standin.NewSources(ctx, m.repo, b.farm.standIns.toolchain)
	} else {
		configure, err = m.checkOut(ctx)
	}
	if err != nil {
		return nil, err
	}
	times, err := exchange(ctx, b.drivers, map[int]time.Duration{b.member: configure})
	if err != nil {
		return nil, err
	}
	configure = slices.Min(slices.Collect(maps.Values(times)))
	m.oracle = oracle.New(m.repo, configure)
	b.printf("%d files; durations × %g, outputs × %g, sources × %g, packaged inputs × %g; configure counts as at least %d ms\n",
		len(m.repo.Files), options.TimeScale, options.OutputScale, options.SourceScale, options.PackageScale, configure.Milliseconds())
	return m, nil
}

// checkOut writes the first commit to disk, and returns the least time that configure takes there.
func (m *monorepo) checkOut(ctx context.Context) (configure time.Duration, err error) {
	if m.tool, err = m.program(ctx, m.tool, "tools/faketool"); err != nil {
		return 0, err
	}
	if m.base, err = m.repo.Checkout(m.newPath("base"), m.tool); err != nil {
		return 0, err
	}
	if m.ownsFiles() {
		if err := m.base.Track(); err != nil {
			return 0, err
		}
	}
	if m.repo.ConfigureTime(0) >= time.Second { // its work fits well within the time that it sleeps
		return 0, nil
	}
	return m.timeConfigure(ctx)
}

// ownsFiles reports whether checkouts are Git clones. Only a Day's are: a storm's would be eight million files.
func (s shape) ownsFiles() bool { return s.lag > 0 && !s.linked }

// timeConfigure returns the least of several runs, so that noise never passes for critical path.
func (m *monorepo) timeConfigure(ctx context.Context) (time.Duration, error) {
	var times []time.Duration
	revision := m.repo.Content(m.repo.First(fakerepo.RevisionFile), fakerepo.Version{})
	asleep := m.repo.ConfigureTime(toolchain.SourceMeaning(revision))
	for range 5 {
		command := exec.CommandContext(ctx, m.tool, plan.ToolWord, string(plan.Configure))
		command.Dir = m.base.Path(".")
		start := time.Now()
		if out, err := command.CombinedOutput(); err != nil {
			return 0, fmt.Errorf("configure: %w: %s", err, out)
		}
		times = append(times, time.Since(start))
		if err := os.Remove(m.base.Path(plan.RecipePath)); err != nil {
			return 0, err
		}
	}
	if least := slices.Min(times); least > asleep+asleep/20 {
		return least, nil
	}
	return 0, nil // it slept, so its work is not what counts
}

// buildOne builds one commit on an idle cluster, and prints a line about it.
func (m *monorepo) buildOne(ctx context.Context, label string, commit fakerepo.Commit) (*job, error) {
	j := &job{commit: commit}
	r, err := m.play(ctx, []*job{j}, 1, nil)
	if err == nil {
		err = r.gates()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", label, err)
	}
	m.printf("%s: ran %d of %d steps in %.3f s; critical path %.3f s, work ÷ slots %.3f s, added %.3f s\n  %s\n",
		label, r.executions, j.forecast.Steps, j.wait().Seconds(), j.forecast.CriticalPath.Seconds(),
		j.forecast.Work.Seconds()/float64(m.farm.slots), j.added().Seconds(), r.usage)
	return j, nil
}

// newBuiltMonorepo returns a repository whose first commit the cluster has built.
func (b *benchmark) newBuiltMonorepo(ctx context.Context) (*monorepo, error) {
	m, err := b.newMonorepo(ctx, b.settings.Seed)
	if err != nil {
		return nil, err
	}
	if b.onlookers && b.ownsFiles() { // or a short retention time could pass while they are made
		if m.idle, err = m.cloneFor(ctx, make([]fakerepo.Commit, b.checkouts), min(b.checkouts, b.builds)); err != nil {
			return nil, err
		}
	}
	m.first, err = m.buildOne(ctx, "base", nil)
	return m, err
}
