package leader

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

// MinCaches is the fewest serving cache nodes that a drain may leave: a write needs a quorum after a loss.
const MinCaches = placement.Quorum + 1

// deadAfter is how long a node's probes must fail for a drain to go on without it. That is several probes' timeouts,
// and more than a restart takes.
const deadAfter = 3 * time.Second

// A CacheReport is what probes have shown of a cache node.
type CacheReport struct {
	Answer  *wire.ProbeResponse // to the latest; nil if it gave none
	last    *wire.ProbeResponse // that it has ever given
	silence time.Duration       // for which its probes have failed
}

// After returns the report after one more probe, given its answer or nil, and the time that it stands for.
func (r CacheReport) After(answer *wire.ProbeResponse, elapsed time.Duration) CacheReport {
	if answer != nil {
		return CacheReport{Answer: answer, last: answer}
	}
	return CacheReport{last: r.last, silence: r.silence + elapsed}
}

// Dead reports whether the node has not answered for seconds.
func (r CacheReport) Dead() bool { return r.silence >= deadAfter }

// AwaitedShare says what a node that lacks part of its share is waited for to do.
func (r CacheReport) AwaitedShare(name string) string {
	switch {
	case r.Answer.GetFull():
		return name + " to have room for its share: its disk is full"
	case r.Answer.GetLacksRoom():
		return name + " to have room for its share: its disk is nearly full"
	}
	return name + " to copy its share"
}

// A Handover decides when cache nodes may leave.
type Handover struct {
	Members cluster.Members
	Report  func(name string) CacheReport
	Starts  func(name string) int // as the ledger counts them
}

// MayDrain returns an error if the other nodes could not survive a loss without this one.
func (h Handover) MayDrain(name string) error {
	others := slices.DeleteFunc(h.Members.ServingCaches(), func(m cluster.Member) bool { return m.Name == name })
	if len(others) < MinCaches {
		return fmt.Errorf("without %s the cluster would have %d cache nodes, and it needs %d to survive the loss of one: add another first", name, len(others), MinCaches)
	}
	working := func(name string) bool {
		answer := h.Report(name).Answer
		return answer != nil && !answer.GetFull() && !answer.GetCutOff() && !answer.GetWritesFail()
	}
	others = slices.DeleteFunc(others, func(m cluster.Member) bool { return !working(m.Name) })
	outage := h.Report(name).Answer.GetCutOff() && len(others) == 0 // of the bucket, which says nothing against this node
	if (working(name) || outage) && len(others) < MinCaches {
		return fmt.Errorf("only %d other cache nodes are up, can write and have room, and the cluster needs %d to survive the loss of one", len(others), MinCaches)
	}
	return nil
}

// AwaitedWitnesses says which witnesses a change of members waits for, or "" if most are up.
func (h Handover) AwaitedWitnesses() string {
	witnesses := h.Members.Explicit().Witnesses
	dead := slices.DeleteFunc(slices.Clone(witnesses), func(name string) bool { return !h.Report(name).Dead() })
	if 2*len(dead) < len(witnesses) {
		return ""
	}
	return fmt.Sprintf("most of the %d witnesses to be up: start %s, on an empty directory if its disk is lost", len(witnesses), strings.Join(dead, " or "))
}

