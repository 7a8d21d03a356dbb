// Package reuse finds, for workspace steps, entries of other identities whose observations hold in their trees.
package reuse

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// Present stands for the ledger's latest index.
const Present = math.MaxUint64

// A World is what a Finder waits for.
type World interface {
	load.World
	// Lookup returns the trace's entries, or nil.
	Lookup(ids []step.ID) ([]*step.Entry, error)
	// Records returns the records that are listed in each family or group, newest first, up to a ledger index.
	Records(families []content.Digest, until uint64) ([][]content.Ref, error)
	// Probes returns the probes that divide each family or group, as encoded records.
	Probes(lists []content.Digest) ([][][]byte, error)
	// Matches returns the id of the entry that is filed under each step.MatchKey, or zero.
	Matches(keys []content.Digest) ([]step.ID, error)
	// Compute runs work when a processor is free.
	Compute(ctx context.Context, work func()) error
}

// A Memo is what a scheduler's builds remember of matches. It is safe for concurrent use.
type Memo struct {
	lastMatches *memo.Table[*lastMatch] // by family
	lists       *memo.Table[*MatchList] // by digest, and by that of their pairs before sorting
}

// NewMemo returns a Memo that holds about limit bytes at most.
func NewMemo(limit int64) *Memo {
	const slotBytes = 350
	return &Memo{
		lastMatches: memo.New(limit, (*lastMatch).weigh),
		lists:       memo.New(limit/8, func(m *MatchList) int64 { return slotBytes + int64(len(m.pairs)) }),
	}
}

// A Finder serves one build.
type Finder struct {
	memo       *Memo
	quarantine *step.Quarantine
	loader     *load.Loader
	world      World
	unlearnt   []candidate
	unsorted   unsorted
}

// NewFinder takes the rules that the build goes by.
func NewFinder(quarantine *step.Quarantine, loader *load.Loader, memo *Memo, world World) *Finder {
	return &Finder{memo: memo, quarantine: quarantine, loader: loader, world: world}
}

// A search is for one step.
type search struct {
	*graph.Workspace
	command   step.EncodedCommand
	behaviour int
	entry     *step.Entry // once found
	crowded   bool        // one of its families has a full list
}

func (s *search) found() bool { return s.entry != nil }

// A searcher finds entries for a batch of steps. Each stage takes all the steps that
// are left, so round trips do not grow with their number. Content that is lost makes a miss.
type searcher struct {
	*Finder
	until uint64 // later entries do not count
	made  map[content.Digest]*content.Directory
	asked map[content.Ref]bool // directories
}

// Search takes asks that have been looked up. For each without an entry, it tries the last match of each of its families,
// their newest records, and then all others that may hold. As of an index in the past, the result depends on the ledger alone.
func (f *Finder) Search(ctx context.Context, asks []*graph.Ask, until uint64) error {
	s := f.newSearcher(until)
	searches, open := make([]search, len(asks)), make([]*search, 0, len(asks))
	for i, ask := range asks {
		searches[i] = search{Workspace: ask.Workspace(), command: ask.Command(), behaviour: ask.Behaviour()}
		if ask.Entry != nil && ask.Entry.Index <= until {
			searches[i].entry = ask.Entry
		} else {
			open = append(open, &searches[i])
		}
		for _, directory := range ask.Made {
			if s.made[directory.Digest] == nil {
				s.made[directory.Digest] = f.loader.Offer(directory)
			}
		}
	}
	if until == Present {
		if err := s.tryLastMatches(ctx, open); err != nil {
			return err
		}
	}
	err := s.tryIndex(ctx, slices.DeleteFunc(open, (*search).found))
	for i, ask := range asks {
		if ask.Entry = searches[i].entry; ask.Entry == nil && searches[i].crowded {
			f.unsorted.expect(ask)
		}
	}
	return err
}

func (f *Finder) newSearcher(until uint64) *searcher {
	return &searcher{Finder: f, until: until, made: map[content.Digest]*content.Directory{}, asked: map[content.Ref]bool{}}
}

func (s *searcher) entries(ids []step.ID) ([]*step.Entry, error) {
	entries, err := s.world.Lookup(ids)
	for i, entry := range entries {
		if entry != nil && entry.Index > s.until {
			entries[i] = nil
		}
	}
	return entries, err
}

func (s *searcher) directory(ref content.Ref) *content.Directory {
	if directory := s.made[ref.Digest]; directory != nil {
		return directory
	}
	return s.loader.Directory(ref)
}

// A candidate is a record that may hold in a step's tree.
type candidate struct {
	*search
	family content.Digest
	record content.Ref
}

