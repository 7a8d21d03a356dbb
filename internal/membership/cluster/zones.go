package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// A failure domain is what the cluster expects to lose at once: a node, or a zone. A list moves from one to the other
// in two revisions.
//
//   - Under a list that is Zoned, a write needs copies in two zones. Older blobs may still be in one.
//   - A list is Spread only if every cache node has since copied its share of those, under the same zones. Only then
//     may anybody conclude something from the absence of a blob outside one zone.
//
// Next clears Spread whenever the zones change. A founding list is never Spread, since it may come with old content.

// MinZones lets a write find two zones while one is lost.
const MinZones = 3

var zoneName = lazy.Regexp(`^([A-Za-z0-9][A-Za-z0-9._-]{0,62})?$`)

// ValidateZone returns an error unless zone is empty or a name.
func ValidateZone(zone string) error {
	if !zoneName().MatchString(zone) {
		return fmt.Errorf("%q cannot name a zone: use up to 63 letters, digits, '.', '_' and '-', "+
			"and begin with a letter or digit", zone)
	}
	return nil
}

// Domain names the member's failure domain: its zone if byZone, and otherwise itself.
func (m Member) Domain(byZone bool) string {
	if byZone {
		return m.Zone
	}
	return m.Name
}

// Domains counts the members in each failure domain.
func Domains(members []Member, byZone bool) map[string]int {
	counts := map[string]int{}
	for _, member := range members {
		counts[member.Domain(byZone)]++
	}
	return counts
}

// Labelled reports whether each of the members has a zone.
func Labelled(members []Member) bool {
	return !slices.ContainsFunc(members, func(member Member) bool { return member.Zone == "" })
}

// Zoned reports whether every cache node has a zone, and those that serve are in enough of them.
func (m Members) Zoned() bool {
	return Labelled(m.Caches) && len(Domains(m.ServingCaches(), true)) >= MinZones
}

// keepsZones reports whether what was in two zones under last still is, and whether writes keep it so.
func (m Members) keepsZones(last Members) bool {
	return last.Zoned() && m.Zoned() && !slices.ContainsFunc(m.Caches, func(now Member) bool {
		return slices.ContainsFunc(last.Caches, func(was Member) bool { return was.Name == now.Name && was.Zone != now.Zone })
	})
}

// Member returns the scheduler or cache node that has a name, in place, or nil.
func (m Members) Member(name string) *Member {
	return cmp.Or(m.Find(trust.RoleScheduler, name), m.Find(trust.RoleCache, name))
}

// DealZones puts members into the zones in turn, but for those that have one.
func DealZones(members []Member, zones []string) {
	for i := range members {
		members[i].Zone = cmp.Or(members[i].Zone, ZoneInTurn(zones, i))
	}
}

// ZoneInTurn returns the zone of a role's node, counting from 0, or "" if there are no zones.
func ZoneInTurn(zones []string, index int) string {
	if len(zones) == 0 {
		return ""
	}
	return zones[index%len(zones)]
}

// NumberedZones returns the usual names of so many zones.
func NumberedZones(count int) (zones []string) {
	for i := range count {
		zones = append(zones, fmt.Sprint("zone-", i+1))
	}
	return zones
}
