package dashboard

import (
	"net/http"
	"strconv"

	"github.com/quarrylabs/quarry/internal/wire"
)

type usageView struct {
	*wire.FarmUsage
	Minutes     int64
	Busy, Queue chart
	Tables      []stepTable
}

// A chart has a column for each stretch of time.
type chart struct {
	ID, Title, Ink string
	Top            float64
	Columns        []column
}

type column struct {
	Time         int64
	Value, Limit float64
}

type stepTable struct {
	ID, Title, Heading string
	Timed              bool // its figures are durations
	Rows               []*wire.StepUsage
}

func (c *chart) add(next column) {
	c.Columns, c.Top = append(c.Columns, next), max(c.Top, next.Value, next.Limit, 1)
}

func (d *Dashboard) usage(r *http.Request, _ *health) (usageView, error) {
	minutes, err := strconv.ParseInt(r.FormValue("minutes"), 10, 64)
	if err != nil {
		minutes = 60
	}
	usage, err := d.ask.usage(minutes)
	view := usageView{
		FarmUsage: usage, Minutes: minutes,
		Busy:  chart{ID: "busy", Title: "Busy slots", Ink: "running"},
		Queue: chart{ID: "waiting", Title: "Waiting steps", Ink: "staging"},
		Tables: []stepTable{
			{"slowest", "Slowest steps", "Longest run", true, usage.GetSlowest()},
			{"failing", "Steps that failed most", "Failures", false, usage.GetFailing()},
			{"flaky", "Flakiest steps", "Passes at a later attempt", false, usage.GetFlaky()},
		},
	}
	for _, point := range usage.GetPoints() {
		view.Busy.add(column{point.GetTime(), point.GetBusy(), point.GetSlots()})
		view.Queue.add(column{Time: point.GetTime(), Value: point.GetWaiting()})
	}
	return view, err
}
