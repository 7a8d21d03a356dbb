package reuse

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// One command may have thousands of records, as when many projects and branches configure alike. A search tries
// every record that may hold, and groups keep those few.
//
// A family's records begin in one list. Once that is full, it is divided by probes. A probe is a set of looks that
// many of the records have. Its fingerprint in a tree names a group, which is another list, and is divided in turn.
//
// Invariant: a record is in a group only if it has all the looks of the probes on the way there. So any tree in which
// its run would have seen the same gives the same fingerprints, and leads to that group. A record that has not been
// moved is tried all the same, so a move that is lost costs only time.

// fullList is how many records stay in a list. Later ones go to its groups.
const fullList = 16

// A branch is a list that a step's tree leads to.
type branch struct {
	*search
	family content.Digest
	list   content.Digest // the family, or one of its groups
}

func listsOf(branches []branch) []content.Digest {
	lists := make([]content.Digest, len(branches))
	for i := range branches {
		lists[i] = branches[i].list
	}
	return lists
}

// A probe is a record that has only looks.
type probe struct {
	*observe.Record
	digest content.Digest
}

// probes returns those of each branch.
func (s *searcher) probes(branches []branch) ([][]probe, error) {
	if len(branches) == 0 {
		return nil, nil
	}
	encoded, err := s.world.Probes(listsOf(branches))
	if err != nil {
		return nil, err
	}
	probes := make([][]probe, len(branches))
	for i := range encoded {
		for _, data := range encoded[i] {
			record, err := observe.Decode(data)
			if err != nil {
				return nil, err
			}
			probes[i] = append(probes[i], probe{record, content.Sum(data)})
		}
	}
	return probes, nil
}

// groupsBelow returns the groups that all the probes of the branches lead to.
func (s *searcher) groupsBelow(ctx context.Context, branches []branch) ([]branch, error) {
	probes, err := s.probes(branches)
	if err != nil {
		return nil, err
	}
	var below []branch
	for i := range branches {
		below = append(below, slices.Repeat(branches[i:i+1], len(probes[i]))...)
	}
	err = s.descend(ctx, below, slices.Concat(probes...))
	return slices.DeleteFunc(below, branch.isLost), err
}

// isLost reports whether a directory was missing on the way to the branch.
func (b branch) isLost() bool { return b.list == content.Digest{} }

// descend changes each branch into the group that its probe leads to.
func (s *searcher) descend(ctx context.Context, branches []branch, probes []probe) error {
	groups := make([]content.Digest, len(branches))
	err := s.inTrees(ctx, len(branches), func(i int) (int, []content.Ref) {
		fingerprint, err := observe.Fingerprint(probes[i].Record, branches[i].Tree, s.directory)
		if missing, some := errors.AsType[*content.MissingError](err); some {
			return len(probes[i].Looks), missing.Refs
		}
		groups[i] = step.MatchKey(branches[i].list, probes[i].digest, fingerprint)
		return len(probes[i].Looks), nil
	})
	for i := range branches {
		branches[i].list = groups[i]
	}
	return err
}
