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

// AwaitedLeavers says which drain should end before this node's begins, or "". The node that takes the third zone with
// it lets the dead of its zone go first, since without the zones those would need force.
func (h Handover) AwaitedLeavers(name string) string {
	next := h.Members.Explicit()
	next.Member(name).State = cluster.Leaving
	leavers := h.leavers()
	if len(leavers) == 0 || next.Zoned() || !h.aloneDrained(name) ||
		slices.ContainsFunc(leavers, func(m cluster.Member) bool { return !h.Report(m.Name).Dead() }) {
		return ""
	}
	return "the drain of " + leavers[0].Name + " to end"
}

func (h Handover) leavers() []cluster.Member {
	staying := func(m cluster.Member) bool { return m.State != cluster.Leaving }
	return slices.DeleteFunc(slices.Clone(h.Members.Caches), staying)
}

// aloneDrained reports whether all draining nodes are in a node's failure domain. Only then do the others pass it over.
func (h Handover) aloneDrained(name string) bool {
	return !slices.ContainsFunc(h.leavers(), func(m cluster.Member) bool { return !h.goesWith(m.Name, name) })
}
