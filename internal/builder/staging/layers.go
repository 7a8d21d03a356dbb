package staging

import (
	"cmp"
	"container/list"
	"context"
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// A layer serves as a base while the delta is at most 1/maxDeltaShare of the tree.
	maxDeltaShare = 3
	// bucketLayers is how many layers are remembered for one value of a sketch.
	bucketLayers = 4
	// Up to maxLargeFiles files of at least minLargeBytes get a layer each.
	maxLargeFiles, minLargeBytes = 16, 1 << 20
)

// A layer is a tree on disk, and never changes once ready is closed. One with a base
// holds only its difference from that. Its whiteouts would hide the files of other
// layers, so it serves only at the bottom of a stack.
type layer struct {
	tree   *trees.Tree
	base   *layer // is built, has no base itself, and counts this layer as a user
	weight int64
	dir    string
	ready  chan struct{}
	level  *priority.Level // of its building
	files  *fileTree       // read after ready
	err    error           // read after ready

	// Guarded by Stager.mu.
	users      int
	idle       *list.Element
	built      bool
	drifts     []*layer // the latest that were built to follow its tree, oldest first
	successor  *layer   // a new base that is being built for those trees
	retired    bool
	deltaCost  int64                // delta entries written on top of it since it last had a successor
	deltaTrees map[content.Ref]bool // the trees that those deltas were for
}

func (l *layer) contents() []change {
	if l.base == nil {
		return patch(l.tree, nil)
	}
	return patch(l.tree, []*trees.Tree{l.base.tree})
}

func (l *layer) await(ctx context.Context) error {
	l.level.Inherit(ctx)
	select {
	case <-l.ready:
		return l.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *layer) isPartOf(other *layer) bool { return l == other || l == other.base }

// acquire returns a layer that shows tree, or nearly, and starts building one if
// there is none. The diffs are made under the lock so that steps that arrive
// together agree on one base.
func (s *Stager) acquire(tree *trees.Tree, exactly, bottom bool) *layer {
	s.mu.Lock()
	defer s.mu.Unlock()
	chosen := s.exact[tree.Ref]
	if !exactly && (chosen == nil || !chosen.built) {
		chosen = cmp.Or(s.approximate(tree, bottom), chosen)
	}
	if chosen == nil {
		chosen = s.build(tree, nil, tree.Weight)
	}
	s.use(chosen)
	return chosen
}

func (s *Stager) use(l *layer) {
	if l.users++; l.idle != nil {
		s.idle.Remove(l.idle)
		l.idle = nil
	}
}

// approximate returns a layer that spares building all of tree, or nil.
func (s *Stager) approximate(tree *trees.Tree, bottom bool) *layer {
	drifting := bottom && tree.Weight >= minDriftingWeight
	if l := s.patched[tree.Ref]; l != nil && bottom && (l.built || !drifting) {
		return l
	}
	base, changes := s.nearest(tree)
	if base == nil {
		return nil
	}
	if base.built && drifting {
		return s.followDrift(tree, base, changes)
	}
	if base.built && s.exact[tree.Ref] == nil {
		if bottom && base.deltaTrees[tree.Ref] { // a delta that is wanted twice is kept
			return s.build(tree, base, changes)
		}
		// Once deltas have cost as much as a new base would, pay for that instead.
		if base.deltaCost+changes > tree.Weight {
			base.deltaCost, base.deltaTrees = 0, nil
			s.build(tree, nil, tree.Weight)
			return base
		}
	}
	if base.deltaCost += changes; base.deltaTrees == nil {
		base.deltaTrees = map[content.Ref]bool{}
	}
	base.deltaTrees[tree.Ref] = true
	return base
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
func (s *Stager) build(tree *trees.Tree, base *layer, weight int64) *layer {
	ctx := priority.With(s.ctx, priority.Background)
	prefix := "l"
	if tree.Sketch == (trees.Sketch{}) {
		prefix = "s" // a skeleton or an index
	}
	l := &layer{tree: tree, base: base, weight: weight, dir: s.newPath(prefix), ready: make(chan struct{}), level: priority.Of(ctx), users: 1}
	s.entries += weight
	if base != nil {
		s.patched[tree.Ref] = l
		s.use(base)
	} else {
		s.exact[tree.Ref] = l
		for _, value := range tree.Sketch {
			bucket := s.similar[value]
			s.similar[value] = append(bucket[max(0, len(bucket)+1-bucketLayers):], l)
		}
	}
	behind := s.entries > 2*s.maxEntries
	s.background.Go(func() {
		if behind { // layers must not be made faster than they are removed
			s.evictOne()
		}
		if l.err = makeDirectory(l.dir); l.err == nil {
			l.files, l.err = s.writeTree(ctx, l.dir, l.contents(), makeDirectory)
		}
		s.mu.Lock()
		if l.built = l.err == nil; !l.built {
			s.retire(l)
		}
		s.mu.Unlock()
		close(l.ready)
		s.dropOldDrift(base)
		s.release(l)
	})
	return l
}

// retire takes a layer out of the indexes. Its last user removes it.
func (s *Stager) retire(l *layer) {
	l.retired = true
	s.entries -= l.weight
	if l.base != nil {
		delete(s.patched, l.tree.Ref)
		l.base.drifts = slices.DeleteFunc(l.base.drifts, func(other *layer) bool { return other == l })
		return
	}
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
	select {
	case s.evictors <- struct{}{}:
		for s.evictOne() {
		}
		<-s.evictors
	default: // those that are at it go on while there is need
	}
}

func (s *Stager) evictOne() bool {
	victim := s.nextVictim()
	if victim != nil {
		s.remove(victim)
	}
	return victim != nil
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
	l.files.release()
	_ = os.RemoveAll(l.dir) // whatever stays goes with the Stager's directory
	if l.base != nil {
		s.release(l.base)
	}
}

// split chooses the parts of the inputs that deserve a layer, each as a tree from the root. If
// there are few large files, each is a part, so that a compiler is not copied for every tree that holds it.
func split(inputs *trees.Inputs) ([]*trees.Tree, error) {
	parts, err := splitMounts(inputs)
	if err != nil {
		return nil, err
	}
	for size := int64(minLargeBytes); ; size *= 4 {
		if large, few := inputs.Root.Large(size, maxLargeFiles); few {
			for i, part := range parts {
				parts[i] = part.Without(size)
			}
			return append(parts, large...), nil
		}
	}
}

// splitMounts returns the heaviest mounted directories, and all the rest together.
func splitMounts(inputs *trees.Inputs) ([]*trees.Tree, error) {
	if inputs.Root.Weight < minLayerWeight {
		return nil, nil
	}
	weight := func(mount content.Mount) int64 {
		if tree := inputs.Tree(mount.Node); tree != nil {
			return tree.Weight
		}
		return 0
	}
	isHeavy := func(mount content.Mount) bool { return weight(mount) >= minLayerWeight }
	if !slices.ContainsFunc(inputs.Mounts, isHeavy) {
		return []*trees.Tree{inputs.Root}, nil
	}
	heavy := slices.DeleteFunc(slices.Clone(inputs.Mounts), func(mount content.Mount) bool { return !isHeavy(mount) })
	rest := slices.DeleteFunc(slices.Clone(inputs.Mounts), isHeavy)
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