// tryIndex tries the records in the steps' families, and in every group that their trees lead to.
func (s *searcher) tryIndex(ctx context.Context, open []*search) error {
	var level []branch
	for _, search := range open {
		for _, family := range search.Families {
			level = append(level, branch{search, family, family})
		}
	}
	var older []candidate
	for len(level) > 0 {
		lists, err := s.world.Records(listsOf(level), s.until)
		if err != nil {
			return err
		}
		var newest []candidate
		var full []branch
		for i, b := range level {
			for age, record := range lists[i] {
				if age == 0 {
					newest = append(newest, candidate{b.search, b.family, record})
				} else {
					older = append(older, candidate{b.search, b.family, record})
				}
			}
			// A list may have been filled with later entries before an earlier one was moved past it.
			if len(lists[i]) >= fullList || s.until != Present {
				b.crowded, full = len(lists[i]) >= fullList || b.crowded, append(full, b)
			}
		}
		if err := s.withRecords(ctx, newest, s.try); err != nil {
			return err
		}
		if level, err = s.groupsBelow(ctx, slices.DeleteFunc(full, branch.found)); err != nil {
			return err
		}
	}
	return s.withRecords(ctx, slices.DeleteFunc(older, candidate.found), s.try)
}

// try gives each step the entry of the first of its candidates that has one.
func (s *searcher) try(ctx context.Context, candidates []candidate, records map[content.Ref]*loadedRecord) error {
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
		return c.found() || records[c.record] == nil || !fits(records[c.record].terms, c.command)
	})
	keys := make([]content.Digest, len(candidates)) // zero, which names nothing, if a directory is lost
	err := s.inTrees(ctx, len(candidates), func(i int) (int, []content.Ref) {
		c, record := candidates[i], records[candidates[i].record]
		fingerprint, err := observe.Fingerprint(record.Record, c.Tree, s.directory)
		if missing, some := errors.AsType[*content.MissingError](err); some {
			return len(record.Looks), missing.Refs
		}
		keys[i] = step.MatchKey(c.family, c.record.Digest, fingerprint)
		return len(record.Looks), nil
	})
	if err != nil {
		return err
	}
	entries, err := s.filed(candidates, keys)
	if err != nil {
		return err
	}
	for i, c := range candidates {
		if entries[i] != nil && !c.found() {
			c.entry = entries[i]
			s.memo.setLastMatch(c, records[c.record])
		}
	}
	return nil
}

// filed returns the entry that is filed under each candidate's step.MatchKey, or nil. In place of one
// that is in quarantine, it gives what is filed under the key's successor.
func (s *searcher) filed(candidates []candidate, keys []step.ID) ([]*step.Entry, error) {
	ids, err := s.world.Matches(keys)
	if err != nil {
		return nil, err
	}
	entries, err := s.entries(ids)
	if err != nil {
		return nil, err
	}
	var places []int
	var barred []candidate
	var successors []step.ID
	for i, entry := range entries {
		if s.quarantine.Bars(entry, candidates[i].behaviour) {
			places, barred = append(places, i), append(barred, candidates[i])
			successors = append(successors, step.Successor(keys[i]))
		}
	}
	if len(places) == 0 {
		return entries, nil
	}
	later, err := s.filed(barred, successors)
	for i, entry := range later {
		entries[places[i]] = entry
	}
	return entries, err
}

// fits says whether the mounts of command meet the terms of a run.
func fits(terms observe.Terms, command step.EncodedCommand) bool {
	if len(terms.Avoid) == 0 && terms.Layout == "" {
		return true
	}
	decoded, err := command.Decode()
	return err == nil && decoded.Workspace != nil && terms.Fits(decoded.Workspace)
}

// inTrees calls work for each of count items, and again for those that missed directories, once
// these are fetched. work also returns about how many entries it visited.
func (s *searcher) inTrees(ctx context.Context, count int, work func(item int) (cost int, missing []content.Ref)) error {
	items := make([]int, count)
	for i := range items {
		items[i] = i
	}
	return s.inParts(ctx, items, false, work)
}

// inParts takes each half of the items alone if their directories do not all fit. To a single one, those that do not are as if lost.
func (s *searcher) inParts(ctx context.Context, items []int, alone bool, work func(item int) (cost int, missing []content.Ref)) error {
	if alone {
		s.loader.ReleaseDirectories()
		clear(s.asked)
	}
	for single := alone && len(items) == 1; len(items) > 0; {
		var again []int
		var wanted []content.Node
		turn := func() {
			for budget := graph.WorkPerTurn; budget > 0 && len(items) > 0; items = items[1:] {
				cost, missing := work(items[0])
				budget -= 1 + cost
				if missing = slices.DeleteFunc(missing, func(ref content.Ref) bool { return s.asked[ref] }); len(missing) > 0 {
					again = append(again, items[0])
				}
				for _, ref := range missing {
					wanted = append(wanted, content.Node{Ref: ref, Kind: content.KindDirectory})
				}
			}
		}
		for len(items) > 0 {
			if err := s.world.Compute(ctx, turn); err != nil {
				return err
			}
		}
		if crowded := s.loader.Fitting(wanted) < len(wanted); crowded && single {
			return nil
		} else if crowded {
			if err := s.inParts(ctx, again[:len(again)/2], true, work); err != nil {
				return err
			}
			return s.inParts(ctx, again[len(again)/2:], true, work)
		}
		for _, directory := range wanted {
			s.asked[directory.Ref] = true
		}
		if err := load.IgnoreMissing(s.loader.Blobs(ctx, wanted)); err != nil {
			return err
		}
		items = again
	}
	return nil
}
