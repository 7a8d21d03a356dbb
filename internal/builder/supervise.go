package builder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/builder/health"
	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	runnerPrefix = "scratch-quarry-"

	// checkInterval is how often a runner is tested.
	checkInterval = 250 * time.Millisecond
	// stuckChecks counts intervals, not time, so that a paused process does not seem stuck.
	stuckChecks = 60
	// maxFaults in a row make a builder sick even if it passes its tests.
	maxFaults = 8

	// The rest before a new runner doubles while they keep failing.
	firstRest = 100 * time.Millisecond
	maxRest   = 2 * time.Second
)

var errStuck = errors.New("the builder's disk or sandbox does not answer")

// incurable are the faults that only a new runner mends.
var incurable = []error{
	blobs.ErrDamaged, views.ErrDisconnected, sandbox.ErrGone, shortage.ErrDiskFull,
	syscall.ENOSPC, syscall.EDQUOT, syscall.EIO,
}

// A runner is an executor in a directory of its own. A builder has one cure for
// every sickness: it drops the runner, with its cache and sandbox, and opens another.
type runner struct {
	*execute.Executor
	dir    string
	ctx    context.Context // ends with the builder
	jobs   sync.WaitGroup
	faults atomic.Int32
	doubts chan struct{} // a step met a fault: test the sandbox
	sick   chan error
}

// openFirstRunner fails only if this machine cannot run steps at all. With a
// bad disk it returns no runner, and the builder starts sick.
func (b *builder) openFirstRunner(ctx context.Context) (*runner, error) {
	leftovers, _ := os.ReadDir(b.executor.Dir) // openRunner reports a bad directory
	go func() {
		for _, entry := range leftovers {
			if isLeftover(b.executor.Dir, entry) {
				remove(b.executor.Dir + "/" + entry.Name())
			}
		}
	}()
	r, err := b.openRunner(ctx)
	if _, hopeless := errors.AsType[execute.SandboxError](err); hopeless {
		return nil, err
	}
	b.setHealth(r, err)
	return r, nil
}

func (b *builder) openRunner(ctx context.Context) (*runner, error) {
	config := b.executor
	err := os.MkdirAll(config.Dir, 0o700)
	if err != nil {
		return nil, err
	}
	if config.Limits.DiskBytes, err = b.diskLimit(); err != nil {
		return nil, err
	}
	if config.Dir, err = os.MkdirTemp(config.Dir, runnerPrefix); err != nil {
		return nil, err
	}
	executor, err := openExecutor(config)
	if err != nil {
		remove(config.Dir)
		return nil, err
	}
	return &runner{Executor: executor, dir: config.Dir, ctx: ctx, doubts: make(chan struct{}, 1), sick: make(chan error, 1)}, nil
}

// diskLimit returns that of a new runner's steps. The default never falls, since a full disk is what ends most runners.
func (b *builder) diskLimit() (int64, error) {
	if set := b.executor.Limits.DiskBytes; set > 0 {
		return set, nil
	}
	present, err := sandbox.DefaultDiskBytes(b.executor.Dir)
	b.mostDiskBytes = max(b.mostDiskBytes, present)
	return b.mostDiskBytes, err
}

func remove(dir string) {
	if err := sandbox.RemoveAll(dir); err != nil {
		slog.Warn("could not remove an old directory", "error", err)
	}
}

// setHealth takes either a runner or the reason why there is none.
func (b *builder) setHealth(r *runner, sickness error) {
	problem := ""
	if sickness != nil {
		problem = sickness.Error()
	}
	b.update(func() {
		b.runner = r
		b.apply(b.table.SetProblem(problem))
	})
	b.noteImage()
}

// supervise replaces each runner that falls sick, until ctx ends.
func (b *builder) supervise(ctx context.Context, r *runner) {
	for rest := firstRest; ; rest = min(2*rest, maxRest) {
		if r != nil {
			opened := time.Now()
			sickness := r.watch(&b.monitor)
			b.setHealth(nil, sickness)
			r.Kill()
			if ctx.Err() != nil {
				r.close() // the next start removes its directory, which may be huge
				return
			}
			slog.Error("the builder is sick, and hands back its steps", "problem", sickness)
			old := r
			b.tasks.Go(func() {
				old.close()
				remove(old.dir)
			})
			if time.Since(opened) > time.Minute {
				rest = firstRest
			}
		}
		if !pause(ctx, rest) {
			return
		}
		var err error
		if r, err = b.openRunner(ctx); err == nil {
			slog.Info("the builder is well again")
		}
		b.setHealth(r, err)
	}
}

func (r *runner) close() {
	r.jobs.Wait()
	if err := r.Close(); err != nil {
		slog.Warn("could not close a sandbox", "error", err)
	}
}

// suspect takes the builder's own fault in a step. One alone does not make it
// sick, or one odd step could empty the cache of each builder in turn.
func (r *runner) suspect(err error) {
	certain := slices.ContainsFunc(incurable, func(kind error) bool { return errors.Is(err, kind) })
	if r.faults.Add(1) >= maxFaults || certain {
		signal(r.sick, err)
	} else {
		signal(r.doubts, struct{}{})
	}
}

// watch returns why the runner can serve no longer.
func (r *runner) watch(monitor *health.Monitor) error {
	tick, results := beat.After(checkInterval), make(chan error, 1)
	waited := -1 // intervals since the test that is under way began
	for {
		doubts := r.doubts
		if waited >= 0 {
			doubts = nil
		}
		select {
		case <-r.ctx.Done():
			return errors.New("the builder is stopping")
		case err := <-r.sick:
			return err
		case <-doubts:
			waited = 0
			r.jobs.Go(func() { results <- r.TestSandbox(r.ctx) })
		case <-tick:
			tick = beat.After(checkInterval)
			if waited++; waited == 0 {
				r.jobs.Go(func() {
					defer monitor.Begin(health.DiskTest)()
					results <- r.TestPulse()
				})
			} else if waited > stuckChecks {
				return errStuck
			}
			r.SetStalled(waited > 0)
		case err := <-results:
			r.SetStalled(false)
			if waited = -1; err != nil {
				return fmt.Errorf("the builder failed its own test: %w", err)
			}
		}
	}
}
