package scheduler

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An eventStream tells one client of its build's steps. A nil one tells nothing.
type eventStream struct {
	term     *term
	request  *wire.WatchRequest
	stream   wire.Scheduler_WatchServer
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
		events = &eventStream{t, request, stream, active.Recording.Follow()}
	}
	return events, err
}

// send sends what has happened since it last did.
func (e *eventStream) send(ctx context.Context) (err error) {
	if e == nil {
		return nil
	}
	var running []dispatcher.Running
	if t := e.term; e.request.GetEvents() {
		running, err = ask(ctx, t, func() []dispatcher.Running { return t.leader.Dispatcher.OnBuilders(e.request.GetId()) })
	}
	events := e.follower.Next(func(yield func(step.ID, string) bool) {
		for i := 0; i < len(running) && yield(running[i].ID, running[i].Run.Builder); {
			i++
		}
	})
	if !e.request.GetEvents() {
		events = slices.DeleteFunc(events, func(event *wire.StepEvent) bool { return event.GetFailure() == nil })
	}
	for batch := range inBatches(slices.Values(events)) {
		if err == nil && len(batch) > 0 {
			err = e.stream.Send(&wire.BuildUpdate{Events: batch})
		}
	}
	return err
}
