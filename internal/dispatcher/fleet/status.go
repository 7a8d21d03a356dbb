package fleet

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Builders describes the builders that have not been away for forgetAfter.
func (f *Fleet[B, P]) Builders() []*wire.NodeStatus {
	statuses := make([]*wire.NodeStatus, 0, len(f.roster))
	for _, b := range f.roster {
		if f.isLongGone(b) {
			continue
		}
		draining := b.draining || b.leaving && b.connection != 0
		status := &wire.NodeStatus{
			Name: b.Name, Slots: int32(b.Slots), Executions: b.executions, State: wire.DrainState(draining, draining && f.unfinished(b) == ""),
			Zone: b.zone, Cell: int32(f.cell) + 1,
		}
		if status.Up = b.connection != 0 && f.now-b.heard <= QuietAfter; status.GetUp() {
			status.Problem = b.whyIdle()
			status.Platform, status.Busy = []byte(b.platform.Name), int32(b.Used)
			if status.Synced = status.GetProblem() == ""; status.GetSynced() && b.punctuality.limited {
				status.Problem = "it is slow: its steps take far longer than on other builders"
			} else if status.GetSynced() && b.credit.rests {
				status.Problem = "it rests: steps that fail there pass on other builders"
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (b *Builder[B, P]) whyIdle() string {
	switch {
	case b.problem != "":
		return b.problem
	case b.health.ejected || b.health.cutOff:
		return b.health.impairment
	case b.image == (content.Digest{}):
		return "it is reading its system directories"
	case b.image != b.platform.Image:
		return wire.OtherImage
	case b.health.resting:
		return "it rests after a fault"
	}
	return ""
}
