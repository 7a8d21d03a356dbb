package dashboard

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	maxLongestRows = 20
	maxPathRows    = 200
)

// A timelineJSON is what timeline.js draws. Times are microseconds since the build was accepted.
type timelineJSON struct {
	Ended bool       `json:"ended"`
	Now   int64      `json:"now"`
	Spans []spanJSON `json:"spans"`
	Path  []int32    `json:"path,omitempty"`
}

type spanJSON struct {
	Name    string  `json:"name"`
	ID      string  `json:"id"`
	State   string  `json:"state"`
	Builder string  `json:"builder,omitempty"`
	Lost    bool    `json:"lost,omitempty"`
	Wanted  int64   `json:"wanted"`
	Phases  []int64 `json:"phases"` // from timeline.Queue on
}

func (d *Dashboard) loadTimeline(r *http.Request) (buildStage, *wire.BuildTimeline, error) {
	stage, err := d.stage(r)
	if err != nil {
		return stage, nil, err
	}
	build, err := d.ask.timeline(stage)
	return stage, build, err
}

func (d *Dashboard) timeline(r *http.Request, _ *health) (timelineJSON, error) {
	stage, build, err := d.loadTimeline(r)
	view := timelineJSON{Ended: stage.ended, Now: build.GetNow(), Spans: make([]spanJSON, len(build.GetSpans())), Path: build.GetCriticalPath()}
	names := timeline.NamesOf(build)
	for i, s := range build.GetSpans() {
		phases := phasesOf(s, build)
		view.Spans[i] = spanJSON{name(names.Of(s)), shortID(s.GetId()), s.GetState(), name(s.GetBuilder()), s.GetCoarse(), s.GetWanted(), phases[timeline.Queue:]}
	}
	return view, err
}

func phasesOf(span *wire.Span, build *wire.BuildTimeline) timeline.Phases {
	return timeline.Divide(span, span.GetWanted(), build.GetNow())
}

// A listingView is the table of steps below the chart.
type listingView struct {
	excerpt[stepRow]
	Build, Title, Warning string
	Total                 []string // of the critical path
	Sought                string
	Next                  int64 // matches to skip for the next page
}

type stepRow struct {
	Name, Label, ID, Builder string
	Cells                    []string // nil if the build did not wait for it
	Namesake                 bool     // another row has its name
}

func rowOf(names *timeline.Names, span *wire.Span, phases timeline.Phases) stepRow {
	return stepRow{
		Name: string(span.GetName()), Label: names.Label(span), ID: shortID(span.GetId()),
		Builder: span.GetBuilder(), Cells: phases.Cells(),
	}
}

func (d *Dashboard) listing(r *http.Request, _ *health) (listingView, error) {
	stage, build, err := d.loadTimeline(r)
	view, sought := listingView{Build: stage.id}, strings.TrimSpace(r.FormValue("find"))
	if timeline.Lost(build) {
		view.Warning = timeline.LostWarning
	}
	onBuilder := slices.DeleteFunc(slices.Clone(build.GetSpans()), func(span *wire.Span) bool {
		return span.GetLeased() == 0 || sought != "" && span.GetBuilder() != sought
	})
	switch {
	case err != nil:
	case sought != "" && len(onBuilder) > 0:
		view.Title, view.excerpt = "Longest steps on "+name(sought), longest(onBuilder, build)
	case sought != "":
		var found *wire.SearchResult
		skip, _ := strconv.ParseInt(r.FormValue("skip"), 10, 64) // or else from the first
		skip = max(skip, 0)
		found, err = d.ask.search(search{stage, sought, skip})
		view.Title, view.excerpt = "Steps that match", matches(found, build)
		view.Sought, view.Next, view.More = sought, skip+int64(len(view.Rows)), max(view.More-skip, 0)
	case len(build.GetCriticalPath()) > 0:
		legs, total := timeline.CriticalPath(build)
		if view.Title, view.Total = "Critical path", total.Cells(); len(legs) > maxPathRows {
			view.Title, legs = "The end of the critical path", legs[len(legs)-maxPathRows:]
		}
		names := timeline.NamesOf(build)
		for _, leg := range legs {
			view.Rows = append(view.Rows, rowOf(names, leg.Span, leg.Phases))
		}
	case len(onBuilder) > 0:
		view.Title, view.excerpt = "Longest steps", longest(onBuilder, build)
	}
	return view, err
}

func longest(spans []*wire.Span, build *wire.BuildTimeline) (rows excerpt[stepRow]) {
	busy := func(span *wire.Span) int64 {
		return cmp.Or(span.GetEnded(), build.GetNow()) - max(span.GetLeased(), span.GetWanted())
	}
	slices.SortStableFunc(spans, func(a, b *wire.Span) int { return cmp.Compare(busy(b), busy(a)) })
	shown, names := first(maxLongestRows, spans), timeline.NamesOf(build)
	for _, span := range shown.Rows {
		rows.Rows = append(rows.Rows, rowOf(names, span, phasesOf(span, build)))
	}
	rows.More = shown.More
	return rows
}

func matches(found *wire.SearchResult, build *wire.BuildTimeline) (rows excerpt[stepRow]) {
	spans := make(map[timeline.Key]*wire.Span, len(build.GetSpans()))
	for _, span := range build.GetSpans() {
		spans[timeline.KeyOf(span.GetId())] = span
	}
	named, names := map[string]int{}, new(timeline.Names)
	for _, line := range found.GetSteps() {
		named[string(line.GetName())]++
		names.Add(string(line.GetRoute()), string(line.GetName()))
	}
	for _, line := range found.GetSteps() {
		row := stepRow{ID: shortID(line.GetId()), Builder: line.GetEntry().GetBuilder()}
		how := line.GetHow()
		if span := spans[timeline.KeyOf(line.GetId())]; span != nil {
			row, how = rowOf(names, span, phasesOf(span, build)), span.GetState()
		}
		// The span may carry the name of another step of the same identity.
		row.Name, row.Namesake = string(line.GetName()), named[string(line.GetName())] > 1
		row.Label = names.Label(&wire.Span{Name: line.GetName(), Route: line.GetRoute(), State: how, Coarse: spans[timeline.KeyOf(line.GetId())].GetCoarse()})
		rows.Rows = append(rows.Rows, row)
	}
	rows.More = found.GetTotal() - int64(len(rows.Rows))
	return rows
}
