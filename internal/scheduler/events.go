package scheduler

import (
	"cmp"
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An eventStream tells one client of its build's steps. A nil one tells nothing.
type eventStream struct {
	term     *term
	request  *wire.WatchRequest
	stream   wire.Scheduler_WatchServer
	build    *leader.Build
	follower *timeline.Follower
}

func (t *term) eventsFor(
	ctx context.Context, request *wire.WatchRequest, stream wire.Scheduler_WatchServer,
) (events *eventStream, err error) {
	if !request.GetEvents() && !request.GetFailures() {
		return nil, nil //nolint:nilnil // a nil one is of use
	}
	record, active, err := t.find(ctx, request.GetId())
	if active != nil && (request.GetEvents() || record.GetRequest().GetKeepGoing()) {
		events = &eventStream{t, request, stream, active, active.Recording.Follow()}
	}
	return events, err
}

// send sends what has happened since it last did.
func (e *eventStream) send(ctx context.Context) (err error) {
	if e == nil {
		return nil
	}
	var inCells message.BuildReply
	if e.request.GetEvents() {
		inCells, err = e.term.askAbout(ctx, message.BuildQuestion{Build: e.request.GetId(), Topic: message.Steps})
	}
	running := inCells.Steps
	builders := func(yield func(step.ID, string) bool) {
		for i := 0; i < len(running) && yield(running[i].ID, running[i].Run.Builder); {
			i++
		}
	}
	for more := true; more && err == nil; { // a client that comes late must not have all the past in memory at once
		var events []*wire.StepEvent
		events, more = e.follower.Next(builders, linesPerBatch)
		err = e.sendPart(ctx, events)
	}
	return err
}

func (e *eventStream) sendPart(ctx context.Context, events []*wire.StepEvent) error {
	if !e.request.GetEvents() {
		events = slices.DeleteFunc(events, func(event *wire.StepEvent) bool { return event.GetFailure() == nil })
	}
	err := e.recordFailures(ctx, events)
	for batch := range inBatches(slices.Values(events)) {
		if err == nil && len(batch) > 0 {
			err = e.stream.Send(&wire.BuildUpdate{Events: batch})
		}
	}
	return err
}

// recordFailures makes the failures among some events outlast this leader, unless the build has ended.
func (e *eventStream) recordFailures(ctx context.Context, events []*wire.StepEvent) error {
	t, told := e.term, &wire.FailuresTold{Build: e.request.GetId()}
	fact, names := &wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: told}}, map[step.ID][]byte{}
	for _, event := range events {
		if event.GetFailure() != nil && len(names) < graph.MaxFailures {
			names[wire.ToDigest(event.GetId())] = event.GetName()
		}
	}
	if len(names) == 0 || !wire.Fits(fact, t.ledger.State().Protocol()) {
		return nil
	}
	answers, err := ask(ctx, t, e.build.Failures)
	if err != nil {
		return err
	}
	for _, answer := range answers {
		if name, found := names[answer.ID]; found {
			told.Failures = append(told.Failures, wire.ToldFailure(answer.ID, string(name), answer.Failure))
		}
	}
	shown := func() bool {
		var record *wire.Build
		record, err = t.ledger.State().Build(told.GetBuild())
		return !slices.ContainsFunc(told.GetFailures(), func(f *wire.Failure) bool { return !state.HasTold(record, f) })
	}
	if !shown() {
		if err := t.apply(ctx, fact, shown); err != nil {
			return err
		}
	}
	return cmp.Or(err, t.ledger.Confirm(ctx))
}
