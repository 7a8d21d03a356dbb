package staging

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/trees"
)

const (
	// maxKeptSets bounds the sets that no step uses, and copiesShare the part of their budget that one may take.
	maxKeptSets = 128
	copiesShare = 32
	// Copies that have been idle for longer are verified before a run too, since its step may edit or move them.
	trustedIdle = time.Second
	// candidates is how many of the latest sets are compared with a step's inputs.
	candidates = 32
	// Inputs deserve a new set once recurrences of the last remembered ones could have served them.
	recurrences, remembered = 4, 16

	// Effort is counted in entries written. So many bytes take as long as one.
	bytesPerEffort = 32 << 10
	slightEffort   = 4
	blockBytes     = 4096
)

// A copyPool holds the free work directories that still have their last step's copies.
type copyPool struct {
	budget int64 // bytes; zero if no copy may serve twice

	mu       sync.Mutex
	workDirs []*workDir // longest unused first
	bytes    int64
	recent   []*trees.Tree // inputs, oldest first
}

// take reports whether copies of the inputs should be kept, and returns the work directory to start from, if any.
func (s *copyPool) take(inputs *trees.Tree) (start *workDir, worthwhile bool) {
	if room(inputs) >= s.budget/copiesShare {
		return nil, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	recent := s.recent
	s.recent = append(s.recent[max(0, len(recent)+1-remembered):], inputs)

	best, least := -1, int64(math.MaxInt64)
	for i := len(s.workDirs) - 1; i >= max(0, len(s.workDirs)-candidates) && least > slightEffort; i-- {
		if n, pays := reshaping(s.workDirs[i].copies, inputs); pays && n < least {
			best, least = i, n
		}
	}
	if best >= 0 {
		return s.withdraw(best), true
	}
	similar := 0
	for _, other := range recent {
		if _, pays := reshaping(other, inputs); pays {
			similar++
		}
	}
	return nil, similar >= recurrences
}

// add returns the work directories that no longer fit.
func (s *copyPool) add(b *workDir) (evicted []*workDir) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.workDirs = append(s.workDirs, b)
	s.bytes += room(b.copies)
	for len(s.workDirs) > 0 && (len(s.workDirs) > maxKeptSets || s.bytes > s.budget) {
		evicted = append(evicted, s.withdraw(0))
	}
	return evicted
}

func (s *copyPool) withdraw(i int) *workDir {
	b := s.workDirs[i]
	s.workDirs = slices.Delete(s.workDirs, i, i+1)
	s.bytes -= room(b.copies)
	return b
}

func room(tree *trees.Tree) int64 { return tree.Bytes + tree.Weight*blockBytes }

// reshaping estimates the effort of turning copies into others, and reports whether that beats new ones. Their
// sizes must be alike, since a new file costs more than an overwritten one, and a small step should spoil no large set.
func reshaping(have, want *trees.Tree) (effort int64, pays bool) {
	had, wanted := treeEffort(have), treeEffort(want)
	if max(had, wanted) > min(had, wanted)*3/2+slightEffort {
		return 0, false
	}
	lost, written := difference(have, want)
	return max(lost, written), true
}

func difference(have, want *trees.Tree) (lost, written int64) {
	if have.Ref == want.Ref {
		return 0, 0
	}
	align(have, want, func(h, w int) {
		switch {
		case h == unpaired || w == unpaired:
		case have.Children[h] != nil && want.Children[w] != nil:
			l, n := difference(have.Children[h], want.Children[w])
			lost, written = lost+l, written+n
			return
		case have.Entries[h].Node == want.Entries[w].Node:
			return
		}
		lost, written = lost+entryEffort(have, h), written+entryEffort(want, w)
	})
	return lost, written
}

func treeEffort(tree *trees.Tree) int64 { return tree.Weight + tree.Bytes/bytesPerEffort }

func entryEffort(tree *trees.Tree, i int) int64 {
	switch {
	case i == unpaired:
		return 0
	case tree.Children[i] != nil:
		return 1 + treeEffort(tree.Children[i])
	}
	return 1 + tree.Entries[i].Size/bytesPerEffort
}
