package scheduler

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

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

// spansOf returns the timings that a build's owner has, or nil if that is gone.
func (t *term) spansOf(ctx context.Context, b *leader.Build) (timings *wire.StoredSpans) {
	ctx, cancel := context.WithTimeout(ctx, timingsPatience)
	defer cancel()
	err := t.atOwner(ctx, b, func(ctx context.Context, at owners, name *wire.OwnedBuild) (err error) {
		timings, err = at.spans(ctx, name)
		return err
	})
	if err != nil {
		return nil
	}
	return timings
}

// keepTimings is for the loop, at a build's end.
func (t *term) keepTimings(ended *leader.Build) {
	record := ended.Record
	id, took := record.GetId(), time.Since(ended.Began)
	t.unstored[record.GetAcceptedIndex()] = ended
	time.AfterFunc(timingsDelay, func() {
		defer t.post(func() { delete(t.unstored, record.GetAcceptedIndex()) })
		ctx, cancel := context.WithTimeout(t.ctx, timingsPatience)
		defer cancel()
		if err := t.storeTimings(ctx, record, ended, took); err != nil && t.ctx.Err() == nil {
			slog.Warn("could not store a build's timings", "build", id, "error", err)
		}
	})
}

func (t *term) storeTimings(ctx context.Context, record *wire.Build, ended *leader.Build, took time.Duration) error {
	id := record.GetId()
	var kept *wire.KeptTimings
	var whole bool // or else the runs from before a move would count as added wait
	err := t.atOwner(ctx, ended, func(ctx context.Context, at owners, name *wire.OwnedBuild) (err error) {
		name.Record = &wire.Build{
			Accepted: record.GetAccepted(), Finished: record.GetFinished(),
			Result: &wire.BuildResult{Progress: record.GetResult().GetProgress()},
		}
		if failure := record.GetResult().GetFailure(); failure != nil {
			name.Record.Result.Failure = &wire.Failure{Name: failure.GetName()}
		}
		whole = name.GetSole() || ended.Inherited
		kept, err = at.keepTimings(ctx, name)
		return err
	})
	go t.countBuild(record, kept.GetRuns())
	if err == nil && whole {
		t.counters.waited(record.GetResult(), took-wire.Micros(kept.GetChain()))
	}
	switch {
	case status.Code(err) == codes.Unavailable, status.Code(err) == codes.Canceled: // they are lost with their owner
		return nil
	case err != nil:
		return err
	case kept.GetTrouble() != "":
		return errors.New(kept.GetTrouble())
	case kept.GetTimeline() == nil:
		return nil
	}
	fact := &wire.Fact{Kind: &wire.Fact_BuildTimed{BuildTimed: &wire.BuildTimed{Id: id, Timeline: kept.GetTimeline()}}}
	return t.apply(ctx, fact)
}

// Timeline implements wire.InsightServer.
func (s *scheduler) Timeline(call context.Context, request *wire.TimelineRequest) (*wire.BuildTimeline, error) {
	var answer *wire.BuildTimeline
	err := s.answer(call, func(ctx context.Context, t *term) error {
		sum, parts, err := t.findWhole(ctx, request.GetBuild())
		if err != nil {
			return err
		}
		if _, err := t.answers.reserve(ctx, call, sum.GetProgress()); err != nil {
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
	clock, timings := timeline.NewRecording(time.UnixMicro(record.GetAccepted())), t.spansOf(ctx, active)
	answer.Build.Progress, answer.Spans = proto.CloneOf(active.Progress()), timings.GetSpans()
	if answer.Now = clock.Offset(time.Now()); timings.GetWhole() {
		return nil
	}
	return t.query(ctx, record, func(view *query.View) error { // for the steps that ended under an earlier owner
		lines, err := view.Steps(ctx)
		answer.Spans = complete(timings, lines, clock, record)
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
		if timings := t.spansOf(ctx, ended); timings != nil {
			return timings, nil
		}
	} else if err != nil {
		return nil, err
	}
	record, err = t.ledger.State().Build(record.GetId()) // afresh, since they may have been stored a moment ago
	if err != nil {
		return nil, err
	}
	return t.Timings(ctx, record)
}

// Timings implements shard.Archive.
func (t *term) Timings(ctx context.Context, record *wire.Build) (*wire.StoredSpans, error) {
	if record.GetTimeline() == nil {
		return nil, nil
	}
	data, err := t.fetch(ctx, wire.ToRef(record.GetTimeline()))
	if isMissing(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return timeline.Decode(data)
}

// complete names the spans that were stored, and adds the steps that ran unrecorded, as under another owner.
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
				State: wire.SpanFailed, Wanted: end, Ended: end, Coarse: true, Failures: uint32(line.Failure.FailedRunsInAll()),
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
