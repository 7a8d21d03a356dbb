package query

import (
	"cmp"
	"context"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// addReports gives the lines their reports. It asks the cache only where a rerun's may have to stand in for an entry's
// own, or where the build may have ended before it had retained them.
func (v *View) addReports(ctx context.Context, lines []Line) error {
	var reported []*Line
	var ids []step.ID
	for i := range lines {
		if line := &lines[i]; line.Failure != nil {
			line.Reports = line.Failure.Reports
		} else if line.Reports = line.Entry.Reports; line.Reports.Size > 0 {
			reported, ids = append(reported, line), append(ids, line.Entry.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	later, err := v.world.LaterReports(ids, v.ending.Index)
	if err != nil {
		return err
	}
	var unsure []*Line
	var entries []*step.Entry
	for i, line := range reported {
		if later[i] != (content.Ref{}) || !v.succeeded() {
			unsure, entries = append(unsure, line), append(entries, line.Entry)
		}
	}
	if len(entries) == 0 {
		return nil
	}
	ctx = content.WithPresumption(ctx, new(content.Presumption))
	reports, err := v.memo.RetainReports(ctx, &v.request, entries, v.loader, v.world)
	for i := range reports {
		unsure[i].Reports = cmp.Or(reports[i], unsure[i].Reports)
	}
	return err
}