// Awaited says what must happen before a draining node can go, or "" if nothing.
//
// Once every serving node has settled under this revision, each blob that any of them had is with all its
// owners. That covers a dead node, unless a blob's second copy went too. A node that is up also
// vouches for its own blobs, since the others pass over a draining node that they cannot reach.
func (h Handover) Awaited(name string, acceptLoss bool) string {
	h.Members.Caches = h.Members.HoldingCaches()
	for _, member := range h.Members.ServingCaches() { // first, since the leaver waits for such a node too
		if report := h.Report(member.Name); !h.settled(member.Name) && (report.Answer.GetFull() || report.Answer.GetLacksRoom()) {
			return report.AwaitedShare(member.Name)
		}
	}
	for _, member := range h.Members.ServingCaches() { // next, since the others wait for its log
		if h.Report(member.Name).Dead() && (!h.goesWith(name, member.Name) || !h.aloneDrained(member.Name)) {
			return member.Name + ", which is down: start it, or remove it first"
		}
	}
	for _, member := range h.Members.Caches {
		switch report := h.Report(member.Name); {
		case report.Dead() || h.settled(member.Name):
		case report.Answer == nil:
			return member.Name + " to answer"
		case acceptLoss && member.State == cluster.Leaving && report.Answer.GetRevision() < h.Members.Revision:
			// Its disk may hang, and then it would never vouch. It is not down, so the others have still read its log.
		case member.State == cluster.Leaving:
			return "the others to have two copies of all that " + member.Name + " holds"
		default:
			return report.AwaitedShare(member.Name)
		}
	}
	if witnesses := h.Members.Witnesses; len(witnesses) <= MinCaches && slices.Contains(witnesses, name) {
		return "another cache node to become a witness of the ledger" // or their majority would not survive a loss
	}
	if acceptLoss || h.Starts(name) == 0 {
		return ""
	}
	if !h.Report(name).Dead() {
		return h.awaitedLeaver()
	}
	for _, member := range h.Members.Caches {
		if !h.goesWith(name, member.Name) && h.mayHaveLostBlobs(member.Name) {
			return fmt.Sprintf("%s to come back: %s is down too, or has restarted or found damage since, so %[1]s may have the only copy of some content (--force goes on)", name, member.Name)
		}
	}
	// Newcomers have lost nothing, but they may all lack what a lone node held. An intact one has seen to the second copies.
	if !slices.ContainsFunc(h.Members.Caches, func(m cluster.Member) bool { return h.Report(m.Name).Answer.GetIntact() }) {
		return name + " to come back: no other node has read all that it holds, so it may have the only copy of some content (--force goes on)"
	}
	return h.awaitedHeir(name)
}

// goesWith reports whether a node is in the leaver's failure domain, and so was never the only other holder of a blob.
func (h Handover) goesWith(leaver, name string) bool {
	a, b := h.Members.Member(leaver), h.Members.Member(name)
	return a != nil && b != nil && a.Domain(h.Members.Spread) == b.Domain(h.Members.Spread)
}

// awaitedLeaver makes a dead draining node go before a live one. That vouches only for what it still
// has, and a blob that it has lost may be on the dead one alone.
func (h Handover) awaitedLeaver() string {
	for _, member := range h.Members.Caches {
		if h.Report(member.Name).Dead() && h.Starts(member.Name) > 0 {
			return member.Name + ", which is down: start it, or remove it first"
		}
	}
	return ""
}

// awaitedHeir covers a node that lost its disk, and got blobs back from the leaver before that fell silent.
// The others may have settled on its log while that still lacked them.
func (h Handover) awaitedHeir(leaver string) string {
	for _, heir := range h.Members.ServingCaches() {
		for _, peer := range h.Report(heir.Name).Answer.GetRecoveringPeers() {
			if !h.goesWith(leaver, peer) && h.restarted(peer) {
				return fmt.Sprintf("%s to copy its share of what %s has recovered", heir.Name, peer)
			}
		}
	}
	return ""
}

// mayHaveLostBlobs is false of a newcomer, which had nothing to lose, unless it has found damage.
func (h Handover) mayHaveLostBlobs(name string) bool {
	report := h.Report(name)
	return report.Dead() && h.Starts(name) > 0 || !report.Answer.GetIntact() && (h.restarted(name) || report.Answer.GetLosses() > 0)
}

func (h Handover) restarted(name string) bool { return h.Starts(name) > 1 }

// settled reports whether a node has done its part under this revision.
func (h Handover) settled(name string) bool {
	answer := h.Report(name).Answer
	return answer.GetSettled() && answer.GetRevision() == h.Members.Revision
}
