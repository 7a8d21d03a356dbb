package message

import (
	"maps"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A Demand sums up some steps, or builders.
type Demand struct{ Count, Slots, Mebibytes int64 }

// Add takes so many more of one size.
func (d *Demand) Add(count, slots int, memory int64) {
	d.Plus(Demand{int64(count), int64(count * slots), int64(count) * (memory >> 20)})
}

// Plus takes another sum.
func (d *Demand) Plus(more Demand) {
	d.Count, d.Slots, d.Mebibytes = d.Count+more.Count, d.Slots+more.Slots, d.Mebibytes+more.Mebibytes
}

// A PlatformLoad is a part of a platform's builders and steps.
type PlatformLoad struct {
	Platform                          string
	Builders, Busy, Waiting, Stranded Demand
}

// buildersWanted returns how many of the present mean size would run all steps at once. Without any, their size is
// unknown, so one is wanted first. Steps that are too large for the present ones are no reason for more of them.
func (l *PlatformLoad) buildersWanted() int64 {
	if l.Builders.Count == 0 {
		return min(l.Waiting.Count+l.Stranded.Count, 1)
	}
	wanted := func(needed, have int64) float64 {
		return math.Ceil(float64(needed) * float64(l.Builders.Count) / float64(max(have, 1)))
	}
	return int64(max(wanted(l.Busy.Slots+l.Waiting.Slots, l.Builders.Slots),
		wanted(l.Busy.Mebibytes+l.Waiting.Mebibytes, l.Builders.Mebibytes)))
}

// SumLoads adds up the parts of each platform, and returns them by name.
func SumLoads(parts []PlatformLoad) (listed []*wire.PlatformLoad) {
	sums := map[string]PlatformLoad{}
	for _, part := range parts {
		l := sums[part.Platform]
		l.Builders.Plus(part.Builders)
		l.Busy.Plus(part.Busy)
		l.Waiting.Plus(part.Waiting)
		l.Stranded.Plus(part.Stranded)
		sums[part.Platform] = l
	}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		l := sums[name]
		listed = append(listed, &wire.PlatformLoad{
			Platform: []byte(name), Slots: l.Builders.Slots, Busy: l.Busy.Slots,
			Waiting: l.Waiting.Count + l.Stranded.Count, Stranded: l.Stranded.Count, BuildersWanted: l.buildersWanted(),
		})
	}
	return listed
}
