package oracle

import (
	"math"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// A Run is the one that made a step's entry on a real farm. Its times count from the start of a build that needed it.
type Run struct {
	Started, Recorded time.Duration
	FailedBefore      int // attempts
}

// PathWithReruns is the critical path of a real build that met faults, given its steps' runs by name, and the times at
// which builders went away. It differs from the perfect farm's in three ways:
//
//   - Of a step that had started for another build, it counts what was really left of the nominal duration.
//   - Each failed attempt counts in full.
//   - A step that was ready before builders went away, and started after that, is taken to have been lost with them.
//     Its time until then counts, up to one duration. The time that the farm took to start it again does not.
//
// No step is taken to start later than it really did. A run that was slow, or was ended for its memory, earns nothing.
func (o *Oracle) PathWithReruns(forecast Forecast, runs map[string]Run, losses []time.Duration) time.Duration {
	type end struct{ allowed, real time.Duration }
	after := func(ready end, name string, duration time.Duration) end {
		run, ran := runs[name]
		if !ran {
			return ready
		}
		begins := ready.allowed + time.Duration(run.FailedBefore)*duration
		for _, loss := range losses {
			if ready.real < loss && loss <= run.Started {
				begins = max(begins, min(loss, begins+duration))
			}
		}
		return end{max(ready.allowed, min(begins, run.Started)+duration), run.Recorded}
	}
	const always = math.MinInt64 // another build may have had the step ready long before
	configured := after(end{}, string(plan.Configure), forecast.Configure).allowed
	path, bySlot := configured, make([]end, len(o.values))
	for slot := range bySlot {
		bySlot[slot].real = always
	}
	for _, n := range o.graph.nodes {
		ready := end{configured, always}
		if n.after >= 0 {
			ready = bySlot[n.after]
		}
		for _, slot := range n.inputs {
			ready = end{max(ready.allowed, bySlot[slot].allowed), max(ready.real, bySlot[slot].real)}
		}
		ends := after(ready, n.Name, n.Duration)
		for i := range 1 + len(n.Outputs) {
			bySlot[int(n.slot)+i] = ends
		}
		path = max(path, ends.allowed)
	}
	return path
}
