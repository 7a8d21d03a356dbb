package dispatcher

import (
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/message"
)

// Recipes can name any platforms. Those that no builder has had count under the empty name, past these bounds.
const maxUnknownListed, maxListedName = 32, 200

type demand = message.Demand

// countDemand takes t out of its pool's demand before its state, pool, need or priority changes, and adds it after.
func (t *task) countDemand(sign int) {
	switch {
	case t.lent: // its home cell counts it
	case t.state == parked:
		t.pool.Work.stranded.Add(sign, t.need.Slots, t.need.Memory)
	case t.state.waiting():
		t.pool.Work.demand.Add(sign, t.need.Slots, t.need.Memory)
		t.pool.Work.aboveBatch += sign * count(t.aboveBatch > 0)
	}
}

// Loads returns this cell's parts of the platforms' loads.
func (in *inspector) Loads() (parts []message.PlatformLoad) {
	listed := map[string]bool{}
	for name := range in.Fleet.Known() {
		listed[name], parts = true, append(parts, message.PlatformLoad{Platform: name})
	}
	most := len(listed) + maxUnknownListed
	for _, p := range in.Fleet.Pools {
		name := p.Platform.Name
		if !listed[name] && (len(listed) >= most || len(name) > maxListedName || !utf8.ValidString(name)) {
			name = ""
		}
		part := message.PlatformLoad{Platform: name, Waiting: p.Work.demand, Stranded: p.Work.stranded}
		for _, b := range p.Members {
			part.Builders.Add(1, b.Slots, b.Memory())
			part.Busy.Add(1, b.Used, b.Memory()-b.Room().Memory)
		}
		listed[name], parts = true, append(parts, part)
	}
	return parts
}
