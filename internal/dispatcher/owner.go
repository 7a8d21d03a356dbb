package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A build whose wants do not all fit may take hours to tell a new leader of them all. So a builder knows of one build
// that needs each of its steps, of the highest priority: the owner. Until some build asks for an adopted step, that
// says whether it is still needed, and whether it must give way.

// tellOwner makes b the attempt's owner.
func (bd *board) tellOwner(a *attempt, b *build) {
	if bd.reclaim(a, b); a.task != nil {
		a.task.offered = 0
	}
	if a.owner = b; b != nil && !a.key.rerun && !a.proposed { // a rerun's builder hears of all its builds
		outbox := bd.Fleet.Outbox(a.builder)
		outbox.Joiners = append(outbox.Joiners, &wire.Joiners{Name: a.name.wire(), Builds: []string{b.id}})
	}
}

// ownerIn returns, of the unfinished builds that an origin names, one with the highest priority, or nil.
func (bd *board) ownerIn(origin *wire.Origin) (owner *build) {
	for _, id := range append(slices.Clip(origin.GetBuilds()), origin.GetBuild()) {
		if b := bd.builds[id]; b != nil && (owner == nil || b.priority > owner.priority) {
			owner = b
		}
	}
	return owner
}

// goByOwners deals with the adopted steps that no build has asked for, while some build has more wants to state.
func (ls *leaseKeeper) goByOwners() {
	ls.orphans = slices.DeleteFunc(ls.orphans, func(t *task) bool { return t.spec != nil || t.state == ended })
	for _, t := range ls.orphans {
		needed := ls.now-t.since < orphanWait
		for _, a := range t.attempts {
			owner := ls.ownerIn(a.origin)
			needed = needed || owner != nil
			if owner != nil && a.share == nil && a.builder.Pool != nil {
				a.charge(owner.shareIn(a.builder.Pool))
			} else if owner != nil && a.owner == nil && a.isBorrowed() {
				a.owner = owner
				ls.reclaim(a, owner)
			}
		}
		if !needed {
			ls.end(t)
		}
	}
}
