package fleet

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
)

// A fleet has the builders of one cell, and a census of each other cell's. A Pool's Members, Slots and Holds are of
// this cell alone. All that a Platform says is of the whole farm.

// A Group is some builders of another cell.
type Group struct {
	message.BuilderGroup
	Cell int
}

// Size returns the most that one step may have on one of them.
func (g *Group) Size() Size { return Size{g.Slots, g.Memory, g.Disk} }

func (g *Group) impaired() bool { return g.Troubles&message.Impaired != 0 }

// Census describes this cell's builders.
func (f *Fleet[B, P]) Census() *message.Census {
	census, places := &message.Census{}, map[message.BuilderKind]int{}
	for _, b := range f.roster {
		if f.isLongGone(b) {
			continue
		}
		kind := f.kindOf(b)
		if _, listed := places[kind]; !listed {
			places[kind], census.Groups = len(census.Groups), append(census.Groups, message.BuilderGroup{BuilderKind: kind})
		}
		census.Groups[places[kind]].Count++
	}
	for _, name := range slices.Sorted(maps.Keys(f.platforms)) {
		if change := f.platforms[name].ownChange; change.Description != "" {
			census.Changes = append(census.Changes, change)
		}
	}
	return census
}

func (f *Fleet[B, P]) kindOf(b *Builder[B, P]) message.BuilderKind {
	if b.platform == nil {
		return message.BuilderKind{
			Platform: b.seen.GetPlatform(), Slots: b.Slots, Memory: b.seen.GetStepMemory(), Disk: b.disk(),
		}
	}
	reading := b.image == (content.Digest{})
	return message.BuilderKind{
		Platform: b.platform.Name, Image: b.image, Slots: b.Slots, Memory: b.stepMemory, Disk: b.disk(),
		Working: b.Pool != nil, Troubles: b.troubles(), Slowness: int8(2 * math.Max(b.punctuality.slowness(), 0)),
		Unsettling: reading && f.now-b.changed < settleWithin, Rereading: reading && b.willWork(),
		Finishing:   f.isFinishing(b),
		SlowTraffic: f.trafficToCompare(b), MeasuredRate: f.measuredRate(b),
	}
}

// SetCensus takes another cell's, or nil if nothing is known of that cell any longer.
func (f *Fleet[B, P]) SetCensus(cell int, census *message.Census) {
	earlier := cmp.Or(f.censuses[cell], &message.Census{})
	f.censuses[cell], census = census, cmp.Or(census, &message.Census{})
	ofCell := func(g Group) bool { return g.Cell == cell }
	for _, p := range f.Pools {
		p.Elsewhere = slices.DeleteFunc(p.Elsewhere, ofCell)
	}
	for _, p := range f.platforms {
		p.elsewhere = slices.DeleteFunc(p.elsewhere, ofCell)
	}
	for _, group := range census.Groups {
		g, platform := Group{group, cell}, f.platform(group.Platform)
		if platform.elsewhere = append(platform.elsewhere, g); g.Working {
			p := f.Pool(g.Platform, g.Image)
			p.Elsewhere = append(p.Elsewhere, g)
		}
	}
	for _, change := range census.Changes {
		if p := f.platform(change.Platform); !slices.Contains(earlier.Changes, change) {
			p.LastChange, p.ChangedFile = change.Description, change.File
		}
	}
	f.placer.Elsewhere = 0
	for _, p := range f.Pools {
		builders, _ := countElsewhere(p.Elsewhere, func(*Group) bool { return true })
		f.placer.Elsewhere += builders
	}
	for _, name := range slices.Sorted(maps.Keys(f.platforms)) {
		f.reconsiderImage(f.platforms[name])
	}
}

// countElsewhere returns how many of the groups' builders pass a test, and the slots of the largest of those.
func countElsewhere(groups []Group, test func(*Group) bool) (builders, widest int) {
	for i := range groups {
		if g := &groups[i]; test(g) {
			builders, widest = builders+g.Count, max(widest, g.Slots)
		}
	}
	return builders, widest
}

func anyElsewhere(groups []Group, test func(*Group) bool) bool {
	builders, _ := countElsewhere(groups, test)
	return builders > 0
}

// HoldersIn returns how many of another cell's members are large enough for a step.
func (p *Pool[B, P]) HoldersIn(cell int, need Size) int {
	builders, _ := countElsewhere(p.Elsewhere, func(g *Group) bool { return g.Cell == cell && g.Size().Holds(need) })
	return builders
}

// SlotsIn returns another cell's slots.
func (p *Pool[B, P]) SlotsIn(cell int) (slots int) {
	for i := range p.Elsewhere {
		if g := &p.Elsewhere[i]; g.Cell == cell {
			slots += g.Slots * g.Count
		}
	}
	return slots
}

// FarmMembers returns the number of Members in all cells.
func (p *Pool[B, P]) FarmMembers() int {
	builders, _ := countElsewhere(p.Elsewhere, func(*Group) bool { return true })
	return len(p.Members) + builders
}

// FarmSlots is Slots for all cells.
func (p *Pool[B, P]) FarmSlots() int {
	slots := p.Slots
	for i := range p.Elsewhere {
		slots += p.Elsewhere[i].Slots * p.Elsewhere[i].Count
	}
	return slots
}

// FarmHolds is Holds for all cells.
func (p *Pool[B, P]) FarmHolds(need Size) bool {
	return p.Holds(need) || anyElsewhere(p.Elsewhere, func(g *Group) bool { return g.Size().Holds(need) })
}

// FarmWidest is Widest for all cells.
func (p *Pool[B, P]) FarmWidest() int {
	_, widest := countElsewhere(p.Elsewhere, func(*Group) bool { return true })
	return max(p.Widest, widest)
}

// FarmMostMemory is MostMemory for all cells.
func (p *Pool[B, P]) FarmMostMemory(need Size) int64 {
	most := p.MostMemory(need)
	for i := range p.Elsewhere {
		if size := p.Elsewhere[i].Size(); size.Holds(need) {
			most = max(most, size.Memory)
		}
	}
	return most
}
