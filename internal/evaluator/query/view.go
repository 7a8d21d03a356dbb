// Package query answers questions about the steps of a build. Mostly no list is stored: it evaluates
// the build again, against the trace as it was at the build's end. It runs nothing, and stores only stamps.
package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/evaluator/reuse"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A World is what a View waits for.
type World interface {
	evaluator.Reader
	retain.World
}

// An Ending says where a build stopped.
type Ending struct {
	Index    uint64          // later entries came too late for it
	Failures []*step.Failure // none if it succeeded
	Matches  content.Ref     // see evaluator.Result
	Done     int             // the steps that it had results for
}

// SoFar stands for the Ending of a build that has none yet.
var SoFar = Ending{Index: math.MaxUint64, Failures: []*step.Failure{{}}}

// EndingOf returns where the ledger's record says that a build stopped, or SoFar.
func EndingOf(record *wire.Build) Ending {
	result := record.GetResult()
	if result == nil {
		return SoFar
	}
	return Ending{
		Index: record.GetFinishedIndex(), Failures: wire.ToFailures(result), Matches: wire.ToRef(result.GetMatches()),
		Done: int(result.GetProgress().GetRan() + result.GetProgress().GetCached()),
	}
}

// A View is a build evaluated again. Between questions it holds as little as a
// waiting build does. It is not safe for concurrent use, and of no more use after an error.
type View struct {
	request    evaluator.Request
	ending     Ending
	memo       *evaluator.Memo
	quarantine *step.Quarantine
	graph      *graph.Graph
	matches    *reuse.MatchList
	failures   map[step.ID]*step.Failure
	unresolved map[string]*step.Failure // those without an identity, by step
	rerun      map[step.ID]*step.Entry  // the entries of failed steps
	unreached  map[step.ID]bool         // the failed steps that it has not come to
	evaluated  bool
	onlyHits   bool  // see RequireHits
	missing    error // what the evaluation had to go around
	stoodIn    bool  // the last List gave a log or reports of a rerun
	atLimit    bool  // it came to one, perhaps sooner than the build did
	needed     int64 // memory, by the last question

	world  World // of the present question
	loader *load.Loader
}

// NewView returns a View that has done nothing yet.
func NewView(request evaluator.Request, ending Ending, memo *evaluator.Memo, world World) *View {
	config := request.Config(world)
	v := &View{request: request, ending: ending, memo: memo, quarantine: config.Quarantine}
	v.failures, v.rerun = map[step.ID]*step.Failure{}, map[step.ID]*step.Entry{}
	v.unresolved, v.unreached = map[string]*step.Failure{}, map[step.ID]bool{}
	for _, failure := range ending.Failures {
		config.NoteFetch(failure.ID, failure)
		if v.failures[failure.ID] = failure; failure.ID == (step.ID{}) {
			v.unresolved[failure.Step] = failure
		} else {
			v.unreached[failure.ID] = true
		}
	}
	config.Policy = policy{v}
	config.WasCarried = func(key step.ID) bool { return v.matches.EntryFor(key) != key }
	v.graph = graph.New(config, memo.Graphs)
	v.use(world)
	return v
}

func (v *View) use(world World) {
	v.world, v.loader = world, load.New(v.graph, &v.memo.Fetches, world)
}

// policy is a View's graph.Policy.
type policy struct{ *View }

func (p policy) Hot(id step.ID) *step.Entry { return p.world.Hot(id) }

func (policy) AcceptsAll() bool { return false }

func (p policy) Accepts(id step.ID, entry *step.Entry) bool {
	return entry.ID == p.matches.EntryFor(id) && p.wentOn(id, entry)
}

func (v *View) succeeded() bool { return len(v.failures) == 0 }

// wentOn says whether the build went on from a step with that entry, which may be nil.
func (v *View) wentOn(id step.ID, entry *step.Entry) bool {
	return entry != nil && entry.Index <= v.ending.Index && (v.succeeded() || v.failures[id] == nil)
}

// CatchUp evaluates the build as far as it has come.
func (v *View) CatchUp(ctx context.Context) (err error) {
	finder := reuse.NewFinder(v.quarantine, v.loader, v.memo.Matches, v.world)
	switch {
	case !v.evaluated:
		if v.matches, err = finder.LoadMatches(ctx, v.ending.Matches); err != nil {
			return err
		}
	case v.ending.Index == SoFar.Index:
		if err := v.graph.Waits.AskAgain(v.world.Lookup); err != nil {
			return err
		}
	}
	v.evaluated, v.missing = true, nil
	v.graph.Resume() // what was missing may be back
	err = v.evaluate(ctx, finder)
	failure, failed := errors.AsType[*step.Failure](err)
	v.atLimit = failed || slices.ContainsFunc(v.graph.Failures(), func(f *step.Failure) bool { return f.Name == step.LimitExceeded })
	switch {
	case failed && v.endedWith(failure):
		return nil
	case failed:
		return v.incomplete(failure)
	case err != nil:
		return err
	}
	return v.checkWhole()
}

