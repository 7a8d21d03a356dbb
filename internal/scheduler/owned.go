package scheduler

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/insight/usage"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file serves what only a build's owner has: its events and its timings.

// owners answers for the owners on one scheduler, which may be this one. See wire.OwnersServer for each method.
type owners interface {
	follow(ctx context.Context, request *wire.FollowRequest, send func(*wire.FollowedEvents) error) error
	spans(ctx context.Context, build *wire.OwnedBuild) (*wire.StoredSpans, error)
	keepTimings(ctx context.Context, build *wire.OwnedBuild) (*wire.KeptTimings, error)
}

var errNotOwned = status.Error(codes.Unavailable, "this scheduler does not have that build")

// with runs a call about a build. Its context ends with the build's owner.
func (o *hostedOwners) with(
	ctx context.Context, name *wire.OwnedBuild, call func(context.Context, *ownerHost, *owner.Build) error,
) error {
	h := o.find(name.GetOwner())
	if h == nil {
		return errNotOwned
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	b, _ := ask(ctx, h, func() *owner.Build { return h.owner.Build(name.GetHandle()) })
	if b == nil {
		return errNotOwned
	}
	return call(ctx, h, b)
}

func (o *hostedOwners) follow(
	ctx context.Context, request *wire.FollowRequest, send func(*wire.FollowedEvents) error,
) error {
	return o.with(ctx, request.GetBuild(), func(ctx context.Context, h *ownerHost, b *owner.Build) error {
		left := make(chan bool, 1)
		h.post(func() {
			if h.owner.WhenLeft(request.GetBuild().GetHandle(), func(ended bool) { left <- ended }); !request.GetOnlyFailures() {
				b.Follow()
			}
		})
		for follower, ended := b.Recording.Follow(), false; !ended; {
			select {
			case ended = <-left:
				if !ended {
					return errNotOwned
				}
			case <-nextWatch():
			case <-ctx.Done():
				return errNotOwned
			}
			events, complete := follower.Next()
			if err := sendEvents(events, request.GetOnlyFailures(), ended && complete, send); err != nil {
				return err
			}
		}
		return nil
	})
}

// sendEvents encodes a batch at a time, since a client that comes late gets all the past.
func sendEvents(events []timeline.Event, onlyFailures, complete bool, send func(*wire.FollowedEvents) error) error {
	failures := map[*wire.StepEvent]*wire.Failure{}
	lines := func(yield func(*wire.StepEvent) bool) {
		for _, event := range events {
			failure := event.Failure()
			if failure == nil && onlyFailures {
				continue
			}
			line := event.Wire()
			if failure != nil {
				failures[line] = wire.ToldFailure(event.Label.ID, string(line.GetName()), failure)
			}
			if !yield(line) {
				return
			}
		}
	}
	for batch := range inBatches(lines) {
		update, err := proto.Marshal(&wire.BuildUpdate{Events: batch})
		if err != nil {
			return err
		}
		followed := &wire.FollowedEvents{Update: update}
		for i := 0; i < len(batch) && len(failures) > 0; i++ {
			if failure := failures[batch[i]]; failure != nil {
				followed.Failures = append(followed.Failures, failure)
				delete(failures, batch[i])
			}
		}
		if err := send(followed); err != nil {
			return err
		}
	}
	if complete && !onlyFailures {
		return send(&wire.FollowedEvents{Complete: true})
	}
	return nil
}

func (o *hostedOwners) spans(ctx context.Context, name *wire.OwnedBuild) (timings *wire.StoredSpans, err error) {
	err = o.with(ctx, name, func(ctx context.Context, h *ownerHost, b *owner.Build) (err error) {
		timings, err = h.timings(ctx, name, b)
		return err
	})
	return timings, err
}

// timings returns those that are to be stored, if the build has ended.
func (h *ownerHost) timings(ctx context.Context, name *wire.OwnedBuild, b *owner.Build) (*wire.StoredSpans, error) {
	ended := false
	inCells, err := await(ctx, h, func(reply func(message.BuildReply)) {
		if ended = b.HasEnded(); ended {
			b.Account(reply)
		} else {
			b.Ask(message.Steps, reply)
		}
	})
	if err != nil {
		return nil, err
	}
	runs := make(map[step.ID]*step.Run, len(inCells.Steps))
	for i := range inCells.Steps {
		runs[inCells.Steps[i].ID] = &inCells.Steps[i].Run
	}
	sole := name.GetSole()
	if ended {
		return &wire.StoredSpans{Spans: b.Recording.ToStore(runs, !sole), Whole: sole && !b.Recording.Thin()}, nil
	}
	return &wire.StoredSpans{Spans: b.Recording.Spans(runs, !sole), Whole: sole}, nil
}

func (o *hostedOwners) keepTimings(ctx context.Context, name *wire.OwnedBuild) (*wire.KeptTimings, error) {
	kept, record := new(wire.KeptTimings), name.GetRecord()
	return kept, o.with(ctx, name, func(ctx context.Context, h *ownerHost, b *owner.Build) error {
		if _, err := await(ctx, h, b.Account); err != nil { // so that no processor waits for a cell
			return err
		}
		if err := h.processors.acquire(ctx, bulkWork); err != nil {
			return err
		}
		timings, err := h.timings(ctx, name, b)
		if record.GetResult().GetFailure() != nil && !h.ledger.State().WindsUp() {
			h.processors.release(bulkWork)
			patience, cancel := context.WithTimeout(ctx, timingsPatience/2)
			h.keepStoppedLogs(patience, b, timings.GetSpans())
			if cancel(); h.processors.acquire(ctx, bulkWork) != nil {
				return ctx.Err()
			}
		}
		if name.GetSole() || !b.Recording.LacksARetry(timings.GetSpans()) { // or else the leader takes them from the trace
			kept.Runs = usage.Condense(record, timings.GetSpans(), h.isRecorded)
		}
		kept.Chain = timeline.Chain(timings.GetSpans())
		data, unencoded := timeline.Encode(timings)
		// An empty list is worth storing only if steps ran meanwhile: it shows that the build did not wait for them.
		useful := len(timings.GetSpans()) > 0 || timings.GetWhole() && record.GetResult().GetProgress().GetRan() > 0
		if h.processors.release(bulkWork); err != nil || unencoded != nil || !useful {
			return cmp.Or(err, unencoded)
		}
		ctx, cancel := context.WithTimeout(ctx, timingsPatience-time.Second) // the leader still gets the usage
		defer cancel()
		if ref, err := h.put(ctx, data); err != nil {
			kept.Trouble = err.Error()
		} else {
			kept.Timeline = wire.FromRef(ref)
		}
		return nil
	})
}

// ownersServer serves a leader on another scheduler.
type ownersServer struct {
	wire.UnimplementedOwnersServer
	hosted *hostedOwners
}

// Follow implements wire.OwnersServer.
func (s ownersServer) Follow(request *wire.FollowRequest, stream wire.Owners_FollowServer) error {
	return s.hosted.follow(stream.Context(), request, stream.Send)
}

// Spans implements wire.OwnersServer.
func (s ownersServer) Spans(name *wire.OwnedBuild, stream wire.Owners_SpansServer) error {
	timings, err := s.hosted.spans(stream.Context(), name)
	if err != nil {
		return err
	}
	return wire.SendInPieces(stream, timings)
}

// KeepTimings implements wire.OwnersServer.
func (s ownersServer) KeepTimings(ctx context.Context, name *wire.OwnedBuild) (*wire.KeptTimings, error) {
	return s.hosted.keepTimings(ctx, name)
}

// peerOwners calls another scheduler's ownersServer.
type peerOwners struct{ client wire.OwnersClient }

func (p peerOwners) follow(
	ctx context.Context, request *wire.FollowRequest, send func(*wire.FollowedEvents) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := p.client.Follow(ctx, request)
	for err == nil {
		var events *wire.FollowedEvents
		if events, err = stream.Recv(); err == nil {
			err = send(events)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
}

func (p peerOwners) spans(ctx context.Context, name *wire.OwnedBuild) (*wire.StoredSpans, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := p.client.Spans(ctx, name)
	if err != nil {
		return nil, err
	}
	timings := new(wire.StoredSpans)
	return timings, wire.ReceivePieces(stream, timings, func() {})
}

func (p peerOwners) keepTimings(ctx context.Context, name *wire.OwnedBuild) (*wire.KeptTimings, error) {
	return p.client.KeepTimings(ctx, name)
}
