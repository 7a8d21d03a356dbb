package dashboard

import (
	"context"
	"net/http"
	"strconv"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/wire"
)

const buildsPerPage = 50

type buildsFilter struct {
	User, State string
	before      uint64
}

func (f buildsFilter) request() *wire.BuildsRequest {
	request := &wire.BuildsRequest{Limit: buildsPerPage, Before: f.before}
	switch f.State {
	case wire.StateAccepted, wire.StateSucceeded, wire.StateFailed:
		request.State = f.State
	}
	if f.User != "" {
		request.User = []byte(f.User)
	}
	return request
}

type buildsView struct {
	*wire.BuildsPage
	Filter buildsFilter
	Totals totals
}

func (d *Dashboard) builds(r *http.Request, now *health) (buildsView, error) {
	filter := buildsFilter{User: r.FormValue("user"), State: r.FormValue("state")}
	filter.before, _ = strconv.ParseUint(r.FormValue("before"), 10, 64) // or else from the newest
	builds, err := d.ask.builds(filter)
	return buildsView{builds, filter, total(now.snapshot)}, err
}

type buildState struct {
	*wire.BuildWaits
	Result *client.Result // nil until it has ended
}

func loadBuild(ctx context.Context, farm *client.Client, id string) (build buildState, err error) {
	if build.BuildWaits, err = farm.Waits(ctx, id); err == nil && build.GetBuild().GetState() != wire.StateAccepted {
		build.Result, err = farm.Wait(ctx, id, nil)
	}
	return build, err
}

// stage says whether the build that a request names has ended.
func (d *Dashboard) stage(r *http.Request) (buildStage, error) {
	build, err := d.ask.build(r.PathValue("id"))
	return buildStage{r.PathValue("id"), build.Result != nil}, err
}

type buildView struct {
	buildState
	Failure *failureView
}

func (d *Dashboard) build(r *http.Request, _ *health) (view buildView, err error) {
	if view.buildState, err = d.ask.build(r.PathValue("id")); err == nil && view.Result != nil {
		view.Failure = d.failure(r.PathValue("id"), view.Result.Failure)
	}
	return view, err
}
