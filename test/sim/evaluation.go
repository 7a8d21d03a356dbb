package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors the active builds, and their world, of package scheduler.

const schedulerPatience = 60 * time.Second

// An evaluation is an unfinished build, and its evaluator.World.
type evaluation struct {
	*store
	*state.State
	term     *term
	record   *wire.Build
	images   map[string]content.Digest
	news     *evaluator.News // nil if there is none
	watchers []func(*wire.BuildResult)

	// For the checker.
	awaiting bool
	wanted   map[step.ID]*step.Task // passed to the dispatcher, and not yet answered
	posted   int                    // batches of wants on their way to the dispatcher
}

func (t *term) activate(record *wire.Build, inherited bool) {
	request := evaluator.RequestOf(record)
	e := &evaluation{State: t.replica.State(), term: t, record: record, images: request.Images, wanted: map[step.ID]*step.Task{}}
	t.builds[record.GetId()], t.activated = e, append(t.activated, e)
	t.dispatcher.AddBuild(record.GetId(), e.user(), inherited)
	e.store = t.cluster.newStore(schedulerPatience, t.Go(func(*kernel.Task) {
		result, err := evaluator.NewBuild(request, t.library, e).Run(context.Background())
		if err != nil {
			result.Failure = step.Fail(step.CacheUnavailable, "%v", err)
		}
		t.finish(record.GetId(), result)
	}))
}

func (t *term) finish(id string, result evaluator.Result) {
	t.propose(t.number, &wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{
		Id: id, Time: t.Wall().UnixMicro(), Result: result.Wire(),
	}}})
}

func (t *term) retire(record *wire.Build) {
	e := t.builds[record.GetId()]
	delete(t.builds, record.GetId())
	t.activated = slices.DeleteFunc(t.activated, func(other *evaluation) bool { return other == e })
	t.dispatcher.DropBuild(record.GetId())
	e.task.Stop()
	for _, tell := range e.watchers {
		tell(record.GetResult())
	}
}

func (e *evaluation) user() string { return string(e.record.GetRequest().GetUser()) }

func (e *evaluation) pin(image *wire.PlatformImage) {
	e.images = maps.Clone(e.images)
	e.images[image.GetPlatform()] = wire.ToDigest(image.GetImage())
	e.hear(evaluator.News{Images: e.images})
}

func (e *evaluation) hear(news evaluator.News) {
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

func (e *evaluation) Current(receipts []content.Receipt) bool {
	return !slices.ContainsFunc(receipts, func(r content.Receipt) bool { return e.Incarnation(r.Node) != r.Incarnation })
}

func (e *evaluation) Want(wants []step.Want) {
	e.posted++
	e.term.post(func() {
		e.posted--
		e.term.cluster.checker.wants(e, wants)
		e.term.dispatcher.Want(e.record.GetId(), wants)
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
