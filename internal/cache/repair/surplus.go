package repair

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

// A node sheds a copy that it does not own, once all three owners have vouched for theirs under its own list.
//
// Why that never leaves fewer than three: a node vouches only for what it owns, and sheds only on answers to questions
// that it asked under its present plan. So an owner can shed only after a later question, and those who answered
// the last one of all keep their copies.
//
// A blob can thus leave one log after it has entered another. So a reader asks twice before it calls a blob
// missing (quorum.Round), and a first scan counts only once its peer has stopped vouching under an earlier list.

// MayShed reports whether the node may give up surplus copies. No Coverage of an earlier share is left then.
// While a node is absent or leaving, the owners are about to change again.
func (s *State) MayShed() bool {
	return s.Plan.steady && len(s.Plan.Peers) >= placement.Owners && s.Plan.Serving && s.Settled()
}

func isSteady(members cluster.Members) bool {
	unsteady := func(m cluster.Member) bool { return m.Absent || m.State == cluster.Leaving }
	return !slices.ContainsFunc(members.HoldingCaches(), unsteady)
}

// Surplus returns those of refs that the node does not own, and that all their owners vouch for. It reports whether
// that leaves none of the former. ask returns an owner's sizes of some blobs after Vouch, or nil.
func (p Plan) Surplus(refs []content.Ref, ask func(owner string, refs []content.Ref) []int64) ([]content.Ref, bool) {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref content.Ref) bool { return p.Owns(ref.Digest) })
	owned, order := make([][]content.Ref, p.table.Nodes()), []int(nil)
	for _, ref := range refs {
		order = p.table.AppendOrder(order[:0], ref.Digest)
		for _, owner := range order[:placement.Owners] {
			owned[owner] = append(owned[owner], ref)
		}
	}
	lacking := map[content.Ref]bool{}
	for owner, asked := range owned {
		if len(asked) == 0 {
			continue
		}
		sizes := ask(p.serving[owner].Name, asked)
		for i, ref := range asked {
			if len(sizes) != len(asked) || sizes[i] != ref.Size {
				lacking[ref] = true
			}
		}
	}
	return slices.DeleteFunc(refs, func(ref content.Ref) bool { return lacking[ref] }), len(lacking) == 0
}

// Vouch turns a store's sizes into the answer for a node that would shed those blobs. The plan is the one that this node
// had before it looked, and sure says that it then had the asker's list, and was intact.
func (p Plan) Vouch(sure bool, asked []content.Stamp, sizes []int64) []int64 {
	for i, blob := range asked {
		if !sure || !p.Owns(blob.Digest) {
			sizes[i] = -1
		}
	}
	return sizes
}
