package gateway

import (
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// runTimes are the borders between the phases of a run, in order. Clients subtract them from each other, and take
// one that is absent for 1970. So a phase of which nothing is known has both of its borders, and no length.
type runTimes struct {
	queued, leased, started, exited, stored time.Time
}

// timesOfEntry has no queue and no staging, which the trace does not keep, and counts storing as part of the run.
func timesOfEntry(entry *step.Entry) runTimes {
	ended := entry.Recorded
	if ended.Before(entry.Started) { // the two are from different machines' clocks
		ended = entry.Started
	}
	return runTimes{entry.Started, entry.Started, entry.Started, ended, ended}
}

// timesOfRun counts back from the answer by the builder's durations, so that only one clock takes part.
// The run may have begun before this caller asked, for another.
func timesOfRun(asked, answered time.Time, took *wire.Timing) runTimes {
	t := runTimes{queued: asked, stored: answered}
	t.exited = t.stored.Add(-time.Duration(took.GetSeal()+took.GetStore()) * time.Microsecond)
	t.started = t.exited.Add(-time.Duration(took.GetRun()) * time.Microsecond)
	t.leased = t.started.Add(-time.Duration(took.GetStage()) * time.Microsecond)
	if took.GetRun() == 0 || t.leased.Before(asked) {
		t.queued = t.leased
	}
	return t
}

func (t runTimes) on(builder string) *repb.ExecutedActionMetadata {
	at := timestamppb.New
	return &repb.ExecutedActionMetadata{
		Worker: builder, QueuedTimestamp: at(t.queued),
		WorkerStartTimestamp: at(t.leased), WorkerCompletedTimestamp: at(t.stored),
		InputFetchStartTimestamp: at(t.leased), InputFetchCompletedTimestamp: at(t.started),
		ExecutionStartTimestamp: at(t.started), ExecutionCompletedTimestamp: at(t.exited),
		OutputUploadStartTimestamp: at(t.exited), OutputUploadCompletedTimestamp: at(t.stored),
	}
}
