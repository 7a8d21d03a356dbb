package scheduler

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/step"
)

// A world is the evaluator.World of one evaluation.
type world struct {
	content.Store
	*ledger.State
	scheduler *scheduler
	lease     *memoryLease
	woken     time.Time

	// Nil for a listing, which wants nothing and so never waits.
	term  *term
	build *activeBuild
}

func (s *scheduler) newWorld(memory *memoryBudget) *world {
	return &world{Store: s.store, State: s.ledger.State(), scheduler: s, lease: memory.newLease(), woken: time.Now()}
}

func (w *world) Current(receipts []content.Receipt) bool {
	return leader.Current(w.State, receipts)
}

func (w *world) Lookup(ids []step.ID) ([]*step.Entry, error) { return w.LookupWanted(ids) }

func (w *world) Want(wants []step.Want) {
	t := w.term
	w.build.recording.Wanted(wants, time.Now(), w.term.library.Crowded())
	select {
	case t.wantBatches <- struct{}{}:
		t.post(func() {
			t.router.Dispatcher.Want(w.build.record.GetId(), wants)
			<-t.wantBatches
		})
	case <-t.ctx.Done():
	}
}

// A build with so many steps out loses nothing by hearing of them in batches,
// and hundreds of such builds would otherwise all wake for every commit.
const (
	busyWants = 512
	busyPause = 10 * time.Millisecond
)

func (w *world) Await(ctx context.Context, progress evaluator.Progress) (evaluator.News, error) {
	w.build.progress.Store(&progress)
	w.noteEvaluating()
	w.doing(nil)
	defer w.doing(evaluating)
	defer func() { w.woken = time.Now() }()
	var all evaluator.News
	if _, err := receive(ctx, w.build.news.ready); err != nil {
		return all, err
	}
	if progress.Wanted > busyWants {
		if err := sleep(ctx, busyPause); err != nil {
			return all, err
		}
	}
	for _, news := range w.build.news.take() {
		all.Answers = append(all.Answers, news.Answers...)
		if news.Images != nil {
			all.Images = news.Images
		}
	}
	return all, nil
}

func (w *world) noteEvaluating() { w.build.evaluating.Add(int64(time.Since(w.woken))) }

func (w *world) Compute(ctx context.Context, work func()) error {
	w.doing(awaitingCPU)
	if err := w.scheduler.processors.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.scheduler.processors.Release(1)
	w.doing(evaluating)
	work()
	return nil
}

func (w *world) Occupy(ctx context.Context, bytes int64) error {
	if limit := w.scheduler.buildsBytes; bytes > limit {
		return step.Fail(step.LimitExceeded, "evaluating the build takes more than the %d MiB that the scheduler's memory_bytes allow it", limit>>20)
	}
	w.doing(awaitingMemory)
	defer w.doing(evaluating)
	return w.lease.resize(ctx, bytes)
}

func (w *world) Sleep(ctx context.Context, duration time.Duration) error {
	w.doing(pausedForCache)
	defer w.doing(evaluating)
	return sleep(ctx, duration)
}
