package scheduler

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Resolve implements wire.InsightServer.
func (s *scheduler) Resolve(ctx context.Context, request *wire.StepRequest) (answer *wire.ResolvedStep, err error) {
	err = s.answer(ctx, func(ctx context.Context, t *term) error {
		record, found, err := t.resolve(ctx, request, stepSearch{})
		if err != nil && request.GetForImage() { // as for a pinned build that no longer fits in memory
			if listed, stored, _ := t.resolve(ctx, request, stepSearch{forLog: true}); stored != nil && stored.Inputs != nil {
				record, found, err = listed, stored, nil
			}
		}
		if found != nil {
			answer = toResolvedStep(record, found.Resolved)
			answer.Rerun = found.rerun
			if answer.Reports = answer.GetEntry().GetReports(); found.Failure != nil {
				answer.Reports = answer.GetFailure().GetReports()
			}
			if !request.GetForImage() {
				answer.FailedAttempts, _ = t.failedAttempts(ctx, record, found) // the rest can do without
			}
		}
		return err
	})
	return answer, err
}

// A resolved step is as its build has seen it.
type resolved struct {
	*query.Resolved
	runID step.ID    // see outcomes
	rerun *wire.Span // likewise
}

// A stepSearch says what a caller can do without.
type stepSearch struct {
	id     step.ID // if not zero, of the one that is meant among those of its name
	waits  bool    // for the step, so an unfinished build is not searched for a similar name
	forLog bool    // so a stored listing will do: see query.Stored
}

// resolve returns the build even if it has no such step, which is codes.NotFound.
func (t *term) resolve(ctx context.Context, request *wire.StepRequest, s stepSearch) (*wire.Build, *resolved, error) {
	s.id = wire.ToDigest(request.GetId())
	parts, err := t.findParts(ctx, request.GetBuild())
	var record *wire.Build
	var hit *resolved
	for i, part := range parts {
		other, found, otherErr := t.resolveIn(ctx, part.GetId(), string(request.GetStep()), s)
		switch {
		case found == nil && status.Code(otherErr) != codes.NotFound,
			found != nil && found.How != query.Cached && (hit == nil || found.How == query.Ran):
			return other, found, otherErr
		case i == 0 || found != nil && hit == nil: // an earlier part may have run what this one found
			record, hit, err = other, found, otherErr
		}
	}
	return record, hit, err
}

func (t *term) resolveIn(ctx context.Context, build, asked string, s stepSearch) (*wire.Build, *resolved, error) {
	record, active, err := t.find(ctx, build)
	if err != nil {
		return nil, nil, err
	}
	outcomes, err := t.outcomesOf(ctx, record, active)
	if err != nil {
		return nil, nil, err
	}
	hasID := func(line query.Line, text string) bool {
		return startsID(text, line.ID) || startsID(text, outcomes.runID(&line)) ||
			line.Failure != nil && startsID(text, line.Failure.ID)
	}
	var found []*query.Resolved
	var others []query.Line
	find := func(view query.Finder) (err error) {
		if found, err = query.FindByFullName(ctx, view, asked); err != nil || len(found) > 0 {
			return err
		}
		if s.waits && record.GetResult() == nil && !strings.HasPrefix(asked, "sha256:") {
			return nil
		}
		others, err = view.Steps(ctx)
		if at := slices.IndexFunc(others, func(line query.Line) bool { return hasID(line, asked) }); at >= 0 {
			found, err = view.Find(ctx, others[at].Name)
			found = slices.DeleteFunc(found, func(r *query.Resolved) bool { return !hasID(r.Line, asked) })
		}
		return err
	}
	var listing *wire.StepsBatch
	if s.forLog {
		listing, err = t.storedListing(ctx, record)
	}
	if named := listing.GetNamed(); len(named) > 0 {
		failures := wire.ToFailures(record.GetResult())
		err = find(query.Stored{Named: named, Failures: failures, Lookup: t.ledger.State().Lookup})
	} else if err == nil {
		err = t.query(ctx, record, func(view *query.View) error { return find(view) })
	}
	switch {
	case err != nil:
		return nil, nil, err
	case len(found) == 0:
		names := make([]string, len(others))
		for i := range others {
			names[i] = others[i].Name
		}
		return record, nil, status.Errorf(codes.NotFound, "build %s has no step %q with a command and known inputs%s", record.GetId(), asked, recipe.Suggest(asked, names))
	case len(others) > 0 && len(asked) < len("sha256:")+shortestID:
		return record, nil, status.Errorf(codes.InvalidArgument, "give at least %d digits of a step's id", shortestID)
	}
	isMeant := func(r *query.Resolved) bool { return r.ID == s.id && s.id != step.ID{} }
	if at := slices.IndexFunc(found, isMeant); at >= 0 {
		found = found[at : at+1]
	}
	for _, r := range found {
		outcomes.correct(&r.Line)
	}
	chosen, err := choose(found)
	if err != nil {
		return record, nil, err
	}
	return record, &resolved{chosen, outcomes.runID(&chosen.Line), outcomes.rerun(&chosen.Line)}, nil
}

// shortestID makes it unlikely that two steps of a build begin alike.
const shortestID = 12

func startsID(text string, id step.ID) bool {
	return strings.HasPrefix(text, "sha256:") && strings.HasPrefix(id.String(), text)
}

// choose takes, of the steps of one name, the one that a person is likely to mean.
func choose(found []*query.Resolved) (*query.Resolved, error) {
	var ids, choices []string
	for _, how := range []string{query.Failed, query.Unfinished, query.Ran, query.Cached} {
		var chosen *query.Resolved
		for _, r := range found {
			if r.How == how && !slices.Contains(ids, r.ID.String()) {
				chosen, ids = r, append(ids, r.ID.String())
				choices = append(choices, r.ID.String()+"  "+step.FullName(r.Route(), r.Name))
			}
		}
		if len(ids) == 1 {
			return chosen, nil
		}
	}
	const shown = 10
	return nil, status.Errorf(codes.InvalidArgument, "%d steps of the build are called %q; give an id or a full name instead:\n%s",
		len(ids), found[0].Name, strings.Join(choices[:min(len(ids), shown)], "\n"))
}

func toResolvedStep(record *wire.Build, r *query.Resolved) *wire.ResolvedStep {
	return &wire.ResolvedStep{
		Build: record.Summary(), Name: []byte(r.Name), Route: []byte(r.Route()), Id: r.ID[:], How: r.How, Command: []byte(r.Command), Image: r.Image[:],
		Inputs: wire.FromMounts(r.Inputs), Sources: wire.FromNames(r.Sources), Entry: wire.FromEntry(r.Entry),
		Failure: wire.FromFailure(r.Failure), Checked: isChecked(record, &r.Line),
	}
}