// ErrIncomplete reports that a build could not be followed as far as it came.
var ErrIncomplete = errors.New("the build's steps cannot all be worked out again")

// ErrNoRoom is an ErrIncomplete that a scheduler with more memory would not have.
var ErrNoRoom = fmt.Errorf("%w here", ErrIncomplete)

// incomplete takes what has stopped the view.
func (v *View) incomplete(failure *step.Failure) error {
	room, lacked := graph.RoomOf(failure)
	hadNoMore := slices.ContainsFunc(v.ending.Failures, func(own *step.Failure) bool {
		had, lacked := graph.RoomOf(own)
		return lacked && had <= room
	})
	if lacked && !hadNoMore && (v.succeeded() || v.isShort() || len(v.unreached) > 0) {
		return fmt.Errorf("%w: %s", ErrNoRoom, failure.Message)
	}
	return fmt.Errorf("%w: %s", ErrIncomplete, failure.Message)
}

func (v *View) endedWith(failure *step.Failure) bool {
	return slices.ContainsFunc(v.ending.Failures, func(own *step.Failure) bool { return own.Name == failure.Name && own.Message == failure.Message })
}

// done counts the steps that the view has results for.
func (v *View) done() int {
	progress := v.graph.Progress()
	return progress.Ran + progress.Cached
}

func (v *View) isShort() bool { return v.done() < v.ending.Done }

// checkWhole keeps a part of a build from passing for all of it.
func (v *View) checkWhole() error {
	short, failures := v.isShort(), v.graph.Failures()
	limit := slices.IndexFunc(failures, func(f *step.Failure) bool { return f.Name == step.LimitExceeded && !v.endedWith(f) })
	switch {
	case (short || len(v.unreached) > 0) && limit >= 0:
		return v.incomplete(failures[limit])
	case short && v.missing != nil:
		return v.missing
	case !v.succeeded() || v.graph.Outputs != nil:
		return nil
	case len(failures) > 0:
		return v.incomplete(failures[0])
	}
	return fmt.Errorf("%w: the trace lacks some of their entries", ErrIncomplete)
}

func (v *View) evaluate(ctx context.Context, finder *reuse.Finder) error {
	for g := v.graph; g.Busy(); {
		if err := v.world.Compute(ctx, g.Advance); err != nil {
			return err
		}
		if err := v.loader.Occupy(ctx); err != nil {
			return err
		}
		if !g.HasBatch() {
			continue
		}
		if err := v.answerAsks(ctx, finder); err != nil {
			return err
		}
		if err := v.fetch(ctx); err != nil {
			return err
		}
		g.Merger.ShedMerges()
	}
	return nil
}

func (v *View) answerAsks(ctx context.Context, finder *reuse.Finder) error {
	g := v.graph
	if err := g.Resolver.LookUp(v.world.Lookup); err != nil {
		return err
	}
	searches := g.TakeSearches()
	if err := v.findMatches(ctx, finder, searches); err != nil {
		return err
	}
	for _, ask := range slices.Concat(g.Asks, searches) {
		if delete(v.unreached, ask.ID); v.wentOn(ask.ID, ask.Entry) {
			g.Resolver.Hit(ask)
		} else if v.onlyHits {
			return errMiss
		} else if ask.Entry != nil && ask.Entry.Index <= v.ending.Index {
			v.rerun[ask.ID] = ask.Entry
		}
	}
	g.Asks = nil
	return nil
}

func (v *View) findMatches(ctx context.Context, finder *reuse.Finder, searches []*graph.Ask) error {
	if len(searches) == 0 {
		return nil
	}
	if !v.succeeded() && v.matches == nil {
		// It may have been cancelled, or had no cache to store its matches in.
		return finder.Search(ctx, searches, v.ending.Index)
	}
	ids := make([]step.ID, len(searches))
	for i, ask := range searches {
		ids[i] = v.matches.EntryFor(ask.ID)
	}
	entries, err := v.world.Lookup(ids)
	for i, entry := range entries {
		searches[i].Entry = entry
	}
	return err
}

// fetch lets a build that did not succeed be listed around missing content. It may have ended
// before it could make the bytes of a collected hit again, and then went no further there itself.
func (v *View) fetch(ctx context.Context) error {
	g := v.graph
	blobs := g.ToFetch()
	if len(blobs) == 0 {
		return nil
	}
	pinned := v.loader.Pinned()
	err := v.loader.Whole(ctx, blobs)
	if err != nil && (v.succeeded() || load.IgnoreMissing(err) != nil) {
		return err
	}
	if v.missing = err; err == nil || v.loader.Pinned() > pinned {
		g.Resume()
	} else if len(g.Recipes.Blobs()) == 0 {
		return err
	}
	return nil
}
