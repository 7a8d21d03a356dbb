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

// The logs of a step's failed attempts, and of a step that its build's end has stopped, belong to no entry and no
// failure. The build's timings name them. See journal/logs-of-attempts.md.

// mostStoppedLogs are kept for a build: those of the steps that had run longest, among which is any that hung.
const mostStoppedLogs = 32

// keepStoppedLogs stores what the steps that were on builders at a build's end had printed.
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

// failedAttempts returns those of a step that came before its last, as far as the build's timings have them.
func (t *term) failedAttempts(ctx context.Context, build string, found *resolved) ([]*wire.FailedAttempt, error) {
	if found.FailedRuns() == 0 && found.How != query.Unfinished {
		return nil, nil
	}
	span, err := t.spanOf(ctx, build, found)
	return slices.DeleteFunc(slices.Clone(span.GetFailedAttempts()), func(a *wire.FailedAttempt) bool {
		return found.How == query.Failed && int(a.GetNumber()) > found.FailedRuns()
	}), err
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
	if found.How != query.Unfinished && int(number) == found.FailedRuns()+1 {
		return r.sendStored(ctx, record, found)
	}
	attempts, err := r.failedAttempts(ctx, record.GetId(), found)
	at := slices.IndexFunc(attempts, func(a *wire.FailedAttempt) bool { return a.GetNumber() == number })
	switch {
	case err != nil:
		return err
	case at < 0 && int(number) > found.FailedRuns():
		return status.Errorf(codes.NotFound, "the step has had no attempt %d that has ended", number)
	case at < 0:
		return status.Error(codes.FailedPrecondition, "this build does not have the log of that attempt. "+
			"Only the builds that waited for it do, and only if no scheduler failed meanwhile")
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
	for {
		coming, err := ask(ctx, r.term, func() bool { return r.unstored[record.GetAcceptedIndex()] != nil })
		if err != nil {
			return err
		} else if !coming {
			break
		} else if err := sleep(ctx, logPoll); err != nil {
			return err
		}
	}
	span, err := r.spanOf(ctx, record.GetId(), found)
	if span.GetStoppedLog() == nil {
		return cmp.Or(err, r.note(ended+", and it had printed nothing that was kept"))
	} else if err := r.note(ended + ". This is what it had printed"); err != nil {
		return err
	}
	return r.sendRest(ctx, wire.ToRef(span.GetStoppedLog()), "", "the step's log")
}
