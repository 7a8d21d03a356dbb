package sim

import (
	"context"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors the world of an active build in package scheduler.

const schedulerPatience = 60 * time.Second

// An evaluation is an unfinished build, and its evaluator.World.
type evaluation struct {
	*store
	*state.State
	term     *term
	record   *wire.Build
	news     *evaluator.News // nil if there is none
	watchers []func(*wire.BuildResult)

	// For the checker.
	awaiting bool
	wanted   map[step.ID]*step.Task // passed to the dispatcher, and not yet answered
	posted   int                    // batches of wants on their way to the dispatcher
}

func (t *term) Evaluate(record *wire.Build, request evaluator.Request) *evaluation {
	e := &evaluation{State: t.replica.State(), term: t, record: record, wanted: map[step.ID]*step.Task{}}
	t.activated = append(t.activated, e)
	e.store = t.cluster.newStore(schedulerPatience, t.Go(func(*kernel.Task) {
		result, err := evaluator.NewBuild(request, t.library, e).Run(context.Background())
		if err != nil {
			result.Failure = step.Fail(step.CacheUnavailable, "%v", err)
		}
		t.router.Finish(record.GetId(), result)
	}))
	return e
}

func (e *evaluation) End(record *wire.Build) {
	e.term.activated = slices.DeleteFunc(e.term.activated, func(other *evaluation) bool { return other == e })
	e.task.Stop()
	for _, tell := range e.watchers {
		tell(record.GetResult())
	}
}

func (e *evaluation) user() string { return string(e.record.GetRequest().GetUser()) }

func (e *evaluation) Hear(news evaluator.News) {
	if e.news == nil {
		e.news = &evaluator.News{}
	}
	if e.news.Answers = append(e.news.Answers, news.Answers...); news.Images != nil {
		e.news.Images = news.Images
	}
	for _, answer := range news.Answers {
		delete(e.wanted, answer.ID)
	}
	e.awaiting = false
	e.task.Wake()
}

func (e *evaluation) Lookup(ids []step.ID) ([]*step.Entry, error) { return e.LookupWanted(ids) }

func (e *evaluation) Current(receipts []content.Receipt) bool {
	return leader.Current(e.State, receipts)
}

func (e *evaluation) Want(wants []step.Want) {
	e.posted++
	e.term.post(func() {
		e.posted--
		e.term.cluster.checker.wants(e, wants)
		e.term.router.Dispatcher.Want(e.record.GetId(), wants)
	})
}

func (e *evaluation) Await(context.Context, evaluator.Progress) (evaluator.News, error) {
	e.awaiting = e.news == nil
	e.task.WaitFor(func() bool { return e.news != nil })
	news := *e.news
	e.news = nil
	return news, nil
}

func (e *evaluation) Compute(_ context.Context, work func()) error {
	work()
	e.task.Sleep(e.task.Within(2 * time.Millisecond))
	return nil
}

func (*evaluation) Occupy(context.Context, int64) error { return nil }

func (e *evaluation) Sleep(_ context.Context, duration time.Duration) error {
	e.task.Sleep(duration)
	return nil
}
