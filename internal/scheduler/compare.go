package scheduler

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The bounds of the search for a step's nearest earlier run, among the user's builds and then among all.
const (
	comparedBuilds = 16
	skimmedBuilds  = 2000 // with those that repeat a recipe
	searchTime     = 2 * time.Second
)

// A search keeps the step that is most like its own. Of equals, the first stays.
type search struct {
	*term
	step     *query.Resolved
	accepted uint64 // the index of its build
	inputs   map[content.Mount]bool
	seen     map[searched]bool
	nearest  *wire.ResolvedStep
	distance int
}

type searched struct {
	recipe        content.Ref
	target, state string
}

// Compare implements wire.InsightServer.
func (s *scheduler) Compare(ctx context.Context, request *wire.CompareRequest) (*wire.Comparison, error) {
	answer := &wire.Comparison{}
	return answer, s.lead(ctx, func(ctx context.Context, t *term) error {
		record, found, err := t.resolve(ctx, request.GetStep(), stepSearch{})
		if err != nil {
			return err
		}
		search := &search{term: t, step: found.Resolved, accepted: record.GetAcceptedIndex(), inputs: map[content.Mount]bool{}, seen: map[searched]bool{}, distance: math.MaxInt}
		for _, input := range found.Inputs {
			search.inputs[input] = true
		}
		if request.GetAgainst() != "" {
			err = search.against(ctx, request.GetAgainst())
		} else if found.How != query.Cached {
			everyone := catalog.Filter{Before: record.GetAcceptedIndex()}
			own := everyone
			own.User = new(string(record.GetRequest().GetUser()))
			err = errors.Join(search.among(ctx, own), search.among(ctx, everyone))
		}
		answer.Step, answer.Earlier, answer.Searched = toResolvedStep(record, found.Resolved), search.nearest, int32(len(search.seen))
		return err
	})
}

func (s *search) against(ctx context.Context, build string) error {
	parts, err := s.findParts(ctx, build)
	for i := 0; i < len(parts) && err == nil; i++ {
		var other *wire.Build
		if other, _, err = s.find(ctx, parts[i].GetId()); err == nil {
			err = s.try(ctx, other)
		}
	}
	return err
}

// among stops early at a step with one difference, since no older one would say more.
func (s *search) among(ctx context.Context, filter catalog.Filter) (err error) {
	limit, skimmed, deadline := len(s.seen)+comparedBuilds, 0, time.Now().Add(searchTime)
	listErr := s.catalog.Each(filter, func(record *wire.Build) bool {
		if skimmed++; s.distance <= 1 || len(s.seen) >= limit || skimmed > skimmedBuilds || time.Now().After(deadline) {
			return false
		}
		if w, isPart := wholeOf(record.Summary()); isPart && w.first != record.GetId() {
			limit++ // a command counts once
		}
		err = s.try(ctx, record)
		if _, lost := errors.AsType[*content.MissingError](err); lost {
			err = nil
		}
		return err == nil
	})
	return errors.Join(err, listErr)
}

func (s *search) try(ctx context.Context, record *wire.Build) error {
	key := searched{wire.ToRef(record.GetRequest().GetRecipe()), string(record.GetRequest().GetTarget()), record.State()}
	if s.seen[key] {
		return nil
	}
	s.seen[key] = true
	return s.query(ctx, record, func(view *query.View) error {
		found, err := view.Find(ctx, s.step.Name)
		for _, other := range found {
			// A build that waited for this very run has no earlier one to show.
			sameRun := s.step.How == query.Ran && other.Entry != nil && other.ID == s.step.ID && other.Entry.Index > s.accepted
			if distance := s.distanceTo(other); other.How != query.Unfinished && !sameRun && distance < s.distance {
				s.nearest, s.distance = toResolvedStep(record, other), distance
			}
		}
		return err
	})
}

// distanceTo counts the inputs that differ, and the command and the image as one each.
func (s *search) distanceTo(other *query.Resolved) int {
	common := 0
	for _, input := range other.Inputs {
		if s.inputs[input] {
			common++
		}
	}
	distance := max(len(s.step.Inputs), len(other.Inputs)) - common
	if other.Command != s.step.Command {
		distance++
	}
	if other.Image != s.step.Image {
		distance++
	}
	return distance
}
