package scheduler

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// timingsDelay lets a build's client hear of the end, and fetch the outputs, before its timings are stored.
	timingsDelay = time.Second
	// timingsPatience bounds how long they stay in memory for a cache that does not take them.
	timingsPatience = 10 * time.Second
	// windingUp is how long a build may be taken to go on after its last step.
	windingUp = time.Second
)

// timingsOf takes a build that has ended, and the cell's account of it.
func timingsOf(ended *leader.Build, account message.BuildReply) *wire.StoredSpans {
	spans := ended.Recording.ToStore(runsOf(account.Steps))
	return &wire.StoredSpans{Spans: spans, Whole: !ended.Inherited && !ended.Recording.Thin()}
}

func runsOf(running []message.Running) map[step.ID]*step.Run {
	runs := make(map[step.ID]*step.Run, len(running))
	for i := range running {
		runs[running[i].ID] = &running[i].Run
	}
	return runs
}

// keepTimings is for the loop, at a build's end.
func (t *term) keepTimings(ended *leader.Build) {
	record := ended.Record
	id := record.GetId()
	t.unstored[record.GetAcceptedIndex()] = ended
	time.AfterFunc(timingsDelay, func() {
		defer t.post(func() { delete(t.unstored, record.GetAcceptedIndex()) })
		ctx, cancel := context.WithTimeout(t.ctx, timingsPatience)
		defer cancel()
		if err := t.storeTimings(ctx, record, ended); err != nil && t.ctx.Err() == nil {
			slog.Warn("could not store a build's timings", "build", id, "error", err)
		}
	})
}

func (t *term) storeTimings(ctx context.Context, record *wire.Build, ended *leader.Build) error {
	id := record.GetId()
	account, err := await(ctx, t, ended.Account)
	if err != nil {
		return err
	}
	if err := t.processors.Acquire(ctx, 1); err != nil {
		return err
	}
	timings := timingsOf(ended, account)
	t.usage.Ended(time.Now(), record, timings.GetSpans())
	data, err := timeline.Encode(timings)
	// An empty list is worth storing only if steps ran meanwhile: it shows that the build did not wait for them.
	useful := len(timings.GetSpans()) > 0 || timings.GetWhole() && record.GetResult().GetProgress().GetRan() > 0
	if t.processors.Release(1); err != nil || !useful {
		return err
	}
	ref, err := t.put(ctx, data)
	if err != nil {
		return err
	}
	fact := &wire.Fact{Kind: &wire.Fact_BuildTimed{BuildTimed: &wire.BuildTimed{Id: id, Timeline: wire.FromRef(ref)}}}
	return t.apply(ctx, fact, func() bool {
		record, _ := t.ledger.State().Build(id) // nil if it is forgotten or unreadable, and then no timings can be shown
		return record == nil || record.GetTimeline() != nil
	})
}

// Timeline implements wire.InsightServer.
func (s *scheduler) Timeline(call context.Context, request *wire.TimelineRequest) (*wire.BuildTimeline, error) {
	var answer *wire.BuildTimeline
	err := s.answer(call, func(ctx context.Context, t *term) error {
		sum, parts, err := t.findWhole(ctx, request.GetBuild())
		if err != nil {
			return err
		}
		if err := t.answers.reserve(ctx, call, sum.GetProgress()); err != nil {
			return err
		}
		timelines := make([]*wire.BuildTimeline, len(parts))
		for i, part := range parts {
			timelines[i] = new(wire.BuildTimeline)
			if err := t.fillTimeline(ctx, part.GetId(), timelines[i]); err != nil {
				return err
			}
		}
		if answer = timelines[0]; len(parts) > 1 {
			answer = joinTimelines(sum, timelines)
		}
		return nil
	})
	return answer, err
}

func (t *term) fillTimeline(ctx context.Context, id string, answer *wire.BuildTimeline) error {
	record, active, err := t.find(ctx, id) // it may have ended during the wait
	if err != nil {
		return err
	}
	if answer.Build = record.Summary(); active == nil {
		return t.finishedTimeline(ctx, record, answer)
	}
	var progress *wire.Progress
	running, err := await(ctx, t, func(reply func([]message.Running)) {
		active.Ask(message.Steps, func(inCells message.BuildReply) {
			progress = active.Progress(inCells)
			reply(inCells.Steps)
		})
	})
	if err != nil {
		return err
	}
	answer.Build.Progress, answer.Spans = progress, active.Recording.Spans(runsOf(running))
	if answer.Now = active.Recording.Offset(time.Now()); !active.Inherited {
		return nil
	}
	return t.query(ctx, record, func(view *query.View) error { // for the steps that ended under an earlier leader
		lines, err := view.Steps(ctx)
		answer.Spans = complete(&wire.StoredSpans{Spans: answer.GetSpans()}, lines, active.Recording, record)
		return err
	})
}

