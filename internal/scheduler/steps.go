package scheduler

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A build's steps are always listed alike. Mostly that follows from evaluating it again. A list that depends on
// what the cache lacked at the time is stored before anyone sees it, and given from then on.

// listingHeader begins a stored list. The number is that of its format.
const listingHeader = "quarry steps 1\n"

// Steps implements wire.SchedulerServer.
func (s *scheduler) Steps(name *wire.BuildName, stream wire.Scheduler_StepsServer) error {
	return s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		record, active, err := t.find(ctx, name.GetId())
		if err != nil {
			return err
		}
		if active != nil {
			// It may have ended under a successor.
			return cmp.Or(t.ledger.Confirm(ctx), status.Errorf(codes.FailedPrecondition, "build %s has not ended", record.GetId()))
		}
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		if err := t.answers.reserve(ctx, stream.Context(), record.GetResult().GetProgress()); err != nil {
			return err
		}
		lines, err := t.stepsOf(ctx, record)
		if err != nil {
			return err
		}
		for batch := range inBatches(lines) {
			if err := stream.Send(&wire.StepsBatch{Steps: batch}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *term) stepsOf(ctx context.Context, record *wire.Build) (iter.Seq[*wire.StepLine], error) {
	if record.GetListing() != nil {
		if stored, err := t.loadListing(ctx, record.GetListing()); !isMissing(err) {
			return slices.Values(stored), err
		}
	}
	lines, repeatable, err := t.list(ctx, record)
	if err != nil {
		return nil, err
	}
	if record.State() == wire.StateFailed {
		outcomes, err := t.outcomesOf(ctx, record, nil)
		if err != nil {
			return nil, err
		}
		for i := range lines {
			outcomes.correct(&lines[i])
		}
	}
	ids := make([]step.ID, len(lines))
	for i := range lines {
		ids[i] = lines[i].ID
	}
	laterLogs, err := t.ledger.State().LaterLogs(ids)
	if err != nil {
		return nil, err
	}
	if repeatable || record.GetListing() != nil {
		return toStepLines(lines, laterLogs), nil
	}
	if record, err = t.storeListing(ctx, record, slices.Collect(toStepLines(lines, laterLogs))); err != nil {
		return nil, err
	}
	return t.stepsOf(ctx, record) // another's list may have come first
}

func isMissing(err error) bool {
	_, missing := errors.AsType[*content.MissingError](err)
	return missing
}

// list evaluates a finished build again: see query.View.Repeatable.
func (s *scheduler) list(ctx context.Context, record *wire.Build) (lines []query.Line, repeatable bool, err error) {
	err = s.query(ctx, record, func(view *query.View) (err error) {
		lines, err = view.List(ctx)
		repeatable = view.Repeatable(lines)
		return err
	})
	return lines, repeatable, err
}

func toStepLines(lines []query.Line, laterLogs []content.Ref) iter.Seq[*wire.StepLine] {
	return func(yield func(*wire.StepLine) bool) {
		for i, line := range lines {
			if !yield(&wire.StepLine{
				Name: []byte(line.Name), Id: line.ID[:], How: line.How, Entry: wire.FromEntry(line.Entry),
				Also: wire.FromNames(line.Also), Lost: wire.FromNames(line.Lost), LaterLog: wire.FromRef(laterLogs[i]),
				MaybeUnreached: line.MaybeUnreached && line.How == query.Cached, FailedRuns: uint32(line.FailedRuns()),
				Reports: wire.FromRef(line.Reports),
			}) {
				return
			}
		}
	}
}

// storeListing returns the build's record, once that has a listing. The blob's stamp keeps it for as long as the build.
func (t *term) storeListing(ctx context.Context, record *wire.Build, lines []*wire.StepLine) (*wire.Build, error) {
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte(listingHeader), &wire.StepsBatch{Steps: lines})
	if err != nil {
		return nil, err
	}
	ref, err := t.put(ctx, data)
	if err != nil {
		return nil, err
	}
	id := record.GetId()
	fact := &wire.Fact{Kind: &wire.Fact_BuildListed{BuildListed: &wire.BuildListed{Id: id, Listing: wire.FromRef(ref)}}}
	var now *wire.Build
	forgotten := func() bool { return now.GetAcceptedIndex() != record.GetAcceptedIndex() }
	recording := t.record(ctx, fact, func() bool {
		now, err = t.ledger.State().Build(id)
		return forgotten() || now.GetListing() != nil
	})
	if err = cmp.Or(recording, err); err == nil && forgotten() {
		err = status.Errorf(codes.NotFound, "build %s has just been forgotten", id)
	}
	return now, err
}

func (t *term) loadListing(ctx context.Context, ref *wire.Ref) ([]*wire.StepLine, error) {
	data, err := t.fetch(ctx, wire.ToRef(ref))
	if err != nil {
		return nil, err
	}
	data, known := bytes.CutPrefix(data, []byte(listingHeader))
	if !known {
		return nil, errors.New("the build's steps are stored in a format that this quarry does not read")
	}
	var listing wire.StepsBatch
	err = proto.Unmarshal(data, &listing)
	return listing.GetSteps(), err
}
