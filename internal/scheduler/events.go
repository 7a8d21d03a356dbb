package scheduler

import (
	"context"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// lastEventsPatience is how long a client's result waits for a silent owner. The client then lists the steps.
	lastEventsPatience = time.Second
	// followPause is the time between two tries at following a build that is on its way to an owner.
	followPause = 20 * time.Millisecond
)

// An eventStream passes the events of one build on to one client, from whichever owner has the build. After a move
// the client gets some again, and misses others until the end. A nil one tells nothing.
type eventStream struct {
	term     *term
	build    string
	stream   wire.Scheduler_WatchServer
	batches  chan *wire.FollowedEvents // closed after the last
	ended    signal
	complete bool // the client has had the end of every step that ran
}

// eventsFor returns a stream that follows the build until ctx ends.
func (t *term) eventsFor(
	ctx context.Context, request *wire.WatchRequest, stream wire.Scheduler_WatchServer,
	record *wire.Build, active *leader.Build,
) *eventStream {
	if active == nil || !request.GetEvents() && (!request.GetFailures() || !record.GetRequest().GetKeepGoing()) {
		return nil
	}
	e := &eventStream{term: t, build: record.GetId(), stream: stream, ended: newSignal()}
	e.batches = make(chan *wire.FollowedEvents)
	go e.follow(ctx, active, !request.GetEvents())
	return e
}

func (e *eventStream) follow(ctx context.Context, b *leader.Build, onlyFailures bool) {
	defer close(e.batches)
	pass := func(events *wire.FollowedEvents) error {
		select {
		case e.batches <- events:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for pause, ended := followPause, false; ; pause = min(2*pause, progressInterval) {
		err := e.term.atOwner(ctx, b, func(ctx context.Context, at owners, name *wire.OwnedBuild) error {
			return at.follow(ctx, &wire.FollowRequest{Build: name, OnlyFailures: onlyFailures}, pass)
		})
		if err == nil || ended {
			return
		}
		select {
		case <-time.After(pause):
		case <-e.ended:
			ended = true
		case <-ctx.Done():
			return
		}
	}
}

// next returns nil if there will be no batch.
func (e *eventStream) next() <-chan *wire.FollowedEvents {
	if e == nil {
		return nil
	}
	return e.batches
}

// send takes what next gave, and sends it as the owner has encoded it.
func (e *eventStream) send(ctx context.Context, batch *wire.FollowedEvents) error {
	if e.complete = e.complete || batch.GetComplete(); len(batch.GetUpdate()) == 0 {
		return nil
	}
	if err := e.recordFailures(ctx, batch.GetFailures()); err != nil {
		return err
	}
	update := new(wire.BuildUpdate)
	update.ProtoReflect().SetUnknown(batch.GetUpdate())
	return e.stream.Send(update)
}

// finish sends the rest, once the build has ended.
// It reports whether the client now has the end of every step that ran.
func (e *eventStream) finish(ctx context.Context) (complete bool, err error) {
	if e == nil {
		return false, nil
	}
	for e.ended.raise(); err == nil; {
		select {
		case batch, more := <-e.batches:
			if !more {
				return e.complete, nil
			}
			err = e.send(ctx, batch)
		case <-time.After(lastEventsPatience):
			return false, nil
		}
	}
	return false, err
}

// recordFailures makes some failures outlast this leader, unless the build has ended.
func (e *eventStream) recordFailures(ctx context.Context, failures []*wire.Failure) error {
	t, told := e.term, &wire.FailuresTold{Build: e.build, Failures: failures[:min(len(failures), graph.MaxFailures)]}
	fact := &wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: told}}
	if len(failures) == 0 {
		return nil
	}
	record, err := t.ledger.State().Build(told.GetBuild())
	if err != nil {
		return err
	}
	if slices.ContainsFunc(told.GetFailures(), func(f *wire.Failure) bool { return !state.HasTold(record, f) }) {
		return t.record(ctx, fact)
	}
	return t.ledger.Confirm(ctx)
}
