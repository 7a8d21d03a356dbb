package placement

import "slices"

// Builders on one machine share its link, its disk and often its cores. So a heavy step counts its neighbours there.
type machine struct {
	id       uint64
	builders []*Builder
}

// neighbourShare says how much less a neighbour's bulky step is in the way than one on the same core.
const neighbourShare = 4

// fetchedShare says how much less it is in the way once the inputs have come. The two then share no link, and read
// their files several times as fast as they were fetched. More would drive steps from the builders that were booked.
const fetchedShare = 8

// SetMachine says which builders share one. A builder with the id 0 is taken to be alone.
func (p *Placer) SetMachine(b *Builder, id uint64) {
	old := b.machine
	if old != nil && old.id == id || old == nil && id == 0 {
		return
	}
	if b.machine = nil; old != nil {
		old.builders = slices.DeleteFunc(old.builders, func(other *Builder) bool { return other == b })
		if len(old.builders) == 0 {
			delete(p.machines, old.id)
		}
	}
	if id != 0 {
		if p.machines[id] == nil {
			p.machines[id] = &machine{id: id}
		}
		b.machine = p.machines[id]
		b.machine.builders = append(b.machine.builders, b)
	}
}

// HasOtherMachine reports whether some builder is not known to share b's machine.
func (p *Placer) HasOtherMachine(b *Builder) bool {
	return b.machine == nil || len(b.machine.builders) < p.builders
}

// neighbours counts the bulky steps that the other builders of b's machine have or expect, and those of them that fetch.
// It gives 0 if there is no other machine, which they might send a step to.
func (p *Placer) neighbours(b *Builder) (bulky, fetching int) {
	if b.machine == nil || !p.HasOtherMachine(b) {
		return 0, 0
	}
	for _, other := range b.machine.builders {
		if other != b {
			if bulky += other.bulkyRuns + other.bulkyBookings; other.fetchedAt > p.now || len(other.prefetches) > 0 {
				fetching++
			}
		}
	}
	return bulky, fetching
}
