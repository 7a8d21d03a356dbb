package builder

import (
	"context"

	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (b *builder) state() *wire.BuilderState {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.table.State()
}

// Unready implements monitor.Subject.
func (b *builder) Unready() string {
	switch state := b.state(); {
	case state.GetProblem() != "":
		return state.GetProblem()
	case state.GetCutOff():
		return state.GetImpairment()
	case len(state.GetImage()) == 0:
		return "it is reading its system directories"
	case state.GetLeaving():
		return "it is leaving"
	case !b.attending.Load():
		return "it hears no leader"
	}
	return ""
}

// Report implements monitor.Subject.
func (b *builder) Report(_ context.Context, scrape monitor.Scrape) {
	state := b.state()
	scrape.Gauge("quarry_builder_slots", "Steps of one CPU that the builder runs at once.", float64(state.GetSlots()))
	scrape.Counter("quarry_builder_executions_total", "Step processes that it has started.", float64(state.GetExecutions()))
	scrape.Counter("quarry_builder_held_up_runs_total", "Those that were void, since they waited for Quarry.",
		float64(b.heldUp.Load()))
}
