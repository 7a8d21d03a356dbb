package builder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/health"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	workshopPrefix = "scratch-"

	checkInterval = 250 * time.Millisecond
	// stuckChecks counts intervals, not time, so that a paused process does not seem stuck.
	stuckChecks = 60
	// maxFaults in a row make a builder sick even if it passes its tests.
	maxFaults = 8

	// The rest before a new workshop doubles while they keep failing.
	firstRest = 100 * time.Millisecond
	maxRest   = 2 * time.Second
)

var errStuck = errors.New("the builder's disk or sandbox does not answer")

// A workshop is an executor in a directory of its own. A builder has one cure for
// every sickness: it drops the workshop, with its cache and sandbox, and opens another.
type workshop struct {
	*execute.Executor
	dir    string
	ctx    context.Context // ends with the builder
	jobs   sync.WaitGroup
	faults atomic.Int32
	doubts chan struct{} // a step met a fault: test the sandbox
	sick   chan error
}

// openFirstWorkshop fails only if this machine cannot run steps at all. With a
// bad disk it returns no workshop, and the builder starts sick.
func (b *builder) openFirstWorkshop(ctx context.Context) (*workshop, error) {
	leftovers, _ := os.ReadDir(b.executor.Dir) // openWorkshop reports a bad directory
	go func() {
		for _, entry := range leftovers {
			if strings.HasPrefix(entry.Name(), workshopPrefix) {
				remove(b.executor.Dir + "/" + entry.Name())
			}
		}
	}()
	shop, err := b.openWorkshop(ctx)
	if _, hopeless := errors.AsType[execute.SandboxError](err); hopeless {
		return nil, err
	}
	b.setHealth(shop, err)
	return shop, nil
}

func (b *builder) openWorkshop(ctx context.Context) (*workshop, error) {
	config := b.executor
	err := os.MkdirAll(config.Dir, 0o700)
	if err != nil {
		return nil, err
	}
	if config.Dir, err = os.MkdirTemp(config.Dir, workshopPrefix); err != nil {
		return nil, err
	}
	executor, err := execute.Open(config)
	if err != nil {
		remove(config.Dir)
		return nil, err
	}
	return &workshop{Executor: executor, dir: config.Dir, ctx: ctx, doubts: make(chan struct{}, 1), sick: make(chan error, 1)}, nil
}

func remove(dir string) {
	if err := sandbox.RemoveAll(dir); err != nil {
		slog.Warn("could not remove an old directory", "error", err)
	}
}

// setHealth takes either a workshop or the reason why there is none.
func (b *builder) setHealth(shop *workshop, sickness error) {
	problem := ""
	if sickness != nil {
		problem = sickness.Error()
	}
	b.update(func() {
		b.shop = shop
		b.apply(b.table.SetProblem(problem))
	})
}

// supervise replaces each workshop that falls sick, until ctx ends.
func (b *builder) supervise(ctx context.Context, shop *workshop) {
	for rest := firstRest; ; rest = min(2*rest, maxRest) {
		if shop != nil {
			opened := time.Now()
			sickness := shop.watch(&b.monitor)
			b.noteRot(sickness)
			b.setHealth(nil, sickness)
			shop.Kill()
			if ctx.Err() != nil {
				shop.close() // the next start removes its directory, which may be huge
				return
			}
			slog.Error("the builder is sick, and hands back its steps", "problem", sickness)
			old := shop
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
		if shop, err = b.openWorkshop(ctx); err == nil {
			slog.Info("the builder is well again")
		}
		b.setHealth(shop, err)
	}
}

func (w *workshop) close() {
	w.jobs.Wait()
	if err := w.Close(); err != nil {
		slog.Warn("could not close a sandbox", "error", err)
	}
}

// suspect takes the builder's own fault in a step. One alone does not make it
// sick, or one odd step could empty the cache of each builder in turn.
func (w *workshop) suspect(err error) {
	certain := errors.Is(err, guard.ErrDamaged) || errors.Is(err, execute.ErrDiskFull) ||
		errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EIO)
	if w.faults.Add(1) >= maxFaults || certain {
		signal(w.sick, err)
	} else {
		signal(w.doubts, struct{}{})
	}
}

// watch returns why the workshop can serve no longer.
func (w *workshop) watch(monitor *health.Monitor) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	results := make(chan error, 1)
	waited := -1 // intervals since the test that is under way began
	for {
		doubts := w.doubts
		if waited >= 0 {
			doubts = nil
		}
		select {
		case <-w.ctx.Done():
			return errors.New("the builder is stopping")
		case err := <-w.sick:
			return err
		case <-doubts:
			waited = 0
			w.jobs.Go(func() { results <- w.TestSandbox(w.ctx) })
		case <-ticker.C:
			if waited++; waited == 0 {
				w.jobs.Go(func() {
					defer monitor.Begin(health.DiskTest)()
					results <- w.TestPulse()
				})
			} else if waited > stuckChecks {
				return errStuck
			}
			w.SetStalled(waited > 0)
		case err := <-results:
			w.SetStalled(false)
			if waited = -1; err != nil {
				return fmt.Errorf("the builder failed its own test: %w", err)
			}
		}
	}
}
