package bucket

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

const generationsFolder = "periods"

// A generation is the folder of the objects that one cluster has stamped in one period.
type generation struct {
	cluster string
	period  content.Period
}

// unstamped stands for the objects of format 1, which are directly under the prefix. They are
// never collected: nothing tells them from those of another store that names its objects by their digests.
var unstamped generation

// An object is one copy of a blob.
type object struct {
	generation
	digest content.Digest
}

func (s *Store) generationOf(period content.Period) generation { return generation{s.cluster, period} }

// keeps reports whether a generation outlasts that period. Another cluster's may go at any time.
func (s *Store) keeps(g generation, period content.Period) bool {
	return g.cluster == s.cluster && g.period >= period
}

func (s *Store) folder(g generation) string {
	if g == unstamped {
		return s.place.Prefix
	}
	return path.Join(s.place.Prefix, generationsFolder, fmt.Sprintf("%s-%d", g.cluster, g.period))
}

func (s *Store) blobsOf(g generation) string { return path.Join(s.folder(g), "blobs") + "/" }

func (s *Store) blobKey(o object) string { return s.blobsOf(o.generation) + o.digest.Hex() }

func (s *Store) markKey(tree content.Stamp) string {
	return path.Join(s.folder(s.generationOf(tree.Period)), "marks", tree.Digest.Hex())
}

// latest returns the generations of this period and the last.
func (s *Store) latest() []generation {
	period := content.Period(s.period.Load())
	return slices.Compact([]generation{s.generationOf(period), s.generationOf(period.Oldest())})
}

// likely returns where a blob that is in use should be: where it was last seen, or in the last two generations.
func (s *Store) likely(digest content.Digest) []generation {
	generations := s.latest()
	if seen, ok := s.seen.GetIfPresent(digest); ok {
		generations = slices.Insert(slices.DeleteFunc(generations, func(g generation) bool { return g == seen.generation }), 0, seen.generation)
	}
	return generations
}

// generations asks the bucket which there are. The latest come first.
func (s *Store) generations(ctx context.Context) (all []generation, err error) {
	folders, err := s.list(ctx, path.Join(s.place.Prefix, generationsFolder)+"/")
	for _, folder := range folders {
		cluster, number, _ := strings.Cut(path.Base(folder), "-")
		if period, err := strconv.ParseUint(number, 10, 32); err == nil {
			all = append(all, generation{cluster, content.Period(period)})
		}
	}
	slices.SortFunc(all, func(a, b generation) int { return cmp.Compare(b.period, a.period) })
	return append(all, unstamped), err
}

// FirstPeriod returns the period in which a gateway starts, which the ledger then catches up with. That is the latest that its
// cluster has stamped. A cluster that has stamped nothing may be restored from another on this prefix. It starts in a period
// of its own, so that its builds take nothing for stamped that only the other has.
func (s *Store) FirstPeriod(ctx context.Context) (first content.Period, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	all, err := s.generations(ctx)
	if own := slices.IndexFunc(all, func(g generation) bool { return g.cluster == s.cluster }); own >= 0 {
		first = all[own].period
	} else if all[0] != unstamped {
		first = all[0].period + 2 // its ledger may have been one period ahead of its stamps
	}
	s.Hear(first)
	return first, err
}
