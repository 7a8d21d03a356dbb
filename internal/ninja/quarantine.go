package ninja

import (
	"context"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// dropQuarantined puts out of date each edge whose outputs came from an entry that is now in quarantine.
func (p *Project) dropQuarantined(ctx context.Context) error {
	users := map[step.ID][]*state.Record{}
	for _, record := range p.state.Records {
		if record.Remote && record.Command != 0 {
			users[record.Entry] = append(users[record.Entry], record)
		}
	}
	if len(users) == 0 || p.offline {
		return nil
	}
	newest, held, err := p.farm.Barred(ctx, p.state.Quarantine, slices.Collect(maps.Keys(users)))
	if err != nil {
		return err
	}
	for _, id := range held {
		for _, record := range users[id] {
			record.Command = 0
		}
	}
	p.state.Quarantine, p.state.Changed = newest, p.state.Changed || newest != p.state.Quarantine
	return nil
}
