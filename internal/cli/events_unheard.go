package cli

// This file adds to --events what no leader has told of, as far as the ledger knows it.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// restatingTime is ample for a build to state its wants to a new leader, which tells of no step that ends before that.
const restatingTime = 15 * time.Second

// A history answers for the ledger, as a *client.Client does.
type history interface {
	Builds(context.Context, *wire.BuildsRequest) (*wire.BuildsPage, error)
	Entry(context.Context, step.ID) (*step.Entry, error)
	Steps(ctx context.Context, build string) ([]client.Step, error)
}

// unheardSteps were running when the watch broke, and have had no event since.
type unheardSteps struct {
	broken   bool
	steps    []*wire.StepEvent
	until    time.Time
	accepted time.Time // the build
}

func (l *eventLog) running() []*wire.StepEvent {
	if l.ended == len(l.started) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.started), func(event *wire.StepEvent) bool {
		return l.state[wire.ToDigest(event.GetId())] != wire.SpanRunning
	})
}

func (l *eventLog) resume() { l.unheard = unheardSteps{broken: true, steps: l.running()} }

// hear takes a leader's event. A step that is new may have waited for one that ended unheard, so those come first.
func (l *eventLog) hear(ctx context.Context, farm history, event *wire.StepEvent) {
	u, id := &l.unheard, wire.ToDigest(event.GetId())
	if len(u.steps) > 0 && u.until.IsZero() {
		if page, err := farm.Builds(ctx, &wire.BuildsRequest{Id: l.build}); err == nil {
			u.until, u.accepted = time.Now().Add(restatingTime), time.UnixMicro(page.GetBuilds()[0].GetAccepted())
		}
	}
	u.steps = slices.DeleteFunc(u.steps, func(started *wire.StepEvent) bool {
		other := wire.ToDigest(started.GetId())
		if other == id || time.Now().After(u.until) {
			return true
		} else if l.state[id] != "" {
			return false
		}
		entry, _ := farm.Entry(ctx, other)                      // the build's end makes up for an error
		if entry != nil && !entry.Recorded.Before(u.accepted) { // an older one says nothing of a rerun
			l.note(ranEvent(started.GetName(), other, entry))
		}
		return entry != nil
	})
	l.note(event)
}

func ranEvent(name []byte, id step.ID, entry *step.Entry) *wire.StepEvent {
	return &wire.StepEvent{
		Name: name, Id: id[:], State: wire.SpanRan,
		Builder: entry.Builder, FailedRuns: uint32(entry.FailedRuns), Entry: entry.ID[:],
	}
}

// end makes the events agree with the build's steps and its result, and writes the last.
func (l *eventLog) end(ctx context.Context, farm history, result *client.Result) {
	var steps []client.Step
	complete := result.EventsComplete && len(l.running()) == 0
	if !complete && (len(l.started) > 0 || result.Progress.Ran > 0 || result.Failure != nil) {
		l.flush() // the listing may take long
		var err error
		missed := l.unheard.broken || int64(len(l.started)) < result.Progress.Ran
		if steps, err = farm.Steps(ctx, l.build); err != nil && (missed || len(l.running()) > 0) {
			defer func() { l.err = cmp.Or(l.err, fmt.Errorf("the ends of some steps are not known: %w", err)) }()
		}
	}
	failed := l.addRuns(steps, result.Failure == nil)
	for _, f := range append([]*step.Failure{result.Failure}, result.LaterFailures...) {
		if f != nil && (f.Builder != "" || failed[f.ID]) {
			l.note(&wire.StepEvent{
				Name: timeline.NameOf(f.Step), Id: f.ID[:], State: wire.SpanFailed, Builder: f.Builder,
				FailedRuns: uint32(f.FailedRuns), Failure: wire.FromFailure(f),
			})
		}
	}
	for _, event := range l.running() {
		event.State = wire.SpanStopped
		l.note(event)
	}
	build := toBuildJSON(l.build, result)
	l.write(eventJSON{Event: "build_ended", State: build.State, Failure: build.Failure})
	l.flush()
}

// addRuns ends the steps that ran, in the order in which they did. It returns those that failed.
func (l *eventLog) addRuns(steps []client.Step, succeeded bool) (failed map[step.ID]bool) {
	failed, running := map[step.ID]bool{}, map[string]step.ID{}
	for _, s := range steps {
		failed[s.ID] = s.How == wire.SpanFailed
	}
	for _, event := range l.running() {
		id := wire.ToDigest(event.GetId())
		if _, listed := failed[id]; !listed {
			running[string(event.GetName())] = id
		}
	}
	steps = slices.DeleteFunc(steps, func(s client.Step) bool { return failed[s.ID] || s.Entry == nil })
	slices.SortStableFunc(steps, func(a, b client.Step) int {
		return cmp.Or(cmp.Compare(a.Entry.Index, b.Entry.Index), a.Entry.Recorded.Compare(b.Entry.Recorded))
	})
	for _, s := range steps {
		for _, name := range append(s.Also, s.Name) { // a workspace step may have run under another id than its entry's
			if id, found := running[name]; found && s.Entry.Observed.Size > 0 && (succeeded || s.How == wire.SpanRan) {
				l.note(ranEvent([]byte(name), id, s.Entry))
			}
		}
		// A hit that has started was to make lost bytes again, without which the build could not succeed.
		if s.How == wire.SpanRan || succeeded && l.state[s.ID] != "" {
			l.note(ranEvent(timeline.NameOf(s.Name), s.ID, s.Entry))
		}
	}
	return failed
}
