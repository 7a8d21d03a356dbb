package sim

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// durableCopies is stated here again, so that a change to the cache's quorum does not change the check.
const durableCopies = 2

// closure returns a blob and all that is below it.
func (k *checker) closure(root content.Ref) []content.Ref {
	refs := []content.Ref{root}
	for i := 0; i < len(refs); i++ {
		if below := k.below[refs[i]]; below != nil {
			for _, ref := range below() {
				if !slices.Contains(refs, ref) {
					refs = append(refs, ref)
				}
			}
		}
	}
	return refs
}

// keep demands that a blob, and all below it, is durable from now on. With collection it is only now, unless a build claims it.
func (k *checker) keep(under rule, ref content.Ref) {
	if k.collects() {
		for _, blob := range k.closure(ref) {
			if blob != content.Empty && !k.inheriting {
				k.checkDurable(under, blob)
			}
		}
		return
	}
	if k.promised[ref] != "" || ref == content.Empty {
		return
	}
	k.promised[ref], k.kept = under, append(k.kept, ref)
	k.checkDurable(under, ref)
	if below := k.below[ref]; below != nil {
		for _, child := range below() {
			k.keep(under, child)
		}
	}
}

// checkDurable demands two copies, of which a node that counts as lost may owe one.
// Once the cluster says that its content is spread, they must be in two zones.
func (k *checker) checkDurable(under rule, ref content.Ref) {
	var holding, owing []string
	members := k.cluster.members()
	for _, member := range members.Caches {
		n, place := k.cluster.caches[k.cluster.cacheIndex(member.Name)], member.Name
		if members.Spread {
			place = member.Zone
		}
		if n.store.Has(ref) {
			holding = append(holding, place)
		} else if n.lost {
			owing = append(owing, place)
		}
	}
	places := slices.Compact(slices.Sorted(slices.Values(slices.Concat(holding, owing))))
	if (len(holding) == 0 || len(places) < durableCopies) && !k.bytesLost {
		k.failf(under, "%s is on %d disks: %v", ref.Digest, len(holding), holding)
	}
}

// diskChanged is called whenever a cache node may hold less, or owe less, than before.
func (k *checker) diskChanged() {
	for _, ref := range k.kept {
		k.checkDurable(k.promised[ref], ref)
	}
	k.checkClaims()
}

// readBack cuts the power of every cache node, and reads all that was promised from what is left.
func (k *checker) readBack() {
	if k.bytesLost {
		return
	}
	for _, n := range k.cluster.caches {
		n.losePower()
		n.inspect()
	}
	k.diskChanged()
}
