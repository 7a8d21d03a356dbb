package evaluator

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/evaluator/reuse"
	"github.com/quarrylabs/quarry/internal/step"
)

// retainListed keeps the hits that a failed build never came to: a check waited for the reruns before them, and a bad reference
// ends the walk itself. A query lists those, so this walks the graph as a query does. It runs nothing.
func (b *Build) retainListed(ctx context.Context, failure *step.Failure) error {
	retention := b.memo.retentionOf(&b.request)
	if !b.request.Check && failure.ID != (step.ID{}) || retention.Period == 0 || failure.Name == step.LimitExceeded {
		return nil
	}
	passes := hitsOnly{b.world, map[step.ID]bool{failure.ID: true}}
	for _, other := range b.graph.Failures() {
		passes.failed[other.ID] = true
	}
	return b.memo.retainHits(ctx, &b.request, retention, passes, b.world)
}

// StampAhead retains the hits of an earlier build for a period that has begun, so that the first builds of that period
// need not. It runs nothing, and gives up quietly, since no build relies on it.
func (m *Memo) StampAhead(ctx context.Context, request *Request, period content.Period, world World) {
	_ = m.retainHits(ctx, request, m.retained.RetentionAhead(period), hitsOnly{Reader: world}, world)
}

func (m *Memo) retainHits(
	ctx context.Context, request *Request, retention retain.Retention, passes hitsOnly, world World,
) error {
	config := request.Config(world)
	config.RetainedFor, config.AllStamped, config.Policy = retention.Period, retention.AllStamped, passes
	g := graph.New(config, m.Graphs)
	defer g.Close()
	loader := load.New(g, &m.Fetches, world)
	finder := reuse.NewFinder(config.Quarantine, loader, m.Matches, world)
	keeper := retain.NewKeeper(request.Recipe, retention, allSoFar(config), g, loader, m.retained, world)
	if err := ignoreDeadEnd(walkHits(keeper.Context(ctx), g, loader, finder, passes)); err != nil {
		return err
	}
	return keeper.AtFailure(ctx)
}

// ignoreDeadEnd returns nil in place of a limit or missing content, which another try would meet too.
func ignoreDeadEnd(err error) error {
	if _, failed := errors.AsType[*step.Failure](err); failed {
		return nil
	}
	return load.IgnoreMissing(err)
}

func walkHits(ctx context.Context, g *graph.Graph, loader *load.Loader, finder *reuse.Finder, passes hitsOnly) error {
	for g.Busy() {
		if err := passes.Compute(ctx, g.Advance); err != nil {
			return err
		}
		if err := loader.Occupy(ctx); err != nil {
			return err
		}
		if !g.HasBatch() {
			continue
		}
		if err := g.Resolver.LookUp(passes.Lookup); err != nil {
			return err
		}
		if len(g.Searches) > 0 {
			if err := finder.Search(ctx, g.Searches, reuse.Present); err != nil {
				return err
			}
		}
		asks := slices.Concat(g.Asks, g.TakeSearches())
		g.Asks = nil
		for _, ask := range asks {
			if ask.Entry != nil && passes.Accepts(ask.ID, ask.Entry) {
				g.Resolver.Hit(ask)
			}
		}
		if blobs := g.ToFetch(); len(blobs) > 0 {
			if err := loader.Whole(ctx, blobs); err != nil {
				return err
			}
			g.Resume()
		}
		g.Merger.ShedMerges()
	}
	return nil
}

// hitsOnly is the graph.Policy that takes every entry, but for those of failed steps.
type hitsOnly struct {
	Reader
	failed map[step.ID]bool
}

func (p hitsOnly) Accepts(id step.ID, _ *step.Entry) bool { return !p.failed[id] }
func (p hitsOnly) AcceptsAll() bool                       { return len(p.failed) == 0 }
