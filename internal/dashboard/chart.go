package dashboard

import (
	"math"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A chart has a column for each stretch of time. Its width is 1,000, and its height is in its own unit.
type chart struct {
	ID, Title, Unit string
	Series          []series // the hindmost first
	Top, Middle     int64
	Columns         []column
	Times           []string // evenly spread, from the left edge to the right
}

type series struct {
	Name, Ink string
	of        func(*wire.UsagePoint) float64
}

type column struct {
	Time     int64
	X, Width float64
	Values   []float64 // of each series
}

func newChart(id, title, unit string, usage *wire.FarmUsage, points []*wire.UsagePoint, all ...series) chart {
	const width, timesShown = 1000, 5
	c := chart{ID: id, Title: title, Unit: unit, Series: all}
	length, highest := max(usage.GetUntil()-usage.GetSince(), 1), 0.0
	scale := width / float64(length)
	for _, p := range points {
		next := column{Time: p.GetTime(), X: float64(p.GetTime()-usage.GetSince()) * scale}
		next.Width = float64(p.GetLength()) * scale
		for _, s := range all {
			next.Values, highest = append(next.Values, s.of(p)), max(highest, s.of(p))
		}
		c.Columns = append(c.Columns, next)
	}
	c.Middle = roundUp(highest / 2)
	c.Top = 2 * c.Middle
	layout := "15:04:05"
	if wire.Micros(length) > 12*time.Hour {
		layout = "Mon 15:04"
	}
	for i := range int64(timesShown) {
		c.Times = append(c.Times, time.UnixMicro(usage.GetSince()+length*i/(timesShown-1)).Format(layout))
	}
	return c
}

// roundUp returns the least whole number with one significant digit that is at least value, and at least 1.
func roundUp(value float64) int64 {
	const slack = 1e-6 // for a mean that should be whole
	value = max(value-slack, 1)
	unit := math.Pow(10, math.Floor(math.Log10(value)))
	return int64(math.Ceil(value/unit) * unit)
}
