package quorum

import (
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// ZoneOf returns the zone for which a cache node's copies count under a list, or "" if that is not zoned.
func ZoneOf(members cluster.Members, node string) string {
	if member := members.Find(trust.RoleCache, node); member != nil && members.Zoned() {
		return member.Zone
	}
	return ""
}

// Agree reports whether a writer may rely on a receipt in which a node names ZoneOf itself, by the list that it had
// once the blobs were stored. So a quorum that is in one zone rests only on blobs that were in their nodes' logs before
// those knew of the zones, and the scan that follows finds them. This covers stamps and marks,
// which the ledger never sees.
func Agree(writers cluster.Members, node, zone string) bool {
	return zone == "" || zone == ZoneOf(writers, node)
}
