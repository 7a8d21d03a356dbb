package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Bearing says what a cluster can lose at once, disks included, and go on with all its data.
type Bearing struct {
	Zone bool   // any one zone
	Text string // a sentence, which says why it is no more
}

// Bearing judges the layout, given the members that count as lost already.
func (m Members) Bearing(lost ...string) Bearing {
	m = m.Explicit()
	isLost := func(member Member) bool { return slices.Contains(lost, member.Name) }
	needed := slices.Concat(m.Voters(), m.HoldingCaches())
	if first := slices.IndexFunc(needed, isLost); first >= 0 {
		return Bearing{Text: fmt.Sprintf("%s counts as lost until it is up and synced, so the cluster bears less than usual.",
			needed[first].Name)}
	}
	obstacle := m.zoneObstacle()
	if obstacle == "" {
		return Bearing{true, "The cluster bears the loss of any one zone."}
	}
	var borne []string
	if minority := (len(m.Voters()) - 1) / 2; minority > 0 {
		borne = append(borne, fmt.Sprintf("%d of its %d voting schedulers", minority, len(m.Voters())))
	}
	if len(m.ServingCaches()) > 2 {
		borne = append(borne, "one cache node")
	}
	if borne == nil {
		return Bearing{Text: "The cluster needs all its schedulers and cache nodes: it takes three of each to bear a loss."}
	}
	return Bearing{Text: fmt.Sprintf("The cluster bears the loss of %s, but not of a zone: %s.",
		strings.Join(borne, " and "), obstacle)}
}

// zoneObstacle says why the loss of some zone could cost data or stop the cluster, or "".
func (m Members) zoneObstacle() string {
	needed := slices.Concat(m.Caches, m.Voters())
	witnesses := slices.DeleteFunc(slices.Clone(m.Caches), func(cache Member) bool {
		return !slices.Contains(m.Witnesses, cache.Name)
	})
	switch bare := slices.IndexFunc(needed, func(member Member) bool { return member.Zone == "" }); {
	case Domains(needed, true)[""] == len(needed):
		return "its nodes have no zones"
	case bare >= 0:
		return needed[bare].Name + " has no zone"
	case !m.Zoned():
		return fmt.Sprintf("its cache nodes are in fewer than %d zones", MinZones)
	}
	obstacle := cmp.Or(crowded(m.Voters(), "voting schedulers"), crowded(witnesses, "witnesses"))
	if obstacle == "" && !m.Spread {
		return "its content has yet to be copied across the zones"
	}
	return obstacle
}

// crowded says which zone has half of the members or more, or "".
func crowded(members []Member, what string) string {
	counts := Domains(members, true)
	for _, zone := range slices.Sorted(maps.Keys(counts)) {
		if 2*counts[zone] >= len(members) {
			return fmt.Sprintf("%s has %d of the %d %s", zone, counts[zone], len(members), what)
		}
	}
	return ""
}
