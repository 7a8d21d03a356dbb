package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file finds the logs of a step's failed attempts, and of a step that its build's end has stopped. The ledger
// names them: see journal/logs-of-attempts.md. Before protocol 11, only the build's timings did.

// keepStoppedLogs stands in for windUp until the cluster has protocol 11.
func (h *ownerHost) keepStoppedLogs(ctx context.Context, b *owner.Build, spans []*wire.Span) {
	var stopped []*wire.Span
	for _, span := range spans {
		if span.GetState() == wire.SpanRunning {
			stopped = append(stopped, span)
		}
	}
	slices.SortFunc(stopped, func(a, b *wire.Span) int { return cmp.Compare(a.GetLeased(), b.GetLeased()) })
	var all sync.WaitGroup
	for _, span := range stopped[:min(len(stopped), mostStoppedLogs)] {
		all.Go(func() { // a log that cannot be had or stored is done without
			reply, _ := await(ctx, h, func(reply func(message.BuildReply)) {
				b.AskForLog(span.GetBuilder(), wire.ToDigest(span.GetId()), reply)
			})
			if data := reply.Excerpt.GetData(); len(data) > 0 {
				if ref, err := h.put(ctx, data); err == nil {
					span.StoppedLog = wire.FromRef(ref)
				}
			}
		})
	}
	all.Wait()
}

// spanOf returns a step's span, or nil if the build's timings lack it.
func (t *term) spanOf(ctx context.Context, build string, found *resolved) (*wire.Span, error) {
	record, active, err := t.find(ctx, build)
	var timings *wire.StoredSpans
	if err == nil && active != nil {
		timings = t.spansOf(ctx, active)
	} else if err == nil {
		timings, err = t.recordedSpans(ctx, record)
	}
	for _, span := range timings.GetSpans() {
		if key := timeline.KeyOf(span.GetId()); key == timeline.KeyOf(found.ID[:]) || key == timeline.KeyOf(found.runID[:]) {
			return span, nil
		}
	}
	return nil, err
}

// leftBy returns what a step has left that had not ended when its build did, or nil. It waits until that is recorded.
func (t *term) leftBy(ctx context.Context, record *wire.Build, found *resolved) (*wire.UnfinishedStep, error) {
	state := t.ledger.State()
	if err := t.applied.until(ctx, func() bool { return t.unwound(record.GetAcceptedIndex()) == nil }); err != nil {
		return nil, err
	}
	record, err := state.Build(record.GetId())
	for _, unfinished := range record.GetUnfinishedSteps() {
		if wire.ToDigest(unfinished.GetId()) == found.runID {
			return unfinished, nil
		}
	}
	if record == nil {
		return nil, err
	}
	for !state.WindsUp() {
		coming, err := ask(ctx, t, func() bool { return t.unstored[record.GetAcceptedIndex()] != nil })
		if err != nil {
			return nil, err
		} else if !coming {
			break
		} else if err := sleep(ctx, logPoll); err != nil {
			return nil, err
		}
	}
	span, err := t.spanOf(ctx, record.GetId(), found)
	return &wire.UnfinishedStep{Log: span.GetStoppedLog(), FailedAttempts: span.GetFailedAttempts()}, err
}

// failedAttempts returns those of a step that came before its last.
func (t *term) failedAttempts(ctx context.Context, record *wire.Build, found *resolved) ([]*wire.FailedAttempt, error) {
	var attempts []*wire.FailedAttempt
	switch unfinished := found.How == query.Unfinished; {
	case unfinished && record.GetResult() != nil:
		left, err := t.leftBy(ctx, record, found)
		return left.GetFailedAttempts(), err
	case unfinished && t.ledger.State().WindsUp():
		return t.ledger.State().AttemptsSoFar(record, found.runID), nil
	case unfinished:
	case found.How == query.Failed && record.GetResult() != nil:
		attempts = wire.FromFailedAttempts(found.Failure.FailedAttempts)
	case found.How == query.Failed:
		latest, err := t.ledger.State().Build(record.GetId()) // only that has the told failures
		if err != nil {
			return nil, err
		}
		attempts = t.ledger.State().FailedAttemptsOf(latest, wire.FromFailure(found.Failure))
	default:
		attempts = wire.FromFailedAttempts(found.Entry.FailedAttempts)
	}
	if len(attempts) >= found.FailedRuns() && found.How != query.Unfinished {
		return attempts, nil
	}
	span, err := t.spanOf(ctx, record.GetId(), found)
	if span == nil {
		return attempts, err
	}
	return slices.DeleteFunc(slices.Clone(span.GetFailedAttempts()), func(a *wire.FailedAttempt) bool {
		return found.How == query.Failed && int(a.GetNumber()) > found.FailedRuns()
	}), nil
}

// rerunOf returns the span of a step that a build has run again though it had an entry, or nil if none is known.
func (t *term) rerunOf(ctx context.Context, record *wire.Build, found *resolved) *wire.Span {
	if found.How == query.Failed || found.Entry == nil || found.Entry.Index > record.GetAcceptedIndex() {
		return nil
	}
	if span, _ := t.spanOf(ctx, record.GetId(), found); span.GetState() == wire.SpanRan && span.GetTiming() != nil {
		return span
	}
	return nil
}

// sendFailedAttempt answers a request for the log of one.
func (r *logReader) sendFailedAttempt(ctx context.Context) error {
	record, found, err := r.resolve(ctx, r.request.GetStep(), stepSearch{forLog: true})
	if err != nil {
		return err
	}
	number := r.request.GetFailedAttempt()
	if err := r.stream.Send(&wire.LogPiece{FailedAttempt: number}); err != nil {
		return err
	}
	attempts, err := r.failedAttempts(ctx, record, found)
	failedRuns := found.FailedRuns()
	if rerun := r.rerunOf(ctx, record, found); rerun != nil { // the entry has the first run's
		attempts, failedRuns, err = rerun.GetFailedAttempts(), len(rerun.GetFailedAttempts()), nil
	}
	at := slices.IndexFunc(attempts, func(a *wire.FailedAttempt) bool { return a.GetNumber() == number })
	switch {
	case at < 0 && found.How != query.Unfinished && int(number) == max(failedRuns, len(attempts))+1:
		return r.sendStored(ctx, record, found)
	case err != nil:
		return err
	case at < 0 && int(number) > failedRuns:
		return status.Errorf(codes.NotFound, "the step has had no attempt %d that has ended", number)
	case at < 0:
		return status.Error(codes.FailedPrecondition, "this build does not have the log of that attempt")
	}
	note := fmt.Sprintf("attempt %d, on %s: %s", number, attempts[at].GetBuilder(), attempts[at].GetReason())
	if err := r.note(note); err != nil {
		return err
	} else if attempts[at].GetLog() == nil {
		return nil
	}
	return r.sendRest(ctx, wire.ToRef(attempts[at].GetLog()), "", "the log of that attempt")
}

// sendStopped sends what a step had printed when its build ended.
func (r *logReader) sendStopped(ctx context.Context, record *wire.Build, found *resolved) error {
	const ended = "the build ended before this step did"
	if r.attempt != "" { // the reader has followed it until then
		return r.note(ended)
	}
	left, err := r.leftBy(ctx, record, found)
	if left.GetLog() == nil {
		return cmp.Or(err, status.Error(codes.FailedPrecondition, ended+", and has no log of it: "+
			"the step had printed nothing, or was on no builder, or its log could not be kept"))
	} else if err := r.note(ended + ". This is what it had printed"); err != nil {
		return err
	}
	return r.sendRest(ctx, wire.ToRef(left.GetLog()), "", "the step's log")
}
