package dispatcher

import (
	"maps"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Recipes can name any platforms. Those that no builder has had count under the empty name, past these bounds.
const maxUnknownListed, maxListedName = 32, 200

// A demand sums up some steps, or builders.
type demand struct{ count, slots, mebibytes int64 }

func (d *demand) add(count, slots int, memory int64) {
	d.plus(demand{int64(count), int64(count * slots), int64(count) * (memory >> 20)})
}

func (d *demand) plus(more demand) {
	d.count, d.slots, d.mebibytes = d.count+more.count, d.slots+more.slots, d.mebibytes+more.mebibytes
}

// countDemand takes t out of its pool's demand before its state, pool or need changes, and adds it afterwards.
func (t *task) countDemand(sign int) {
	if t.state == parked {
		t.pool.Work.stranded.add(sign, t.need.Slots, t.need.Memory)
	} else if t.state.waiting() {
		t.pool.Work.demand.add(sign, t.need.Slots, t.need.Memory)
	}
}

type platformLoad struct{ builders, busy, waiting, stranded demand }

// buildersWanted returns how many of the present mean size would run all steps at once. Without any, their size is
// unknown, so one is wanted first. Steps that are too large for the present ones are no reason for more of them.
func (l *platformLoad) buildersWanted() int64 {
	if l.builders.count == 0 {
		return min(l.waiting.count+l.stranded.count, 1)
	}
	wanted := func(needed, have int64) float64 {
		return math.Ceil(float64(needed) * float64(l.builders.count) / float64(max(have, 1)))
	}
	return int64(max(wanted(l.busy.slots+l.waiting.slots, l.builders.slots),
		wanted(l.busy.mebibytes+l.waiting.mebibytes, l.builders.mebibytes)))
}

func (in *inspector) platformLoads() (listed []*wire.PlatformLoad) {
	loads := map[string]*platformLoad{}
	for name := range in.Fleet.Known() {
		loads[name] = &platformLoad{}
	}
	most := len(loads) + maxUnknownListed
	for _, p := range in.Fleet.Pools {
		name := p.Platform.Name
		if loads[name] == nil && (len(loads) >= most || len(name) > maxListedName || !utf8.ValidString(name)) {
			name = ""
		}
		if loads[name] == nil {
			loads[name] = &platformLoad{}
		}
		l := loads[name]
		l.waiting.plus(p.Work.demand)
		l.stranded.plus(p.Work.stranded)
		for _, b := range p.Members {
			l.builders.add(1, b.Slots, b.Memory())
			l.busy.add(1, b.Used, b.Memory()-b.Room().Memory)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(loads)) {
		l := loads[name]
		listed = append(listed, &wire.PlatformLoad{
			Platform: []byte(name), Slots: l.builders.slots, Busy: l.busy.slots,
			Waiting: l.waiting.count + l.stranded.count, Stranded: l.stranded.count, BuildersWanted: l.buildersWanted(),
		})
	}
	return listed
}
