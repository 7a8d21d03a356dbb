package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/signal"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// job is one build of the monorepo: what to submit and when, then what came of it.
type job struct {
	commit fakerepo.Commit
	user   string
	flags  []string
	batch  bool // its priority
	watch  watch
	rival  *job          // the other build of its --supersede group
	due    time.Duration // after the start of the round
	// givesUp has it not try again after a refusal. It is then no part of its round. Only stand-ins heed this.
	givesUp bool

	start    time.Time // when it was due, so that a late start is added wait and hides nothing
	build    runner.Build
	err      error
	lost     bool // with its driver, so nothing is known of it
	forecast oracle.Forecast
}

func (j *job) wait() time.Duration  { return j.build.End.Sub(j.start) }
func (j *job) added() time.Duration { return j.wait() - j.forecast.CriticalPath }

func byDue(a, b *job) int { return cmp.Compare(a.due, b.due) }

// superseded reports whether the job was rightly cancelled. Whichever of two rivals is accepted last goes on.
func (j *job) superseded() bool {
	return j.build.Failure.Name == "cancelled" && j.rival != nil && j.rival.err == nil &&
		j.rival.start.Before(j.build.End)
}

// sighting is the job as the oracle is told of it, on a clock that began at epoch.
func (j *job) sighting(epoch time.Time) oracle.Sighting {
	s := oracle.Sighting{ID: j.build.ID, Commit: j.commit, Start: j.start.Sub(epoch), End: j.build.End.Sub(epoch)}
	if j.superseded() || j.lost {
		s.End = math.MaxInt64 // its steps stay open
	}
	return s
}

// round is a set of builds that were measured together.
type round struct {
	jobs               []*job
	lost               int // other jobs, whose driver failed
	faults             []string
	disturbed          bool
	speculate          bool
	executions, needed int
	elapsed, latest    time.Duration // latest is the longest that the driver kept a build waiting
	faultAt            time.Duration // of the first
	usage              string
	window             window // zero if the nodes' metrics are not known
}

// play submits jobs, which are in the order that they are due, and waits for them all. Each is built by
// a new process, at a path that no client has seen. The oracle runs afterwards, off the clock.
func (m *monorepo) play(ctx context.Context, jobs []*job, checkouts int, faults []string) (*round, error) {
	submit, err := m.prepare(ctx, jobs, checkouts)
	if err != nil {
		return nil, err
	}
	r := &round{jobs: jobs, faults: faults, disturbed: m.disturbed, speculate: m.speculate}
	before := m.farm.usage()
	r.executions, err = m.farm.countExecutions(ctx, func() error {
		if len(jobs) > 1 {
			if err := m.awaitSignal(ctx, "the builds begin at"); err != nil {
				return err
			}
		}
		if err := m.drivers.meet(ctx); err != nil {
			return err
		}
		start := time.Now()
		for _, j := range jobs {
			j.start = start.Add(j.due)
		}
		submitting, submitted := context.WithCancel(ctx)
		var meanwhile errgroup.Group
		r.faultAt = cmp.Or(m.faultAfter, max(jobs[len(jobs)-1].due/2, 2*time.Second))
		meanwhile.Go(func() error { return m.causeFaults(submitting, faults, r.faultAt) })
		if m.onlookers && len(jobs) > 1 {
			meanwhile.Go(func() error { return m.lookOn(ctx, submitting.Done()) })
		}
		if m.beside != nil {
			meanwhile.Go(func() error { return m.beside(ctx, start) })
		}
		if len(m.farm.meters) > 0 && len(jobs) > 1 {
			meanwhile.Go(func() (err error) {
				r.window, err = m.measureWindow(ctx, jobs, submitting.Done())
				return err
			})
			if m.standIns {
				meanwhile.Go(func() error { m.narrate(submitting, start); return nil })
			}
		}
		err := submit()
		if err == nil {
			err = m.drivers.pool(ctx, jobs)
		}
		submitted()
		return errors.Join(err, meanwhile.Wait())
	})
	if err != nil {
		return nil, err
	}
	after := m.farm.usage()
	if jobs = slices.DeleteFunc(slices.Clone(jobs), (*job).gaveUp); len(jobs) == 0 {
		return nil, errors.New("every build was refused")
	}
	var clients time.Duration
	sightings := make([]oracle.Sighting, len(jobs))
	for i, j := range jobs {
		sightings[i] = j.sighting(m.epoch)
	}
	forecasts := m.oracle.Round(sightings)
	for i, j := range jobs {
		j.forecast = forecasts[i]
		r.needed += len(j.forecast.New)
		r.elapsed = max(r.elapsed, j.build.End.Sub(jobs[0].start))
		r.latest = max(r.latest, j.build.Start.Sub(j.start))
		clients += j.build.CPU
	}
	r.jobs = withoutLost(jobs)
	m.played, r.lost = r.jobs, len(jobs)-len(r.jobs)
	if r.usage = after.since(before, clients, r.executions, len(jobs)); m.standIns {
		r.usage = after.memory() // the window has the CPU
	}
	return r, nil
}

func withoutLost(jobs []*job) []*job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.lost })
}

// prepare gets all ready for this driver's share of the jobs, and returns what submits them and waits for them.
func (m *monorepo) prepare(ctx context.Context, jobs []*job, checkouts int) (submit func() error, err error) {
	if m.standIns {
		return m.prepareStandIns(ctx, jobs)
	}
	own := m.drivers.share(jobs)
	pool, err := m.cloneFor(ctx, commitsOf(own), min(checkouts, len(own)))
	if m.ownsFiles() {
		m.idle = append(m.idle, pool...)
	}
	return func() error { return m.submit(ctx, own, pool) }, err
}

