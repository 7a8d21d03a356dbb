package scheduler

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/rpc"
)

// This file has questions, and other work that evaluates a build again, wait their turn.

// queue is Acquire that tells the caller, if there is one, when it must wait.
func queue(ctx context.Context, places *semaphore.Weighted, n int64) error {
	if places.TryAcquire(n) {
		return nil
	}
	rpc.AnnounceLine(ctx)
	return places.Acquire(ctx, n)
}

// An asker is the shard.Asker of one goroutine.
type asker struct {
	*task
	places *semaphore.Weighted
	placed bool
}

// inTurn runs work in one of the shard.MaxQuestions places.
func (s *scheduler) inTurn(ctx context.Context, store content.Store, work func(shard.Asker) error) error {
	a := &asker{task: s.newTask(), places: s.queries}
	if err := a.enter(ctx); err != nil {
		return err
	}
	defer a.leave()
	a.Store = store
	_, err := contain(func() (struct{}, error) { return struct{}{}, work(a) })
	return err
}

func (a *asker) enter(ctx context.Context) error {
	err := queue(ctx, a.places, 1)
	a.placed = err == nil
	return err
}

func (a *asker) leave() {
	if a.placed {
		a.places.Release(1)
	}
	a.placed = false
}

// AwaitTurn gives its place to light questions meanwhile.
func (a *asker) AwaitTurn(ctx context.Context) error {
	rpc.AnnounceLine(ctx)
	a.leave()
	if err := a.Sleep(ctx, shard.TickInterval); err != nil {
		return err
	}
	return a.enter(ctx)
}
