package client

import (
	"context"
	"errors"
	"io"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Result is how a build ended.
type Result struct {
	Outputs       []content.Entry
	Failure       *step.Failure   // nil on success
	LaterFailures []*step.Failure // of a build that kept going
	Progress      Progress
	// EventsComplete says that the Listener has heard of the end of every step that ran.
	EventsComplete bool
}

// Progress counts the steps that have a command. Total grows as generators finish.
type Progress struct{ Total, Ran, Cached, Running, Storing int64 }

// Done counts the steps that have their outputs.
func (p Progress) Done() int64 { return p.Ran + p.Cached }

// Waiting counts the steps that lack an input or a slot.
func (p Progress) Waiting() int64 { return max(p.Total-p.Done()-p.Running-p.Storing, 0) }

func toProgress(p *wire.Progress) Progress {
	return Progress{p.GetTotal(), p.GetRan(), p.GetCached(), p.GetRunning(), p.GetStoring()}
}

func toResult(r *wire.BuildResult) *Result {
	result := &Result{Outputs: wire.ToOutputs(r.GetOutputs()), Progress: toProgress(r.GetProgress())}
	if failures := wire.ToFailures(r); len(failures) > 0 {
		result.Failure, result.LaterFailures = failures[0], failures[1:]
	}
	return result
}

// CheckID refuses text that cannot be a build's id.
func CheckID(id string) error {
	if id == "" || !utf8.ValidString(id) {
		return inputErrorf("%q is not the id of a build", id)
	}
	return nil
}

// Wait returns once the build has ended. It gives up only after Patience without
// a leader. If progress is nil, the scheduler is spared from sending any.
func (c *Client) Wait(ctx context.Context, id string, progress func(Progress)) (*Result, error) {
	return c.Follow(ctx, id, Listener{Progress: progress})
}

// A Listener hears of a build while it runs. Each function may be nil.
type Listener struct {
	Progress func(Progress)
	// Event hears of the failed steps of a build that keeps going, or with AllEvents of all steps that run.
	// After a failover, events may be repeated or missing.
	Event     func(*wire.StepEvent)
	AllEvents bool
	// CaughtUp is called after each run of events that have come together.
	CaughtUp func()
	// Resumed is called when the watch begins anew, as after a failover.
	Resumed func()
	// Part asks for the build's own result, and not that of the command which it is a part of.
	Part bool
}

// Follow is Wait with more to tell.
func (c *Client) Follow(ctx context.Context, id string, listener Listener) (result *Result, err error) {
	if last := c.accepted.Load(); last.GetId() == id && last.GetResult() != nil {
		return toResult(last.GetResult()), nil
	}
	progress := listener.Progress
	request := &wire.WatchRequest{Id: id, Progress: progress != nil, Part: listener.Part}
	request.Events, request.Failures = listener.AllEvents, listener.Event != nil
	begun := false
	err = c.atLeader(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) error {
		if begun && listener.Resumed != nil {
			listener.Resumed()
		}
		begun = true
		stream, err := scheduler.Watch(ctx, request)
		if err != nil {
			return err
		}
		for {
			switch update, err := stream.Recv(); {
			case errors.Is(err, io.EOF):
				return status.Error(codes.Unavailable, "the scheduler stopped watching the build")
			case err != nil:
				return err
			case update.GetResult() != nil:
				result = toResult(update.GetResult())
				result.EventsComplete = update.GetEventsComplete() && result.Failure == nil
				return nil
			case len(update.GetEvents()) > 0:
				for _, event := range update.GetEvents() {
					listener.Event(event)
				}
				if listener.CaughtUp != nil {
					listener.CaughtUp()
				}
			case progress != nil:
				progress(toProgress(update.GetProgress()))
			}
		}
	})
	return result, err
}

// Cancel ends a build, unless it has ended, and returns how it did.
func (c *Client) Cancel(ctx context.Context, id string) (*Result, error) {
	var response *wire.CancelResponse
	err := c.ask(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) (err error) {
		response, err = unary(ctx, scheduler.Cancel, &wire.BuildName{Id: id})
		return err
	})
	if err != nil {
		return nil, err
	}
	return toResult(response.GetResult()), nil
}
