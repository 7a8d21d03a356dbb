package leader

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// AwaitedSpread says what must happen before a list that is zoned can be marked as spread, or "" if nothing.
//
// Once every node has settled under this revision, each blob that was in a log is with its owners, in three zones.
// A log counts only if its node was intact, since a blob may otherwise have passed from log to log ahead of the scans.
func (h Handover) AwaitedSpread() string {
	for _, member := range h.Members.HoldingCaches() {
		switch report := h.Report(member.Name); {
		case report.Answer == nil:
			return member.Name + " to answer"
		case !h.settled(member.Name) || !report.Answer.GetIntact() || len(report.Answer.GetRecoveringPeers()) > 0:
			return report.AwaitedShare(member.Name)
		}
	}
	return ""
}

// AwaitedLeavers says which drain must end before this node's may begin, or "". The node that takes the third zone with
// it goes alone: the other drains may rest on the zones.
func (h Handover) AwaitedLeavers(name string) string {
	next := h.Members.Explicit()
	next.Member(name).State = cluster.Leaving
	leaver := slices.IndexFunc(h.Members.Caches, func(m cluster.Member) bool { return m.State == cluster.Leaving })
	if leaver < 0 || !h.Members.Spread || next.Zoned() {
		return ""
	}
	return "the drain of " + h.Members.Caches[leaver].Name + " to end"
}
