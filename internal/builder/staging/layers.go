package staging

import (
	"container/list"
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// A layer serves as a base while the delta is at most 1/maxDeltaShare of the tree.
	maxDeltaShare = 3
	// bucketLayers is how many layers are remembered for one value of a sketch.
	bucketLayers = 4
)

// A layer is a tree on disk. It has no whiteouts, and never changes once ready is closed.
type layer struct {
	tree  *trees.Tree
	dir   string
	ready chan struct{}
	hold  *blobs.Hold // read after ready
	err   error       // read after ready
	dirs  watched     // read after ready

	// Guarded by Stager.mu.
	users   int
	idle    *list.Element
	built   bool
	retired bool
	debt    int64 // delta entries written on top of it since it last had a successor
}

// acquire returns a layer that shows tree, or nearly, and starts building one if
// there is none. The diffs are made under the lock so that steps that arrive
// together agree on one base.
func (s *Stager) acquire(tree *trees.Tree, exactly bool) *layer {
	s.mu.Lock()
	defer s.mu.Unlock()
	chosen := s.exact[tree.Ref]
	if !exactly && (chosen == nil || !chosen.built) {
		if base, changes := s.nearest(tree); base != nil {
			// Once deltas have cost as much as a new base would, pay for that instead.
			if base.debt += changes; chosen == nil && base.built && base.debt > tree.Weight {
				base.debt = 0
				s.build(tree)
			}
			chosen = base
		}
	}
	if chosen == nil {
		chosen = s.build(tree)
	}
	if chosen.users++; chosen.idle != nil {
		s.idle.Remove(chosen.idle)
		chosen.idle = nil
	}
	return chosen
}

// nearest prefers a layer that is built to one that is being built.
func (s *Stager) nearest(tree *trees.Tree) (best *layer, changes int64) {
	var candidates []*layer
	for _, value := range tree.Sketch {
		for _, l := range slices.Backward(s.similar[value]) {
			if !slices.Contains(candidates, l) {
				candidates = append(candidates, l)
			}
		}
	}
	for _, built := range []bool{true, false} {
		limit := tree.Weight / maxDeltaShare
		for _, l := range candidates {
			if l.built != built {
				continue
			}
			if n, within := distance(tree, l.tree, limit); within {
				best, changes, limit = l, n, n-1
			}
		}
		if best != nil {
			break
		}
	}
	return best, changes
}

// build outlives the step that asked, since others may come to wait for the layer.
func (s *Stager) build(tree *trees.Tree) *layer {
	l := &layer{tree: tree, dir: s.newPath("l"), ready: make(chan struct{}), users: 1}
	s.exact[tree.Ref] = l
	for _, value := range tree.Sketch {
		bucket := s.similar[value]
		s.similar[value] = append(bucket[max(0, len(bucket)+1-bucketLayers):], l)
	}
	s.entries += tree.Weight
	s.background.Go(func() {
		if l.err = makeDirectory(l.dir); l.err == nil {
			l.hold, l.dirs, l.err = s.writeLayer(s.ctx, l.dir, patch(tree, nil), makeDirectory)
		}
		s.mu.Lock()
		if l.built = l.err == nil; !l.built {
			s.retire(l)
		}
		s.mu.Unlock()
		close(l.ready)
		s.release(l)
	})
	return l
}

// retire takes a layer out of the indexes. Its last user removes it.
func (s *Stager) retire(l *layer) {
	l.retired = true
	s.entries -= l.tree.Weight
	delete(s.exact, l.tree.Ref)
	for _, value := range l.tree.Sketch {
		if s.similar[value] = slices.DeleteFunc(s.similar[value], func(other *layer) bool { return other == l }); len(s.similar[value]) == 0 {
			delete(s.similar, value)
		}
	}
}

func (s *Stager) release(l *layer) {
	s.mu.Lock()
	l.users--
	last, retired := l.users == 0, l.retired
	if last && !retired {
		l.idle = s.idle.PushBack(l)
	}
	s.mu.Unlock()
	if last && retired {
		s.remove(l)
	}
	for victim := s.nextVictim(); victim != nil; victim = s.nextVictim() {
		s.remove(victim)
	}
}

func (s *Stager) nextVictim() *layer {
	overfull := s.blobs.Overfull()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle.Len() == 0 || (s.entries <= s.maxEntries && !overfull) {
		return nil
	}
	victim := s.idle.Remove(s.idle.Front()).(*layer)
	s.retire(victim)
	return victim
}

func (s *Stager) remove(l *layer) {
	l.dirs.thaw(s.guard)
	if l.hold != nil {
		l.hold.Release()
	}
	_ = os.RemoveAll(l.dir) // whatever stays goes with the Stager's directory
}

// split chooses the parts of the inputs that deserve a layer, each as a tree
// from the root: the heaviest mounted directories, and all the rest together.
func split(inputs *trees.Inputs) ([]*trees.Tree, error) {
	if inputs.Root.Weight < minLayerWeight {
		return nil, nil
	}
	weight := func(mount content.Mount) int64 {
		if tree := inputs.Tree(mount.Node); tree != nil {
			return tree.Weight
		}
		return 0
	}
	var heavy, rest []content.Mount
	for _, mount := range inputs.Mounts {
		if weight(mount) >= minLayerWeight {
			heavy = append(heavy, mount)
		} else {
			rest = append(rest, mount)
		}
	}
	if len(heavy) == 0 {
		return []*trees.Tree{inputs.Root}, nil
	}
	slices.SortStableFunc(heavy, func(a, b content.Mount) int { return int(weight(b) - weight(a)) })
	own := min(len(heavy), maxLayers-1)
	groups := append(slices.Collect(slices.Chunk(heavy[:own], 1)), append(rest, heavy[own:]...))
	var parts []*trees.Tree
	for _, group := range groups {
		part, err := inputs.Merge(group)
		if err != nil {
			return nil, err
		}
		if part.Files >= minLayerWeight/2 || part.Weight >= 2*minLayerWeight {
			parts = append(parts, part)
		}
	}
	return parts, nil
}
