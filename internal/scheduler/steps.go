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
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A build's steps are always listed alike. Mostly that follows from evaluating it again. A list that depends on
// what the cache lacked at the time is stored before anyone sees it, and given from then on. So is a pinned one.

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
		compose := func(add func(*wire.StepsBatch) error) error { return t.list(ctx, record, name.GetWithNames(), add) }
		return t.answers.sendSpooled(ctx, stream, t.config.Dir, record.GetResult().GetProgress(), compose)
	})
}

func (t *term) list(ctx context.Context, record *wire.Build, withNames bool, add func(*wire.StepsBatch) error) error {
	lines, err := t.stepsOf(ctx, record)
	if err != nil {
		return err
	}
	for batch := range inBatches(lines) {
		if err := add(&wire.StepsBatch{Steps: batch}); err != nil {
			return err
		}
	}
	if !withNames {
		return nil
	}
	named, err := t.namesOf(ctx, record)
	for batch := range inBatches(slices.Values(named)) {
		if err := add(&wire.StepsBatch{Named: batch}); err != nil {
			return err
		}
	}
	return err
}

// namesOf returns the name, route and id of each resolved step. A list has only one name for each identity.
func (t *term) namesOf(ctx context.Context, record *wire.Build) (named []*wire.NamedStep, err error) {
	if stored, err := t.storedListing(ctx, record); stored != nil || err != nil {
		return stored.GetNamed(), err
	}
	err = t.query(ctx, record, func(view *query.View) error {
		lines, err := view.Steps(ctx)
		named = make([]*wire.NamedStep, len(lines))
		for i, line := range lines {
			named[i] = &wire.NamedStep{Name: []byte(line.Name), Route: []byte(line.Route()), Id: line.ID[:]}
		}
		return err
	})
	return named, err
}

func (t *term) stepsOf(ctx context.Context, record *wire.Build) (iter.Seq[*wire.StepLine], error) {
	if stored, err := t.storedListing(ctx, record); stored != nil || err != nil {
		return slices.Values(stored.GetSteps()), err
	}
	var lines []query.Line
	var toStore *wire.StepsBatch
	err := t.query(ctx, record, func(view *query.View) (err error) {
		if lines, err = view.List(ctx); err == nil && !view.Repeatable(lines) && record.GetListing() == nil {
			toStore, err = beginListing(ctx, view)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := t.correct(ctx, record, lines); err != nil || toStore == nil {
		return toStepLines(lines), err
	}
	listed, err := t.storeListing(ctx, record, lines, toStore)
	if errors.Is(err, errNoStamps) && record.State() == wire.StateSucceeded {
		return toStepLines(lines), nil // it has kept all of that, and nothing comes back into a cache that takes no writes
	} else if err != nil {
		return nil, err
	}
	return t.stepsOf(ctx, listed) // another's list may have come first
}

// correct makes the lines of a finished build say what its own runs came to.
func (t *term) correct(ctx context.Context, record *wire.Build, lines []query.Line) error {
	if record.State() != wire.StateFailed {
		return nil
	}
	outcomes, err := t.outcomesOf(ctx, record, nil)
	for i := 0; err == nil && i < len(lines); i++ {
		outcomes.correct(&lines[i])
	}
	return err
}

// Fix implements shard.Archive.
func (t *term) Fix(ctx context.Context, record *wire.Build, view *query.View) ([]content.Node, error) {
	if record.GetListing() == nil {
		lines, err := view.List(ctx)
		if err != nil {
			return nil, err
		}
		listing, err := beginListing(ctx, view)
		if err != nil {
			return nil, err
		}
		if err := t.correct(ctx, record, lines); err != nil {
			return nil, err
		}
		if record, err = t.storeListing(ctx, record, lines, listing); err != nil {
			return nil, err
		}
	}
	stored, err := t.storedListing(ctx, record) // another's may have come first
	roots := []content.Node{content.File(wire.ToRef(record.GetListing()), false)}
	for _, line := range stored.GetSteps() {
		log, reports := wire.ToRef(line.GetLaterLog()), wire.ToRef(line.GetReports())
		if roots = append(roots, content.File(log, false), content.Tree(reports)); line.GetEntry() != nil {
			roots = retain.AppendAll(roots, wire.ToEntry(line.GetEntry()))
		}
	}
	return roots, err
}

func isMissing(err error) bool {
	_, missing := errors.AsType[*content.MissingError](err)
	return missing
}

func toStepLines(lines []query.Line) iter.Seq[*wire.StepLine] {
	return func(yield func(*wire.StepLine) bool) {
		for _, line := range lines {
			entry := wire.FromEntry(line.Entry)
			if entry != nil {
				entry.Log = wire.FromRef(line.Log)
			}
			if !yield(&wire.StepLine{
				Name: []byte(line.Name), Route: []byte(line.Route()), Id: line.ID[:], How: line.How, Entry: entry,
				Also: wire.FromNames(line.Also), Lost: wire.FromNames(line.Lost), Reports: wire.FromRef(line.Reports),
				MaybeUnreached: line.MaybeUnreached && line.How == query.Cached, FailedRuns: uint32(line.FailedRuns()),
				Unproved: line.Unproved,
			}) {
				return
			}
		}
	}
}

// beginListing returns what a stored list has beside its lines, so that attest needs no evaluation.
func beginListing(ctx context.Context, view *query.View) (*wire.StepsBatch, error) {
	named, err := view.Named(ctx)
	if err != nil {
		return nil, err
	}
	all, err := view.Steps(ctx)
	sealers := new(wire.Sealers)
	for _, line := range all {
		if step.IsSealerName(line.Name) {
			sealers.Steps = append(sealers.Steps, toFound(line))
		}
	}
	return &wire.StepsBatch{Named: named, Sealers: sealers}, err
}

// storeListing returns the build's record, once that has a listing. The blob's stamp keeps it for as long as the build.
func (t *term) storeListing(
	ctx context.Context, record *wire.Build, lines []query.Line, listing *wire.StepsBatch,
) (*wire.Build, error) {
	listing.Steps = slices.Collect(toStepLines(lines))
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte(listingHeader), listing)
	if err != nil {
		return nil, err
	}
	ref, err := t.put(ctx, data)
	if err != nil {
		return nil, err
	}
	id := record.GetId()
	fact := &wire.Fact{Kind: &wire.Fact_BuildListed{BuildListed: &wire.BuildListed{Id: id, Listing: wire.FromRef(ref)}}}
	if err := t.record(ctx, fact); err != nil {
		return nil, err
	}
	now, err := t.ledger.State().Build(id)
	if err == nil && now.GetAcceptedIndex() != record.GetAcceptedIndex() {
		err = status.Errorf(codes.NotFound, "build %s has just been forgotten", id)
	}
	return now, err
}

// storedListing returns nil if the build has none, or the cache has lost it.
func (t *term) storedListing(ctx context.Context, record *wire.Build) (*wire.StepsBatch, error) {
	if record.GetListing() == nil {
		return nil, nil
	}
	data, err := t.fetch(ctx, wire.ToRef(record.GetListing()))
	if err != nil {
		return nil, load.IgnoreMissing(err)
	}
	data, known := bytes.CutPrefix(data, []byte(listingHeader))
	if !known {
		return nil, errors.New("the build's steps are stored in a format that this quarry does not read")
	}
	listing := new(wire.StepsBatch)
	return listing, proto.Unmarshal(data, listing)
}
