package state

import (
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (a *application) noteStop(stop *wire.StepStopped) Outcome {
	if stop.GetTimes() == 0 && stop.GetFailedRuns() == 0 && stop.GetHandBacks() == 0 {
		return remove(a, disk.PrefixStops, a.stops, string(stop.GetId()))
	}
	return put(a, disk.PrefixStops, a.stops, string(stop.GetId()), stop)
}

// Stops returns the steps that have been stopped, have failed or were handed back, and that builds may still wait for.
func (s *State) Stops() []*wire.StepStopped {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return sortedValues(s.stops)
}
