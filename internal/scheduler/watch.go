package scheduler

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Each update is acknowledged, so a scheduler whose link is narrow sends fewer.
const progressInterval, narrowProgressInterval = 100 * time.Millisecond, 2 * time.Second

// Watchers take their turns on beats, so that the process wakes once for many.
const watchBeat = progressInterval / 4

func nextWatch() <-chan time.Time {
	return time.After(progressInterval - watchBeat + beat.Until(watchBeat))
}

func errNoBuild(id string) error {
	return status.Errorf(codes.NotFound, "there is no build %q, or it is past the retention time: 'quarry builds' lists them", id)
}

// find returns a build's record, and the build itself unless it has ended.
func (t *term) find(ctx context.Context, id string) (*wire.Build, *leader.Build, error) {
	found, err := await(ctx, t, func(reply func(leader.Found)) { t.leader.Find(id, reply) })
	if found.Record == nil {
		return nil, nil, cmp.Or(err, found.Err, errNoBuild(id))
	}
	return found.Record, found.Active, nil
}

// watch returns a build's result once a client may be told. Until then it calls tick, unless that is nil, once in
// each progressInterval, and sends the events, unless those are nil.
func (t *term) watch(
	ctx context.Context, id string, tick func() error, events *eventStream,
) (*wire.BuildResult, error) {
	ended := make(chan leader.Ending, 1)
	var stop func() // the loop's own
	t.post(func() { stop = t.leader.Watch(id, func(ending leader.Ending) { ended <- ending }) })
	defer t.post(func() { stop() })
	var due <-chan time.Time
	if tick != nil {
		due = nextWatch()
	}
	for batches := events.next(); ; {
		select {
		case ending := <-ended:
			if ending.Result == nil {
				return nil, cmp.Or(ending.Err, errNoBuild(id))
			}
			return ending.Result, nil
		case <-due:
			due = nextWatch()
			if err := tick(); err != nil {
				return nil, err
			}
		case batch, more := <-batches:
			if !more {
				batches = nil
			} else if err := events.send(ctx, batch); err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Watch implements wire.SchedulerServer.
func (s *scheduler) Watch(request *wire.WatchRequest, stream wire.Scheduler_WatchServer) error {
	return s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		if !request.GetPart() {
			if result, err := t.resultOfWhole(ctx, request.GetId()); err != nil || result != nil {
				if err := cmp.Or(t.ledger.Confirm(ctx), err); err != nil {
					return err
				}
				return stream.Send(&wire.BuildUpdate{Progress: result.GetProgress(), Result: result})
			}
		}
		record, active, err := t.find(ctx, request.GetId())
		if err != nil {
			return err
		}
		var told time.Time
		tick := func() error {
			if rpc.IsNarrow() && time.Since(told) < narrowProgressInterval {
				return nil
			}
			told = time.Now()
			return stream.Send(&wire.BuildUpdate{Progress: active.Progress()})
		}
		if !request.GetProgress() || active == nil {
			tick = nil
		}
		events := t.eventsFor(ctx, request, stream, record, active)
		result, err := t.watch(ctx, request.GetId(), tick, events)
		if err != nil {
			return err
		}
		complete, err := events.finish(ctx)
		if err != nil {
			return err
		}
		return stream.Send(&wire.BuildUpdate{Progress: result.GetProgress(), Result: result, EventsComplete: complete})
	})
}

// Cancel implements wire.SchedulerServer.
func (s *scheduler) Cancel(ctx context.Context, name *wire.BuildName) (*wire.CancelResponse, error) {
	response := &wire.CancelResponse{}
	return response, s.lead(ctx, func(ctx context.Context, t *term) error {
		record, _, err := t.find(ctx, name.GetId())
		if err != nil {
			return err
		}
		caller := rpc.Caller(ctx)
		if !mayActFor(caller, record.GetRequest().GetUser()) {
			return status.Errorf(codes.PermissionDenied, "build %s belongs to %q", record.GetId(), record.GetRequest().GetUser())
		}
		t.post(func() { t.leader.Cancel(record.GetId(), caller.Name) })
		response.Result, err = t.watch(ctx, record.GetId(), nil, nil)
		return err
	})
}
