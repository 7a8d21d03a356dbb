package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const buildsPerPage = 50

type buildsFilter struct {
	User, State, Commit, Recipe, Target, Label string
	before                                     uint64
}

func filterOf(r *http.Request) buildsFilter {
	field := func(name string) string { return fromField(r.FormValue(name)) }
	filter := buildsFilter{
		User: field("user"), State: field("state"), Recipe: field("recipe"), Target: field("target"), Label: field("label"),
		Commit: strings.ToLower(strings.TrimSpace(field("commit"))),
	}
	filter.before, _ = strconv.ParseUint(r.FormValue("before"), 10, 64) // or else from the newest
	return filter
}

// Query returns the fields that are set.
func (f buildsFilter) Query() url.Values {
	query := url.Values{}
	for name, value := range map[string]string{
		"user": f.User, "state": f.State, "commit": f.Commit, "recipe": f.Recipe, "target": f.Target, "label": f.Label,
	} {
		if value != "" {
			query.Set(name, toField(value))
		}
	}
	return query
}

// toField spells a name for a text field, which drops line ends, and for links. A name that needs it is quoted as in Go.
func toField(name string) string {
	if safe.Name(name) != name || strings.HasPrefix(name, `"`) {
		return strconv.Quote(name)
	}
	return name
}

func fromField(text string) string {
	if name, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		return name
	}
	return text
}

func (f buildsFilter) request() *wire.BuildsRequest {
	request := &wire.BuildsRequest{Limit: buildsPerPage, Before: f.before, Commit: f.Commit}
	if f.Recipe != "" {
		request.File = []byte(path.Clean(f.Recipe))
	}
	if f.Target != "" {
		request.Target = []byte(f.Target)
	}
	if f.Label != "" {
		request.Labels = []string{f.Label}
	}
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
	Filter  buildsFilter
	Totals  totals
	Problem string // with the filter

	Invocations excerpt[*wire.InvocationLoad]
}

// Older returns the link to the next page.
func (v buildsView) Older() string {
	query := v.Filter.Query()
	query.Set("before", fmt.Sprint(v.GetNext()))
	return "?" + query.Encode()
}

func (d *Dashboard) builds(r *http.Request, now *health) (view buildsView, err error) {
	filter := filterOf(r)
	view = buildsView{BuildsPage: new(wire.BuildsPage), Filter: filter, Totals: total(now.snapshot)}
	if bad := cmp.Or(wire.CheckCommit(filter.Commit), wire.CheckLabels(filter.request().GetLabels())); bad != nil {
		view.Problem = reasonOf(bad)
		return view, nil
	}
	view.BuildsPage, err = d.ask.builds(filter)
	ofRecipes := filter.Commit+filter.Recipe+filter.Target+filter.Label != ""
	if filter.before == 0 && !ofRecipes && filter.State != wire.StateSucceeded && filter.State != wire.StateFailed {
		view.Invocations = first(buildsPerPage, now.snapshot.InvocationsOf(filter.User))
	}
	return view, err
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
	Failures []*failureView // the first few, with their logs
	Others   excerpt[*step.Failure]
	Failed   int64           // a cancellation is not counted
	Silent   map[string]bool // builders
}

func (v buildView) tabTitle() string {
	return fmt.Sprintf("%.8s of %s", v.GetBuild().GetId(), name(string(v.GetBuild().GetRequest().GetUser())))
}

// Final says that the page will not change any more.
func (v buildView) Final() bool {
	return v.Result != nil && !slices.ContainsFunc(v.Failures, func(f *failureView) bool { return f.Pending })
}

func (d *Dashboard) build(r *http.Request, now *health) (view buildView, err error) {
	id := r.PathValue("id")
	if view.buildState, err = d.ask.build(id); err != nil {
		return view, err
	}
	view.Silent = map[string]bool{}
	for _, builder := range ofRole(now.status, trust.RoleBuilder) {
		view.Silent[builder.GetName()] = !builder.GetUp()
	}
	var failures []*step.Failure
	for _, failure := range slices.Concat(view.GetFailures(), view.GetMoreFailures()) {
		failures = append(failures, wire.ToFailure(failure))
	}
	if view.Result != nil && view.Result.Failure != nil {
		failures = slices.Concat([]*step.Failure{view.Result.Failure}, view.Result.LaterFailures)
	}
	shown := first(maxFailureRows, failures).Rows
	view.Failed, view.Failures = max(int64(len(failures)), view.GetFailed()), make([]*failureView, len(shown))
	view.Others = excerpt[*step.Failure]{failures[len(shown):], view.Failed - int64(len(failures))}
	if len(failures) > 0 && failures[0].Name == step.Cancelled {
		view.Failed--
	}
	var logs sync.WaitGroup // so that a silent cache is waited for once
	for i, failure := range shown {
		logs.Go(func() {
			view.Failures[i] = d.failure(id, failure)
			view.Failures[i].Place = i
		})
	}
	logs.Wait()
	return view, nil
}
