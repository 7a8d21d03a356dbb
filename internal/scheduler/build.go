package scheduler

import (
	"log/slog"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/message"
)

// Began implements leader.Host.
func (t *term) Began(b *leader.Build) { t.catalog.Note(b.Record) }

// Ended implements leader.Host.
func (t *term) Ended(b *leader.Build) {
	result := b.Record.GetResult()
	t.logEnd(b)
	t.offerRehearsal(b.Record, b.Evaluator() == t.config.Name)
	t.losses.note(result, t.ledger.State().Period())
	t.catalog.Note(b.Record)
	t.keepTimings(b)
	if result.GetFailure() != nil {
		go t.windUp(b.Record.GetAcceptedIndex())
	}
	t.counters.ended(result)
}

// logEnd says where a build's time went, once the cell has told. The builders' times are sums over the steps.
func (t *term) logEnd(b *leader.Build) {
	result, evaluator := b.Record.GetResult(), b.Evaluator()
	took, commit := time.Since(b.Began), time.Since(time.UnixMicro(b.Record.GetFinished()))
	question := message.BuildQuestion{Build: b.Record.GetId(), Topic: message.Account}
	t.leader.Owner.Ask(question, func(account message.BuildReply) {
		builders := account.Timing
		sum := func(microseconds int64) time.Duration { return time.Duration(microseconds) * time.Microsecond }
		slog.Info("build ended", "build", b.Record.GetId(), "user", b.User(), "failure", result.GetFailure().GetName(),
			"ran", result.GetProgress().GetRan(), "cached", result.GetProgress().GetCached(),
			"took", took, "evaluate", b.Status.Evaluating,
			"stage", sum(builders.GetStage()), "run", sum(builders.GetRun()),
			"seal", sum(builders.GetSeal()), "store", sum(builders.GetStore()),
			"commit", commit, "evaluator", evaluator)
	})
}
