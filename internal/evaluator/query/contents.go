package query

import (
	"context"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/step"
)

// Contents returns what the steps refer to that the view has come to. It evaluates nothing, and serves after an error.
func (v *View) Contents(ctx context.Context) ([]content.Node, error) {
	entries := slices.Collect(v.graph.Recipes.Entries)
	for _, id := range slices.SortedFunc(maps.Keys(v.rerun), step.ID.Compare) {
		entries = append(entries, v.rerun[id])
	}
	standIns, err := v.world.StandIns(ctx, entries, v.sight())
	if err != nil {
		return nil, err
	}
	roots := slices.Collect(v.graph.Recipes.Values)
	for i, entry := range entries {
		roots = retain.AppendAll(roots, entry)
		roots = append(roots, content.File(standIns[i].Log, false), content.Tree(standIns[i].Reports))
	}
	return roots, nil
}
