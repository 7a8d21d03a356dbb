package reuse

import (
	"context"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file finds the groups for the records of a build's runs. See groups.go.

const (
	// maxProbeBytes bounds the paths in a probe, which the ledger keeps for good.
	maxProbeBytes = 128 << 10
	// maxMadeBytes bounds the directories that a build keeps only for Sort.
	maxMadeBytes = 16 << 20
)

// unsorted has a build's runs in families with full lists.
type unsorted struct {
	expected  map[step.ID]bool
	runs      []candidate
	made      map[content.Digest]*content.Directory // those of their trees that are stored nowhere
	madeBytes int64
}

func (u *unsorted) expect(ask *graph.Ask) {
	if u.expected == nil {
		u.expected, u.made = map[step.ID]bool{}, map[content.Digest]*content.Directory{}
	}
	for _, directory := range ask.Made {
		if u.made[directory.Digest] != nil {
			continue
		}
		if u.madeBytes+directory.Footprint() > maxMadeBytes {
			return
		}
		u.made[directory.Digest], u.madeBytes = directory, u.madeBytes+directory.Footprint()
	}
	u.expected[ask.ID] = true
}

func (u *unsorted) note(run candidate) {
	if u.expected[run.entry.ID] {
		delete(u.expected, run.entry.ID)
		u.runs = append(u.runs, run)
	}
}

// Sort returns the moves that take the records of the build's latest runs out of full lists.
func (f *Finder) Sort(ctx context.Context) (moves []*wire.RecordMove) {
	runs := f.unsorted.runs
	if len(runs) == 0 {
		return nil
	}
	s := f.newSearcher(Present)
	if s.made, f.unsorted.runs = f.unsorted.made, nil; len(f.unsorted.expected) == 0 {
		f.unsorted = unsorted{}
	}
	// An error costs only time, and whatever caused it will meet the build again.
	_ = f.withRecords(ctx, runs, func(ctx context.Context, runs []candidate, records map[content.Ref]*loadedRecord) error {
		var level []*descent
		for _, run := range runs {
			if record := records[run.record]; record != nil {
				family := run.familyOf(record)
				level = append(level, &descent{branch: branch{run.search, family, family}, looks: slices.Clone(record.Looks)})
			}
		}
		all := slices.Clone(level)
		for len(level) > 0 {
			var err error
			if level, err = s.sortLevel(ctx, level); err != nil {
				return err
			}
		}
		for _, d := range all {
			if d.list != d.family {
				moves = append(moves, &wire.RecordMove{
					Family: d.family[:], Index: d.entry.Index, Record: wire.FromRef(d.entry.Observed), Group: d.list[:],
					Divided: d.divided, Probe: d.newProbe,
				})
			}
		}
		return nil
	})
	return moves
}

// A descent is the way of one run's record to its group.
type descent struct {
	branch
	looks             []observe.Look // of the record, but for those of the probes so far
	divided, newProbe []byte         // see wire.RecordMove
}

// sortLevel takes each record that is in a full list one group further. It returns those that may go on from there.
func (s *searcher) sortLevel(ctx context.Context, level []*descent) (next []*descent, _ error) {
	branches := make([]branch, len(level))
	for i, d := range level {
		branches[i] = d.branch
	}
	lists, err := s.world.Records(listsOf(branches), Present)
	if err != nil {
		return nil, err
	}
	known, err := s.probes(branches)
	if err != nil {
		return nil, err
	}
	chosen, neighbours := make([]probe, len(level)), make([][]content.Ref, len(level))
	for i, d := range level {
		if later := len(lists[i]) - fullList; later < 0 || slices.Contains(lists[i][later:], d.entry.Observed) {
			continue
		}
		if chosen[i] = largestWithin(known[i], d.looks); chosen[i].Record == nil {
			neighbours[i] = lists[i][len(lists[i])-fullList:]
		}
	}
	common, err := s.commonLooks(ctx, level, neighbours)
	if err != nil {
		return nil, err
	}
	var moving []*descent
	var probes []probe
	var groups []branch
	for i, d := range level {
		if neighbours[i] != nil {
			record := &observe.Record{Looks: thin(common[i], known[i])}
			d.divided, d.newProbe = slices.Clone(d.list[:]), record.Encode()
			chosen[i] = probe{record, content.Sum(d.newProbe)}
		}
		if chosen[i].Record != nil {
			moving, groups, probes = append(moving, d), append(groups, d.branch), append(probes, chosen[i])
		}
	}
	if err := s.descend(ctx, groups, probes); err != nil {
		return nil, err
	}
	for i, d := range moving {
		if groups[i].isLost() {
			continue
		}
		d.list, d.looks = groups[i].list, slices.DeleteFunc(d.looks, func(look observe.Look) bool { return has(probes[i].Looks, look) })
		if d.newProbe == nil {
			next = append(next, d)
		}
	}
	return next, nil
}

// has takes looks that are sorted.
func has(looks []observe.Look, look observe.Look) bool {
	at, found := slices.BinarySearchFunc(looks, look.Path, func(other observe.Look, path string) int { return strings.Compare(other.Path, path) })
	return found && looks[at] == look
}

// largestWithin returns the largest probe that has only some of the looks, or the zero one.
func largestWithin(probes []probe, looks []observe.Look) (largest probe) {
	for _, p := range probes {
		if (largest.Record == nil || len(p.Looks) > len(largest.Looks)) &&
			!slices.ContainsFunc(p.Looks, func(look observe.Look) bool { return !has(looks, look) }) {
			largest = p
		}
	}
	return largest
}

// commonLooks returns, for each descent that has neighbours, its looks that at least half of those have. The runs of
// a command begin alike, so these include the first look that had different answers, and sent them different ways.
func (s *searcher) commonLooks(ctx context.Context, level []*descent, neighbours [][]content.Ref) ([][]observe.Look, error) {
	var candidates []candidate
	places, leads := map[*search]int{}, make([][]int, len(level)) // by how many those with a look outnumber those without
	for i, d := range level {
		for _, record := range neighbours[i] {
			candidates = append(candidates, candidate{search: d.search, record: record})
		}
		if neighbours[i] != nil {
			places[d.search], leads[i] = i, make([]int, len(d.looks))
		}
	}
	err := s.withRecords(ctx, candidates, func(ctx context.Context, candidates []candidate, records map[content.Ref]*loadedRecord) error {
		return s.world.Compute(ctx, func() {
			for _, c := range candidates {
				for j, i := 0, places[c.search]; j < len(leads[i]) && records[c.record] != nil; j++ {
					if has(records[c.record].Looks, level[i].looks[j]) {
						leads[i][j]++
					} else {
						leads[i][j]--
					}
				}
			}
		})
	})
	common := make([][]observe.Look, len(level))
	for i := range leads {
		for j, lead := range leads[i] {
			if lead >= 0 {
				common[i] = append(common[i], level[i].looks[j])
			}
		}
	}
	return common, err
}

// thin makes a probe of some looks. It has at most half as many as any that the list has already, and so fits more
// records. An empty one fits all, so a list has few.
func thin(looks []observe.Look, earlier []probe) (kept []observe.Look) {
	bytes := 0
	for _, look := range looks {
		bytes += len(look.Path)
	}
	if bytes > maxProbeBytes { // what a run has read tells more than what it has only found
		looks = slices.DeleteFunc(looks, func(look observe.Look) bool { return look.Sight.IsGlance() })
	}
	most, room := len(looks), maxProbeBytes
	for _, p := range earlier {
		most = min(most, len(p.Looks)/2)
	}
	for i := range most {
		look := looks[i*len(looks)/most]
		if room -= len(look.Path); room < 0 {
			break
		}
		kept = append(kept, look)
	}
	return kept
}
