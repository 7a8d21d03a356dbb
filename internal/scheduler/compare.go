package scheduler

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The bounds of the search for a step's nearest earlier run, among the user's builds and then among all.
const (
	comparedBuilds = 16
	skimmedBuilds  = 2000 // with those that repeat a recipe
	// searchTime bounds how long a person waits for a search that finds nothing.
	searchTime = 2 * time.Second
)

// A search keeps the step that is most like its own. Of equals, that of the first build stays.
type search struct {
	*term
	step      *query.Resolved
	build     *wire.Build
	inputs    map[content.Mount]bool
	namesakes map[step.ID]bool // the build's other steps of that name, whose earlier runs are not this one's
	crowded   bool             // one of those has its route too
	others    map[string]bool  // the routes to the build's other recipes
	seen      map[searched]bool

	nearest     *wire.ResolvedStep // nil if several in one build are the nearest
	nearestFile uint64
	distance    int
	settled     bool // no older build would say more
}

type searched struct {
	recipe        content.Ref
	target, state string
}

// Compare implements wire.InsightServer.
func (s *scheduler) Compare(ctx context.Context, request *wire.CompareRequest) (*wire.Comparison, error) {
	answer := &wire.Comparison{}
	return answer, s.answer(ctx, func(ctx context.Context, t *term) error {
		record, found, err := t.resolve(ctx, request.GetStep(), stepSearch{})
		if err != nil {
			return err
		}
		search := &search{
			term: t, step: found.Resolved, build: record, distance: math.MaxInt,
			inputs: map[content.Mount]bool{}, namesakes: map[step.ID]bool{}, others: map[string]bool{}, seen: map[searched]bool{},
		}
		err = search.run(ctx, request.GetAgainst())
		answer.Step, answer.Earlier = toResolvedStep(record, found.Resolved), search.nearest
		answer.Searched, answer.Ambiguous = int32(len(search.seen)), search.nearest == nil && search.distance < math.MaxInt
		answer.OtherRoute = search.nearest != nil && search.distance >= otherRoute
		own, other := record.GetRecipeFile(), search.nearestFile
		answer.OtherFile = request.GetAgainst() == "" && own != 0 && other != 0 && own != other
		return cmp.Or(err, fitComparison(answer))
	})
}

// fitComparison leaves out what the two runs left, which explains nothing and may take 100 MiB each.
func fitComparison(answer *wire.Comparison) error {
	for _, entry := range []*wire.TraceEntry{answer.GetStep().GetEntry(), answer.GetEarlier().GetEntry()} {
		if entry != nil {
			entry.Outputs = nil
		}
	}
	if proto.Size(answer) > rpc.MaxMessageSize {
		const format = "the step and its earlier run take more than %d MiB together, which is too much to compare"
		return status.Errorf(codes.FailedPrecondition, format, rpc.MaxMessageSize>>20)
	}
	return nil
}

// run looks at other recipe files only if the build's own has no earlier run of the step.
func (s *search) run(ctx context.Context, against string) error {
	for _, input := range s.step.Inputs {
		s.inputs[input] = true
	}
	err := s.query(ctx, s.build, func(view *query.View) error {
		found, err := view.Find(ctx, s.step.Name)
		for _, other := range found {
			if other.ID != s.step.ID {
				s.namesakes[other.ID], s.crowded = true, s.crowded || s.sharesRoute(other)
			}
		}
		for _, routes := range view.Routes() {
			for _, route := range routes {
				s.others[route] = !slices.Contains(s.step.Routes, route)
			}
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case against != "":
		return s.against(ctx, against)
	case s.step.How == query.Cached:
		return nil
	}
	everyone := catalog.Filter{Before: s.build.GetAcceptedIndex()}
	own := everyone
	own.User = new(string(s.build.GetRequest().GetUser()))
	sameFile := func(other *wire.Build) bool { return other.GetRecipeFile() == s.build.GetRecipeFile() }
	sameOutput := func(other *wire.Build) bool {
		return sameFile(other) && bytes.Equal(other.GetRequest().GetTarget(), s.build.GetRequest().GetTarget())
	}
	for _, fits := range []func(*wire.Build) bool{sameOutput, sameFile} {
		if s.build.GetRecipeFile() == 0 {
			break
		} else if err := s.among(ctx, own, fits); err != nil || s.settled || s.distance < otherRoute {
			return err
		}
	}
	all := func(*wire.Build) bool { return true }
	return errors.Join(s.among(ctx, own, all), s.among(ctx, everyone, all))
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

func (s *search) among(ctx context.Context, filter catalog.Filter, fits func(*wire.Build) bool) (err error) {
	limit, skimmed, deadline := len(s.seen)+comparedBuilds, 0, time.Now().Add(searchTime)
	listErr := s.catalog.Each(filter, func(record *wire.Build) bool {
		if skimmed++; s.settled || len(s.seen) >= limit || skimmed > skimmedBuilds || time.Now().After(deadline) {
			return false
		} else if !fits(record) {
			return true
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
		var chosen *query.Resolved
		whole := record.State() == wire.StateSucceeded
		for _, other := range found {
			// A build that waited for this very run has no earlier one to show.
			sameRun := s.step.How == query.Ran && other.Entry != nil && other.ID == s.step.ID &&
				other.Entry.Index > s.build.GetAcceptedIndex()
			switch distance := s.distanceTo(other); {
			case other.How == query.Unfinished || sameRun:
				whole = false
			case s.isAnother(record, other):
			case distance < s.distance:
				s.nearest, s.nearestFile, s.distance = toResolvedStep(record, other), record.GetRecipeFile(), distance
				chosen = other
			case distance == s.distance && chosen != nil && chosen.ID != other.ID:
				s.nearest = nil
			}
		}
		// Past a build with all the steps of that full name, there are only older runs, whose owners cannot be told apart.
		s.settled = s.distance <= oneInput || whole && s.crowded && slices.ContainsFunc(found, s.sharesRoute)
		return err
	})
}

func (s *search) sharesRoute(other *query.Resolved) bool {
	return slices.ContainsFunc(other.Routes, func(route string) bool { return slices.Contains(s.step.Routes, route) })
}

// isAnother reports whether a step of the same name, in an earlier build, is known not to be this one.
func (s *search) isAnother(record *wire.Build, other *query.Resolved) bool {
	if s.sharesRoute(other) {
		return s.crowded && s.namesakes[other.ID]
	}
	sameFile := s.build.GetRecipeFile() != 0 && s.build.GetRecipeFile() == record.GetRecipeFile()
	return s.namesakes[other.ID] || slices.ContainsFunc(other.Routes, func(route string) bool {
		return s.others[route] && (sameFile || route != "") // in another file, the empty route may well lead to this recipe
	})
}

// otherRoute is more than all other differences together.
const otherRoute = 1 << 30

// The weights of differences. Sources change far more often than commands do, so another command more likely means
// another step, as in a debug and a release recipe.
const oneInput, otherCommand = 2, 3

func (s *search) distanceTo(other *query.Resolved) int {
	common := 0
	for _, input := range other.Inputs {
		if s.inputs[input] {
			common++
		}
	}
	distance := oneInput * (max(len(s.step.Inputs), len(other.Inputs)) - common)
	if !s.sharesRoute(other) {
		distance += otherRoute
	}
	if other.Command != s.step.Command {
		distance += otherCommand
	}
	if other.Image != s.step.Image {
		distance += oneInput
	}
	return distance
}
