package dashboard

import (
	"net/http"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

type conflictsView struct {
	excerpt[step.Conflict] // the newest first
	Build                  string
}

// conflicts can be narrowed to a build and its failed step. The ledger stores one rejected
// result only once, so a later build that came to it again is found by the step alone.
func (d *Dashboard) conflicts(r *http.Request, _ *health) (conflictsView, error) {
	all, err := d.ask.conflicts(struct{}{})
	build, id := r.FormValue("build"), r.FormValue("step")
	shown := slices.DeleteFunc(slices.Clone(all), func(c step.Conflict) bool { return build != "" && c.Build != build && c.ID.String() != id })
	slices.SortStableFunc(shown, func(a, b step.Conflict) int { return b.RejectedAt.Compare(a.RejectedAt) })
	return conflictsView{first(maxConflictRows, shown), build}, err
}
