package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// setZones gives members their zones in one revision, and then waits for what follows from that.
func (t *term) setZones(
	ctx context.Context, members cluster.Members, zones map[string]string, taken bool,
) (waitingFor string, err error) {
	changes := false
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		switch member := members.Member(name); {
		case member == nil:
			return "", refusef("the cluster has no scheduler or cache node %q; a builder's zone is a setting in its file", name)
		case members.Member(zones[name]) != nil:
			return "", refusef("%s is a node: name the zone first, and then its nodes", zones[name])
		case zones[name] == "":
			return "", refusef("the zone of %s is empty", name)
		default:
			changes = changes || member.Zone != zones[name]
		}
	}
	switch {
	case changes && taken:
		return "", refusef("a later command has given one of these nodes another zone, and takes the place of this one")
	case changes:
		if members.Zoned() { // the nodes of one lost zone must not come to count as the loss of several
			for _, member := range members.HoldingCaches() {
				if err := t.demandUp(ctx, member.Name, "start it or remove it before you change the zones"); err != nil {
					return "", err
				}
			}
		}
		return waitingForLedger, t.editMembers(ctx, func(m *cluster.Members) {
			for name, zone := range zones {
				if member := m.Member(name); member != nil {
					member.Zone = zone
				}
			}
		})
	case !members.Zoned():
	case len(members.SurplusWitnesses()) > 0 || len(members.SpareWitnesses()) > 0:
		return "cache nodes of every zone to become witnesses of the ledger", nil
	case !members.Spread:
		t.finishSpread(ctx, members)
		return cmp.Or(t.handover(members).AwaitedSpread(), waitingForLedger), nil
	}
	return "", t.editMembers(ctx, func(*cluster.Members) {}) // waits for the last change to settle
}

// finishSpread records that every blob is in two zones, once that is so. After an error, the next turn tries again.
func (t *term) finishSpread(ctx context.Context, members cluster.Members) {
	if members.Zoned() && !members.Spread && t.handover(members).AwaitedSpread() == "" {
		_ = t.editMembers(ctx, func(m *cluster.Members) { m.Spread = m.Spread || m.Revision == members.Revision })
	}
}

// checkZone refuses a newcomer without a zone beside members that all have one, since it would switch the zones off.
func checkZone(newcomer cluster.Member, others []cluster.Member) error {
	if newcomer.Zone == "" && cluster.Labelled(others) {
		return fmt.Errorf("the cluster has zones, so %s needs one too: give --zone", newcomer.Name)
	}
	return nil
}

// addZones completes the status of the members.
func addZones(status *wire.ClusterStatus, members cluster.Members) {
	var lost []string
	for _, node := range status.GetNodes() {
		if member := members.Member(node.GetName()); member != nil {
			if node.Zone = member.Zone; !node.GetUp() || !node.GetSynced() {
				lost = append(lost, member.Name)
			}
		}
	}
	bearing := members.Bearing(lost...)
	status.BearsZone, status.Bears = bearing.Zone, bearing.Text
}
