package scheduler

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An activeBuild is an unfinished build, and the goroutine that evaluates it.
type activeBuild struct {
	record   *wire.Build
	images   map[string]content.Digest // replaced, never changed
	news     *mailbox[evaluator.News]
	progress atomic.Pointer[evaluator.Progress]
	stop     context.CancelFunc

	began      time.Time
	evaluating atomic.Int64 // nanoseconds in which it waited for no builder

	ended  chan struct{}
	result *wire.BuildResult // set before ended is closed
}

func (b *activeBuild) user() string { return string(b.record.GetRequest().GetUser()) }

func (t *term) activate(record *wire.Build, inherited bool) {
	request := evaluator.RequestOf(record)
	ctx, stop := context.WithCancel(t.ctx)
	b := &activeBuild{record: record, images: request.Images, news: newMailbox[evaluator.News](), stop: stop, began: time.Now(), ended: make(chan struct{})}
	b.progress.Store(&evaluator.Progress{})
	t.builds[record.GetId()] = b
	t.gate.Enter(b.user())
	t.dispatcher.AddBuild(record.GetId(), b.user(), inherited)

	w := t.newWorld(t.memory)
	w.term, w.build = t, b
	go func() {
		defer w.lease.release()
		result, err := contain(func() (evaluator.Result, error) { return evaluator.NewBuild(request, t.library, w).Run(ctx) })
		if w.noteEvaluating(); ctx.Err() != nil {
			return
		}
		if err != nil {
			slog.Error("evaluation failed", "build", record.GetId(), "error", err)
			result.Failure = step.Fail(step.CacheUnavailable, "the scheduler could not evaluate the build: %v", err)
		}
		t.finish(record.GetId(), result)
	}()
}

// contain keeps a panic over one build's recipe from taking down each leader in turn.
func contain[T any](evaluate func() (T, error)) (result T, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("the evaluator panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("internal error: %v", cause)
		}
	}()
	return evaluate()
}

func (t *term) finish(id string, result evaluator.Result) {
	t.ledger.Propose(t.number, &wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{
		Id: id, Time: time.Now().UnixMicro(), Result: result.Wire(),
	}}})
}

func (t *term) retire(record *wire.Build) {
	b := t.builds[record.GetId()]
	delete(t.builds, record.GetId())
	b.log(record, t.dispatcher.Timing(record.GetId()))
	t.dispatcher.DropBuild(record.GetId())
	t.gate.Leave(b.user())
	t.gate.Finished(time.Now())
	b.stop()
	b.result = record.GetResult()
	close(b.ended)
}

// log says where a build's time went. The builders' times are sums over its steps.
func (b *activeBuild) log(record *wire.Build, builders *wire.Timing) {
	sum := func(microseconds int64) time.Duration { return time.Duration(microseconds) * time.Microsecond }
	result := record.GetResult()
	slog.Info("build ended", "build", record.GetId(), "user", b.user(), "failure", result.GetFailure().GetName(),
		"ran", result.GetProgress().GetRan(), "cached", result.GetProgress().GetCached(),
		"took", time.Since(b.began), "evaluate", time.Duration(b.evaluating.Load()),
		"stage", sum(builders.GetStage()), "run", sum(builders.GetRun()), "seal", sum(builders.GetSeal()), "store", sum(builders.GetStore()),
		"commit", time.Since(time.UnixMicro(record.GetFinished())))
}

func (b *activeBuild) pin(image *wire.PlatformImage) {
	b.images = maps.Clone(b.images)
	b.images[image.GetPlatform()] = wire.ToDigest(image.GetImage())
	b.news.put(evaluator.News{Images: b.images})
}
