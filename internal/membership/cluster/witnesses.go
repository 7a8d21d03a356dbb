package cluster

import "slices"

const (
	// MaxWitnesses of the cache nodes witness the ledger, unless they are in zones.
	MaxWitnesses = 5
	// zoneWitnesses in each of three zones leave none with half while one is replaced. Five in all would not.
	zoneWitnesses = 2
)

// Under a list that is Zoned, no zone should have half of the witnesses. So each has up to two if that makes five or
// six in all, and otherwise one. A leader gets there one witness at a time,
// and drops one only to make room, or last.

// WitnessLimit returns how many witnesses the list may have.
func (m Members) WitnessLimit() int {
	if m.Zoned() {
		return MinZones * zoneWitnesses
	}
	return MaxWitnesses
}

// witnessShare returns how many witnesses one failure domain may have.
func (m Members) witnessShare() int {
	room := 0
	for _, nodes := range Domains(m.ServingCaches(), m.Zoned()) {
		room += min(nodes, zoneWitnesses)
	}
	if room >= MaxWitnesses {
		return zoneWitnesses
	}
	return 1
}

// servingCaches returns those that are witnesses, or else those that are not.
func (m Members) servingCaches(witness bool) []Member {
	return slices.DeleteFunc(m.ServingCaches(), func(cache Member) bool {
		return slices.Contains(m.Witnesses, cache.Name) != witness
	})
}

// SpareWitnesses returns the cache nodes that could be the next witness, if there is room for one or a surplus one
// could make it.
func (m Members) SpareWitnesses() []string {
	if len(m.Witnesses) >= m.WitnessLimit() && len(m.SurplusWitnesses()) == 0 {
		return nil
	}
	zoned, share := m.Zoned(), m.witnessShare()
	taken := Domains(m.servingCaches(true), zoned)
	return names(slices.DeleteFunc(m.servingCaches(false), func(cache Member) bool {
		return taken[cache.Domain(zoned)] >= share
	}))
}

// SurplusWitnesses returns the witnesses of the zones that have more than their share. Under zones it adds those
// that are draining, if three others stay: their zone may have half of all, and a drain can take hours.
func (m Members) SurplusWitnesses() []string {
	zoned, share := m.Zoned(), m.witnessShare()
	taken := Domains(m.servingCaches(true), zoned)
	surplus := names(slices.DeleteFunc(m.servingCaches(true), func(cache Member) bool {
		return taken[cache.Domain(zoned)] <= share
	}))
	if zoned && len(m.Witnesses) > MinZones {
		return append(without(m.Witnesses, names(m.ServingCaches())), surplus...)
	}
	return surplus
}

// foundingWitnesses returns the first cache nodes that fit.
func (m Members) foundingWitnesses() (witnesses []string) {
	zoned, share, taken := m.Zoned(), m.witnessShare(), map[string]int{}
	for _, cache := range m.Caches {
		if taken[cache.Domain(zoned)]++; taken[cache.Domain(zoned)] <= share && len(witnesses) < m.WitnessLimit() {
			witnesses = append(witnesses, cache.Name)
		}
	}
	return witnesses
}
