package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/compare"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/wire"
)

const maxChangeRows, maxLegRows = 200, 20

// A pair names two builds.
type pair struct{ First, Second string }

type comparison struct {
	Builds  [2]*wire.BuildTimeline
	Times   *compare.Times
	changes []compare.Change
}

func loadComparison(ctx context.Context, farm *client.Client, builds pair) (*comparison, error) {
	c := new(comparison)
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() (err error) {
		c.changes, err = compare.Steps(ctx, farm, builds.First, builds.Second)
		return err
	})
	for i, id := range []string{builds.First, builds.Second} {
		all.Go(func() (err error) {
			c.Builds[i], err = farm.Timeline(ctx, id)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	c.Times = compare.TimesOf(c.Builds[0], c.Builds[1])
	return c, nil
}

// loadEarlier returns the last finished build before one, of the same user, recipe file and target. Or it returns "".
func loadEarlier(ctx context.Context, farm *client.Client, id string) (string, error) {
	page, err := farm.Builds(ctx, &wire.BuildsRequest{Id: id})
	if err != nil {
		return "", err
	}
	later := page.GetBuilds()[0]
	page, err = farm.Builds(ctx, &wire.BuildsRequest{
		EarlierThan: id, Limit: buildsPerPage,
		User: later.GetRequest().GetUser(), File: later.GetSource().GetFile(), Target: later.GetRequest().GetTarget(),
	})
	for _, build := range page.GetBuilds() {
		if build.GetState() != wire.StateAccepted && build.GetId() != id &&
			(build.GetRequest().GetTarget() == nil) == (later.GetRequest().GetTarget() == nil) {
			return build.GetId(), nil
		}
	}
	return "", err
}

type compareView struct {
	pair
	Problem    string // with the ids
	Comparison *comparison
	Warning    string
	Phases     []phaseRow
	Legs       []compare.Leg
	Changes    excerpt[compare.Change]
	Next       int // the place of the first change that is left out
}

type phaseRow struct {
	Name          string
	First, Second int64
}

func (d *Dashboard) compare(r *http.Request, _ *health) (view compareView, err error) {
	view.pair = pair{strings.TrimSpace(r.FormValue("first")), strings.TrimSpace(r.FormValue("second"))}
	if view.First == "" && view.Second != "" && client.CheckID(view.Second) == nil {
		view.First, err = d.ask.earlier(view.Second)
	}
	if err == nil && (view.First == "" || view.Second == "") {
		view.Problem = "Give the ids of two finished builds."
		return view, nil
	}
	if err = cmp.Or(err, client.CheckID(view.First), client.CheckID(view.Second)); err == nil {
		view.Comparison, err = d.ask.compare(view.pair)
	}
	if isBadInput(err) {
		view.Problem, err = reasonOf(err), nil
	}
	c := view.Comparison
	if c == nil {
		return view, err
	}
	if timeline.Lost(c.Builds[0]) || timeline.Lost(c.Builds[1]) {
		view.Warning = timeline.LostWarning
	}
	for phase, took := range c.Times.Totals[0] {
		view.Phases = append(view.Phases, phaseRow{timeline.Phase(phase).String(), took, c.Times.Totals[1][phase]})
	}
	skip, _ := strconv.Atoi(r.FormValue("skip")) // or else from the first
	skip = min(max(skip, 0), len(c.changes))
	view.Legs, view.Changes = first(maxLegRows, c.Times.Legs).Rows, first(maxChangeRows, c.changes[skip:])
	view.Next = skip + len(view.Changes.Rows)
	return view, nil
}
