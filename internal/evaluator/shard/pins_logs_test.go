package shard

import (
	"context"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A timedArchive has the same timings for every build.
type timedArchive struct {
	bareArchive
	span *wire.Span
}

func (a timedArchive) Timings(context.Context, *wire.Build) (*wire.StoredSpans, error) {
	return &wire.StoredSpans{Spans: []*wire.Span{a.span}}, nil
}

func TestAPinKeepsTheLogsThatOnlyTheTimingsOfTheLastReleaseName(t *testing.T) {
	h, runtime := newHost(t), new(watchedRuntime)
	h.submit(runtime)
	result := &wire.BuildResult{Failure: wire.FromFailure(step.Fail(step.Cancelled, "by its user"))}
	h.apply(&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: "a", Result: result}}})
	stopped, failed := runtime.Put([]byte("stopped")), runtime.Put([]byte("failed"))
	archive := timedArchive{span: &wire.Span{
		StoppedLog: wire.FromRef(stopped), FailedAttempts: []*wire.FailedAttempt{{Number: 1, Log: wire.FromRef(failed)}},
	}}
	var kept []content.Ref
	err := h.Pinned(t.Context(), runtime, archive, &wire.Pin{Build: "a"}, func(refs []content.Ref) error {
		kept = append(kept, refs...)
		return nil
	})
	if err != nil || !slices.Contains(kept, stopped) || !slices.Contains(kept, failed) {
		t.Errorf("it keeps %v (%v)", kept, err)
	}
}
