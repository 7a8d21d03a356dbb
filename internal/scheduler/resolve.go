package scheduler

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/wire"
)

// survey evaluates a build again, as far as it has come, and lends the outcome to use.
func (t *term) survey(ctx context.Context, record *wire.Build, name string, use func(*evaluator.Survey) error) error {
	ending := evaluator.SoFar
	if record.GetResult() != nil {
		ending = evaluator.EndingOf(record)
	}
	_, err := query(ctx, t.scheduler, func(world evaluator.World, library *evaluator.Library) (struct{}, error) {
		survey, err := evaluator.NewSurvey(ctx, evaluator.RequestOf(record), ending, name, library, world)
		if err == nil {
			err = use(survey)
		}
		return struct{}{}, err
	})
	return err
}

// Resolve implements wire.InsightServer.
func (s *scheduler) Resolve(ctx context.Context, request *wire.StepRequest) (answer *wire.ResolvedStep, err error) {
	err = s.lead(ctx, func(ctx context.Context, t *term) error {
		record, found, err := t.resolve(ctx, request)
		answer = toResolvedStep(record, found)
		return err
	})
	return answer, err
}

// resolve returns the build even if it has no such step, which is codes.NotFound.
func (t *term) resolve(ctx context.Context, request *wire.StepRequest) (*wire.Build, *evaluator.Resolved, error) {
	record, _, err := t.find(ctx, request.GetBuild())
	if err != nil {
		return nil, nil, err
	}
	asked := string(request.GetStep())
	var found []*evaluator.Resolved
	var others, byID []string
	err = t.survey(ctx, record, asked, func(survey *evaluator.Survey) error {
		if found = survey.Sought(); len(found) == 0 {
			for line := range survey.Steps() {
				if others = append(others, line.Name); hasID(line, asked) {
					byID = append(byID, line.Name)
				}
			}
		}
		return nil
	})
	if len(byID) > 0 {
		if len(asked) < len("sha256:")+shortestID {
			return record, nil, status.Errorf(codes.InvalidArgument, "give at least %d digits of a step's id", shortestID)
		}
		err = t.survey(ctx, record, byID[0], func(survey *evaluator.Survey) error {
			found = slices.DeleteFunc(survey.Sought(), func(r *evaluator.Resolved) bool { return !hasID(r.Line, asked) })
			return nil
		})
	}
	if err != nil {
		return nil, nil, err
	}
	if len(found) == 0 {
		return record, nil, status.Errorf(codes.NotFound, "build %s has no step %q with a command and known inputs%s", record.GetId(), asked, recipe.Suggest(asked, others))
	}
	chosen, err := choose(found)
	return record, chosen, err
}

// shortestID makes it unlikely that two steps of a build begin alike.
const shortestID = 12

func hasID(line evaluator.Line, text string) bool {
	return strings.HasPrefix(text, "sha256:") && strings.HasPrefix(line.ID.String(), text)
}

// choose takes, of the steps of one name, the one that a person is likely to mean.
func choose(found []*evaluator.Resolved) (*evaluator.Resolved, error) {
	var ids []string
	for _, how := range []string{evaluator.Failed, evaluator.Unfinished, evaluator.Ran, evaluator.Cached} {
		var chosen *evaluator.Resolved
		for _, r := range found {
			if r.How == how && !slices.Contains(ids, r.ID.String()) {
				chosen, ids = r, append(ids, r.ID.String())
			}
		}
		if len(ids) == 1 {
			return chosen, nil
		}
	}
	const shown = 10
	return nil, status.Errorf(codes.InvalidArgument, "%d steps of the build are called %q; give an id instead:\n%s",
		len(ids), found[0].Name, strings.Join(ids[:min(len(ids), shown)], "\n"))
}

func toResolvedStep(record *wire.Build, r *evaluator.Resolved) *wire.ResolvedStep {
	if r == nil {
		return nil
	}
	resolved := &wire.ResolvedStep{
		Build: record.Summary(), Name: []byte(r.Name), Id: r.ID[:], How: r.How, Command: []byte(r.Command), Image: r.Image[:],
		Inputs: wire.FromMounts(r.Inputs), Sources: wire.FromNames(r.Sources), Entry: wire.FromEntry(r.Entry),
	}
	if r.How == evaluator.Failed {
		resolved.Failure = record.GetResult().GetFailure()
	}
	return resolved
}
