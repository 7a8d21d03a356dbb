package scheduler

import (
	"log/slog"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
)

// Began implements leader.Host.
func (t *term) Began(b *leader.Build) { t.catalog.Note(b.Record) }

// Ended implements leader.Host. Its log line says where the time went; the builders' times are sums over the steps.
func (t *term) Ended(b *leader.Build) {
	id, result, took := b.Record.GetId(), b.Record.GetResult(), time.Since(b.Began)
	builders := t.leader.Dispatcher.Timing(id)
	sum := func(microseconds int64) time.Duration { return time.Duration(microseconds) * time.Microsecond }
	slog.Info("build ended", "build", id, "user", b.User(), "failure", result.GetFailure().GetName(),
		"ran", result.GetProgress().GetRan(), "cached", result.GetProgress().GetCached(),
		"took", took, "evaluate", b.Status.Evaluating,
		"stage", sum(builders.GetStage()), "run", sum(builders.GetRun()), "seal", sum(builders.GetSeal()), "store", sum(builders.GetStore()),
		"commit", time.Since(time.UnixMicro(b.Record.GetFinished())), "evaluator", b.Evaluator())
	t.offerRehearsal(b.Record, b.Evaluator() == t.config.Name)
	t.losses.note(result, t.ledger.State().Period())
	t.catalog.Note(b.Record)
	t.keepTimings(b.Record, b.Recording)
	t.tallies.ended(result, took-t.leader.Dispatcher.Chain(id))
}
