package monitor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A process is one node, so its loops share one metric.
var loopsBusy = prometheus.NewCounterVec(prometheus.CounterOpts{
	Name: "quarry_loop_busy_seconds_total",
	Help: "The time for which a loop had work, less its syncs. It is full when this grows by 1 a second.",
}, []string{"loop"})

// A Loop times a goroutine that takes all the events of one part of a node in turn.
type Loop struct{ busy prometheus.Counter }

// NewLoop returns the timer of the loop with that name, which goes on from the time of any earlier one.
func NewLoop(name string) Loop { return Loop{loopsBusy.WithLabelValues(name)} }

// Worked counts the time since the loop woke. Call it just before the loop waits again.
func (l Loop) Worked(woke time.Time) { l.busy.Add(max(time.Since(woke), 0).Seconds()) }
