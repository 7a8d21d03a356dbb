package leader

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

// MarkAbsent hands the shares of cache nodes that have been silent for so long to the others, and gives a node that
// answers its share back. It is an edit for Members.Next.
//
// It hands nothing over while more than a third of the nodes are dead. That is more likely a partition than a loss,
// and the copies could fill the rest. Likewise, no more than half of a zone is absent, since the other half takes
// all its share, and so would the first node to come back.
// A node that is alone in its zone needs three other zones.
func (h Handover) MarkAbsent(next *cluster.Members, after time.Duration) {
	serving := h.Members.ServingCaches()
	alive := slices.DeleteFunc(slices.Clone(serving), func(m cluster.Member) bool { return h.Report(m.Name).Dead() })
	all, left := cluster.Domains(serving, true), cluster.Domains(alive, true)
	bearable := func(zone string) bool {
		hasHeirs := !cluster.Labelled(serving) || 2*left[zone] >= all[zone] || all[zone] == 1 && len(left) >= placement.Owners
		return hasHeirs && len(alive) >= placement.Owners && 3*len(alive) >= 2*len(serving)
	}
	for i := range next.Caches {
		switch member, report := &next.Caches[i], h.Report(next.Caches[i].Name); {
		case report.Answer != nil:
			member.Absent = false
		case member.State == cluster.Serving && report.silence >= after && bearable(member.Zone):
			member.Absent = true
		}
	}
}
