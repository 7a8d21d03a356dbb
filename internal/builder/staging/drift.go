package staging

// A large tree drifts away from its base as commits land, while each commit stays close to the last few. So
// the drift goes into a layer of its own, built in the background, and a step writes only its own edits.

import "github.com/quarrylabs/quarry/internal/builder/trees"

const (
	// minDriftingWeight is the size of a tree from which its drift is kept.
	minDriftingWeight = 4096
	// maxDrift is how many entries a step's delta may have before a closer layer is built. They take about 4 ms.
	maxDrift = 96
	// driftLayers is how many are kept on one base, since the latest may be of a commit that strays from the trunk.
	driftLayers = 3
)

// followDrift returns the built layer on base that is closest to tree, which differs from base by so many changes.
func (s *Stager) followDrift(tree *trees.Tree, base *layer, changes int64) *layer {
	closest, least, building := base, changes, s.exact[tree.Ref] != nil || s.patched[tree.Ref] != nil
	if next := base.successor; next != nil {
		if next.built || next.retired {
			base.successor = nil
		} else {
			building = true
		}
	}
	for _, l := range base.drifts {
		if !l.built {
			building = true
		} else if n, within := distance(tree, l.tree, least-1); within {
			closest, least = l, n
		}
	}
	switch {
	case least <= maxDrift || building:
	case base.deltaCost+changes > tree.Weight: // these layers have cost as much as a new base would
		base.deltaCost = 0
		base.successor = s.build(tree, nil, tree.Weight)
	default:
		base.deltaCost += changes
		base.drifts = append(base.drifts, s.build(tree, base, changes))
	}
	return closest
}

// dropOldDrift retires the oldest layer on base, which may be nil, if it has too many.
func (s *Stager) dropOldDrift(base *layer) {
	s.mu.Lock()
	if base == nil || len(base.drifts) <= driftLayers {
		s.mu.Unlock()
		return
	}
	oldest := base.drifts[0]
	s.use(oldest)
	s.retire(oldest)
	s.mu.Unlock()
	s.release(oldest)
}
