package scheduler

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An activeBuild is an unfinished build, and the goroutine that evaluates it.
type activeBuild struct {
	term     *term
	record   *wire.Build
	news     *mailbox[evaluator.News]
	progress atomic.Pointer[evaluator.Progress]
	stop     context.CancelFunc

	recording  *timeline.Recording
	activity   atomic.Pointer[activity]
	began      time.Time
	evaluating atomic.Int64 // nanoseconds in which it waited for no builder

	ended  chan struct{}
	result *wire.BuildResult // set before ended is closed
}

func (b *activeBuild) user() string { return string(b.record.GetRequest().GetUser()) }

func (t *term) Evaluate(record *wire.Build, request evaluator.Request) *activeBuild {
	ctx, stop := context.WithCancel(t.ctx)
	b := &activeBuild{term: t, record: record, news: newMailbox[evaluator.News](), stop: stop, began: time.Now(), ended: make(chan struct{})}
	b.progress.Store(&evaluator.Progress{})
	b.activity.Store(evaluating)
	b.recording = timeline.NewRecording(time.UnixMicro(record.GetAccepted()))
	t.gate.Enter(b.user())
	t.catalog.Note(record)

	request.AuditShare = t.config.AuditShare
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
		w.doing(finishing)
		t.router.Finish(record.GetId(), result)
		if len(result.Audits) > 0 {
			t.post(func() { t.router.Dispatcher.Audit(result.Audits) })
		}
	}()
	return b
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

func (b *activeBuild) Hear(news evaluator.News) {
	b.recording.Answered(news.Answers, time.Now())
	b.news.put(news)
}

func (b *activeBuild) End(record *wire.Build) {
	t := b.term
	b.log(record, t.router.Dispatcher.Timing(record.GetId()))
	t.catalog.Note(record)
	t.keepTimings(record, b.recording)
	t.gate.Leave(b.user())
	t.tallies.ended(record.GetResult(), time.Since(b.began)-t.router.Dispatcher.Chain(record.GetId()))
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
