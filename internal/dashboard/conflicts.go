package dashboard

import (
	"net/http"
	"slices"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/step"
)

type conflictsView struct {
	excerpt[step.Conflict] // the newest first
	Build                  string
}

// conflicts can be narrowed to those that a build came to. Each names the build that came to it first.
func (d *Dashboard) conflicts(r *http.Request, _ *health) (conflictsView, error) {
	build := r.FormValue("build")
	if err := client.CheckID(build); build != "" && err != nil {
		return conflictsView{}, err
	}
	all, err := d.ask.conflicts(build)
	shown := slices.SortedStableFunc(slices.Values(all), func(a, b step.Conflict) int { return b.RejectedAt.Compare(a.RejectedAt) })
	return conflictsView{first(maxConflictRows, shown), build}, err
}