func (t *term) finishedTimeline(ctx context.Context, record *wire.Build, answer *wire.BuildTimeline) error {
	clock := timeline.NewRecording(time.UnixMicro(record.GetAccepted()))
	answer.Now = max(clock.Offset(time.UnixMicro(record.GetFinished())), 0)
	answer.Stored = record.GetTimeline() != nil
	timings, err := t.recordedSpans(ctx, record)
	if err != nil {
		return err
	}
	timeline.Stop(timings.GetSpans(), answer.GetNow())
	return t.query(ctx, record, func(view *query.View) error {
		lines, err := view.Steps(ctx)
		if err == nil {
			answer.Spans = complete(timings, lines, clock, record)
			answer.CriticalPath, err = criticalPath(ctx, answer.GetSpans(), view, record)
		}
		return err
	})
}

// recordedSpans returns none if they were lost.
func (t *term) recordedSpans(ctx context.Context, record *wire.Build) (*wire.StoredSpans, error) {
	ended, err := ask(ctx, t, func() *leader.Build { return t.unstored[record.GetAcceptedIndex()] })
	if ended != nil {
		account, err := await(ctx, t, ended.Account)
		return timingsOf(ended, account), err
	} else if err != nil {
		return nil, err
	}
	record, err = t.ledger.State().Build(record.GetId()) // afresh, since they may have been stored a moment ago
	if record.GetTimeline() == nil {
		return nil, err
	}
	data, err := t.fetch(ctx, wire.ToRef(record.GetTimeline()))
	if isMissing(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return timeline.Decode(data)
}

// complete names the spans that were stored, and adds the steps that ran unrecorded, as under another leader.
func complete(timings *wire.StoredSpans, lines []query.Line, clock *timeline.Recording, record *wire.Build) []*wire.Span {
	spans := timings.GetSpans()
	byKey := make(map[timeline.Key]*wire.Span, len(spans))
	for _, span := range spans {
		byKey[timeline.KeyOf(span.GetId())] = span
	}
	for _, line := range lines {
		key := timeline.KeyOf(line.ID[:])
		switch span := byKey[key]; {
		case span != nil && span.Name == nil:
			span.Name, span.Route, span.Id = timeline.NameOf(line.Name), []byte(line.Route()), slices.Clone(line.ID[:])
		case span != nil, timings.GetWhole():
		case line.Entry != nil && line.Entry.Index > record.GetAcceptedIndex():
			byKey[key] = clock.FromEntry(line.Name, line.Entry)
			byKey[key].Route = []byte(line.Route())
			spans = append(spans, byKey[key])
		case line.How == query.Failed:
			end := clock.Offset(time.UnixMicro(record.GetFinished()))
			byKey[key] = &wire.Span{
				Name: timeline.NameOf(line.Name), Route: []byte(line.Route()), Id: slices.Clone(line.ID[:]),
				State: wire.SpanFailed, Wanted: end, Ended: end, Coarse: true,
			}
			spans = append(spans, byKey[key])
		}
	}
	slices.SortStableFunc(spans, func(a, b *wire.Span) int { return cmp.Compare(a.GetWanted(), b.GetWanted()) })
	return spans
}

// criticalPath leads to the step whose failure ended the build, or else to the last to end.
func criticalPath(ctx context.Context, spans []*wire.Span, view *query.View, record *wire.Build) (path []int32, err error) {
	if len(spans) == 0 {
		return nil, nil
	}
	ended, places := make(map[step.ID]int64, len(spans)), make(map[step.ID]int32, len(spans))
	for i, span := range spans {
		id := wire.ToDigest(span.GetId())
		ended[id], places[id] = span.GetEnded(), int32(i)
	}
	last := lastToEnd(spans)
	if failed, some := places[wire.ToDigest(record.GetResult().GetFailure().GetId())]; some && !record.GetRequest().GetKeepGoing() {
		last = spans[failed]
	}
	ids, err := view.PathTo(ctx, wire.ToDigest(last.GetId()), ended)
	for _, id := range ids {
		path = append(path, places[id])
	}
	return path, err
}

// lastToEnd takes a failed step whose timings were lost for the last only if no other's end explains the build's.
func lastToEnd(spans []*wire.Span) *wire.Span {
	end := func(span *wire.Span) int64 {
		if span.GetCoarse() && span.GetState() == wire.SpanFailed && span.GetWanted() == span.GetEnded() { // complete gave it the build's end
			return span.GetEnded() - windingUp.Microseconds()
		}
		return span.GetEnded()
	}
	return slices.MaxFunc(spans, func(a, b *wire.Span) int {
		return cmp.Or(cmp.Compare(end(a), end(b)), cmp.Compare(a.GetLeased(), b.GetLeased()))
	})
}
