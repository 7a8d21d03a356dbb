package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Contents returns all that is kept with a finished build. Beside an error, it returns as much as it could find.
func (v *View) Contents(ctx context.Context, record *wire.Build) ([]content.Node, error) {
	evaluating := v.CatchUp(ctx)
	files := []content.Ref{v.ending.Matches, wire.ToRef(record.GetTimeline()), wire.ToRef(record.GetListing())}
	var reports []content.Ref
	var ids []step.ID
	for entry := range v.graph.Recipes.Entries {
		files, reports, ids = append(files, entry.Log, entry.Observed), append(reports, entry.Reports), append(ids, entry.ID)
	}
	for _, failure := range v.ending.Failures {
		files, reports = append(files, failure.Log), append(reports, failure.Reports)
	}
	laterLogs, logsErr := v.world.LaterLogs(ids)
	laterReports, reportsErr := v.world.LaterReports(ids, v.ending.Index)
	roots := slices.AppendSeq([]content.Node{{Ref: v.request.Recipe, Kind: content.KindRecipe}}, v.graph.Recipes.Values)
	for _, ref := range slices.Concat(files, laterLogs) {
		roots = append(roots, content.File(ref, false))
	}
	for _, ref := range slices.Concat(reports, laterReports) {
		roots = append(roots, content.Tree(ref))
	}
	roots = slices.DeleteFunc(roots, func(root content.Node) bool { return root.Size == 0 })
	return roots, cmp.Or(logsErr, reportsErr, evaluating)
}
