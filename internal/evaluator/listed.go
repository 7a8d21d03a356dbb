package evaluator

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/evaluator/reuse"
	"github.com/quarrylabs/quarry/internal/step"
)

// retainListed keeps the hits that a failed build never came to: a check waited for the reruns before them, and a bad reference
// ends the walk itself. A query lists those, so this walks the graph as a query does. It runs nothing, and gives up quietly: the failure matters more.
func (b *Build) retainListed(ctx context.Context, failure *step.Failure) {
	season := b.memo.seasonOf(&b.request)
	if !b.request.Check && failure.ID != (step.ID{}) || season.Number == 0 || failure.Name == step.LimitExceeded {
		return
	}
	passes := hitsOnly{b.world, map[step.ID]bool{failure.ID: true}}
	for _, other := range b.graph.Failures() {
		passes.failed[other.ID] = true
	}
	b.memo.retainHits(ctx, &b.request, season, passes, b.world)
}

// StampAhead retains the hits of an earlier build for a period that has begun, so that the first builds of that period
// need not. It runs nothing, and gives up quietly.
func (m *Memo) StampAhead(ctx context.Context, request *Request, period content.Period, world World) {
	m.retainHits(ctx, request, m.retained.SeasonAhead(period), hitsOnly{Reader: world}, world)
}

func (m *Memo) retainHits(ctx context.Context, request *Request, season retain.Season, passes hitsOnly, world World) {
	config := request.Config(world)
	config.Season, config.Policy = season.Number, passes
	g := graph.New(config, m.Graphs)
	defer g.Close()
	loader := load.New(g, &m.Fetches, world)
	finder := reuse.NewFinder(config.Quarantine, loader, m.Matches, world)
	keeper := retain.NewKeeper(request.Recipe, season, g, loader, m.retained, world)
	defer keeper.AtFailure(ctx)
	for ctx := keeper.Context(ctx); g.Busy(); {
		if world.Compute(ctx, g.Advance) != nil || loader.Occupy(ctx) != nil {
			return
		}
		if !g.HasBatch() {
			continue
		}
		if g.Resolver.LookUp(world.Lookup) != nil || len(g.Searches) > 0 && finder.Search(ctx, g.Searches, reuse.Present) != nil {
			return
		}
		asks := slices.Concat(g.Asks, g.TakeSearches())
		g.Asks = nil
		for _, ask := range asks {
			if ask.Entry != nil && passes.Accepts(ask.ID, ask.Entry) {
				g.Resolver.Hit(ask)
			}
		}
		if blobs := g.ToFetch(); len(blobs) > 0 {
			if loader.Whole(ctx, blobs) != nil {
				return
			}
			g.Resume()
		}
		g.Merger.ShedMerges()
	}
}

// hitsOnly is the graph.Policy that takes every entry, but for those of failed steps.
type hitsOnly struct {
	Reader
	failed map[step.ID]bool
}

func (p hitsOnly) Accepts(id step.ID, _ *step.Entry) bool { return !p.failed[id] }
