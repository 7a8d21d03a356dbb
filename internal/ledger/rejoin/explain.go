package rejoin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const backupBesideLedger = "it holds a backup, and another scheduler holds the ledger: empty its directory"

// Silent names the schedulers that are out of touch, and the witnesses that have not answered.
func (g *Gate) Silent(v View) (names []string) {
	for _, p := range v.Peers {
		if !p.inTouch() {
			names = append(names, p.Name)
		}
	}
	for _, name := range g.poll.names {
		if g.poll.replies[name] == nil {
			names = append(names, name)
		}
	}
	return names
}

// Waiting says why the node holds back, and whom it waits for. It is empty if the node may vote or has a leader.
func (g *Gate) Waiting(v View) string {
	if v.HasLeader || g.Supports(v.Last, v.Doubt) {
		return ""
	}
	_, last, sound := v.gather(g.highWater.Position)
	if !sound && !g.Outdated() && slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.last().Unrestored() }) {
		return backupBesideLedger
	}
	whom := strings.Join(g.Silent(v), ", ")
	var why string
	switch {
	case g.Outdated():
		why = "the cache nodes know of a newer list of members"
		whom = "a scheduler that has that list, or for 'quarry cluster overrule'"
	case last.Max(v.Last).Before(g.highWater.Position):
		why = fmt.Sprintf("a cache node has witnessed entry %d of the ledger, which no scheduler in reach has", g.highWater.Index)
	case v.Doubt != provenance.None:
	case g.joined:
		return "" // it is only behind, and votes for a peer that is not
	case whom == "" || !v.mayElect():
		why = "it has restarted"
	default:
		return fmt.Sprintf("it has restarted, and waits up to %v more for %s, in case its disk is an old one", max(patience-g.stuck, 0).Round(10*time.Second), whom)
	}
	if v.Doubt != provenance.None {
		why = strings.TrimSuffix("its disk "+string(v.Doubt)+", so it has no vote; "+why, "; ")
	}
	if whom == "" {
		whom = "a leader"
		if !v.most(v.Doubt == provenance.None, func(p Peer) bool { return !p.Answer.GetDoubted() }) || last.Max(v.Last).Before(g.highWater.Position) {
			whom = "a scheduler's own disk to come back, or for 'quarry cluster overrule'"
		}
		if g.poll.allDoubted() && v.Doubt != provenance.None && g.Founds(cluster.PermitFound, Disk{Doubt: v.Doubt}) {
			whom += ", or, if the cluster is new, for any command that is run with the client.json in its directory"
		}
	}
	return why + "; it waits for " + whom
}