// awaitSignal has the first driver wait for SIGUSR1, once all are ready, if --hold was given.
func (b *benchmark) awaitSignal(ctx context.Context, prompt string) error {
	if err := b.drivers.meet(ctx); err != nil || b.member > 0 || !b.hold {
		return err
	}
	signalled, stop := signal.NotifyContext(ctx, unix.SIGUSR1)
	defer stop()
	b.printf("ready: %s SIGUSR1 to process %d\n", prompt, os.Getpid())
	<-signalled.Done()
	return ctx.Err()
}

// cloneFor makes the checkouts of the first commits. It flushes them, or the cluster's fsyncs would.
func (m *monorepo) cloneFor(ctx context.Context, commits []fakerepo.Commit, count int) ([]*fakerepo.Checkout, error) {
	pool := make([]*fakerepo.Checkout, count)
	m.idle = m.idle[copy(pool, m.idle):]
	err := inParallel(ctx, count, func(i int) (err error) {
		future := commits
		if count == len(commits) {
			future = commits[i : i+1]
		}
		if pool[i] != nil {
			err = pool[i].Move(m.newPath("checkout"))
		} else if m.ownsFiles() {
			pool[i], err = m.base.GitClone(m.newPath("checkout"))
		} else if m.checkoutsDir != "" {
			pool[i], err = m.keptCheckout(commits[i])
		} else {
			pool[i], err = m.base.Clone(m.newPath("checkout"), future)
		}
		if err != nil {
			return err
		}
		return pool[i].Switch(commits[i])
	})
	if err != nil {
		return nil, err
	}
	dir, err := unix.Open(m.dir, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return pool, errors.Join(unix.Syncfs(dir), unix.Close(dir))
}

// submit starts each job when it is due. A checkout whose build has ended is renamed and switched to
// the next job that has none, normally long before that is due.
func (m *monorepo) submit(ctx context.Context, jobs []*job, pool []*fakerepo.Checkout) error {
	rest := make(chan *job, len(jobs))
	for _, j := range jobs[len(pool):] {
		rest <- j
	}
	close(rest)
	errs := make([]error, len(pool))
	var running sync.WaitGroup
	for i, checkout := range pool {
		running.Go(func() {
			for j := jobs[i]; j != nil && errs[i] == nil; {
				if errs[i] = m.awaitDue(ctx, j, checkout); errs[i] != nil {
					return
				}
				j.build, j.err = m.runClient(ctx, j, checkout)
				if j = <-rest; j != nil {
					errs[i] = errors.Join(checkout.Move(m.newPath("checkout")), checkout.Switch(j.commit))
				}
			}
		})
	}
	running.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(errs...)
}

func (m *monorepo) awaitDue(ctx context.Context, j *job, checkout *fakerepo.Checkout) error {
	const lead, margin = 4 * time.Second, 200 * time.Millisecond
	if m.pagedIn && sleep(ctx, time.Until(j.start)-lead) == nil {
		if err := m.pageIn(checkout, j.start.Add(-margin)); err != nil {
			return err
		}
	}
	return sleep(ctx, time.Until(j.start))
}

// gates says what is wrong with a round. The final outputs follow from every step's, so a wrong step
// shows in them.
func (r *round) gates() error {
	var unfinished, failed, wrong []error
	for i, j := range r.jobs {
		switch got := j.build.Outputs.FileDigests(); {
		case errors.Is(j.err, context.DeadlineExceeded):
			unfinished = append(unfinished, fmt.Errorf("build %d: %w", i, j.err))
		case j.superseded():
		case j.err != nil:
			failed = append(failed, fmt.Errorf("build %d: %w", i, j.err))
		case !maps.Equal(got, j.forecast.Outputs):
			wrong = append(wrong, fmt.Errorf("build %d (%s): outputs are %v, not %v", i, j.build.ID, got, j.forecast.Outputs))
		}
	}
	if all := slices.Concat(wrong, failed, unfinished); len(all) > 0 {
		return fmt.Errorf("gate missed: of %d builds, %d wrong, %d failed and %d unfinished; the first:\n%w",
			len(r.jobs), len(wrong), len(failed), len(unfinished), errors.Join(all[:min(len(all), 3)]...))
	}
	if r.lost > 0 {
		return fmt.Errorf("gate missed: %d builds were lost with their driver; the other %d were right", r.lost, len(r.jobs))
	}
	if len(r.faults) > 0 || r.disturbed || r.speculate && r.executions > r.needed {
		return nil
	}
	return gateExecutions(r.executions, r.needed)
}

func gateExecutions(executions, needed int) error {
	if executions != needed {
		return fmt.Errorf("gate missed: %d executions for %d distinct new steps", executions, needed)
	}
	return nil
}

// gateSteps checks the digest of every file of every step of a build, given by step and output name.
func (b *benchmark) gateSteps(ctx context.Context, id string, want map[string]map[string]string) error {
	steps, err := b.farm.observer.Steps(ctx, id)
	if err != nil {
		return err
	}
	unseen := maps.Clone(want)
	for _, step := range steps {
		expected, known := unseen[step.Name]
		if !known {
			return fmt.Errorf("gate missed: build %s lists step %q twice, or without need", id, step.Name)
		}
		if got := step.Outputs.FileDigests(); !maps.Equal(got, expected) {
			return fmt.Errorf("gate missed: step %q of build %s has outputs %v, not %v", step.Name, id, got, expected)
		}
		delete(unseen, step.Name)
	}
	if len(unseen) > 0 {
		return fmt.Errorf("gate missed: build %s lists %d steps, not %d", id, len(steps), len(want))
	}
	return nil
}
