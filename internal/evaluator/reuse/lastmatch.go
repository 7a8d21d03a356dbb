package reuse

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A lastMatch is the last entry that a step of one family came to. It serves every tree whose differences
// from a tree in which it held miss its outline. Thousands of steps share that pair of trees, so after
// an edit they are matched by one comparison, and no record is read.
type lastMatch struct {
	entry   step.ID
	record  content.Ref
	outline observe.Outline
	terms   observe.Terms  // of the record
	exact   content.Digest // the family of a command that it is known to fit
	heldIn  atomic.Pointer[content.Ref]
}

func (p *lastMatch) weigh() int64 {
	const ownBytes, hashBytes = 350, 4
	return int64(ownBytes + hashBytes*(len(p.outline)+len(p.terms.Avoid)) + len(p.terms.Layout))
}

// setLastMatch takes a candidate that has proved to hold.
func (m *Memo) setLastMatch(c candidate, record *loadedRecord) {
	p := &lastMatch{entry: c.entry.ID, record: c.record, outline: record.outline, terms: record.terms, exact: c.Families[0]}
	p.heldIn.Store(new(c.Tree))
	m.lastMatches.Replace(c.family, p)
}

// Outline implements graph.Outlines.
func (m *Memo) Outline(families []content.Digest, entry *step.Entry) observe.Outline {
	for _, family := range families {
		if last, _ := m.lastMatches.Get(family); last != nil && last.record == entry.Observed {
			return last.outline
		}
	}
	return nil
}

// A treePair is a tree in which a last match held, and one in which it may.
type treePair struct{ before, after content.Ref }

func (s *searcher) tryLastMatches(ctx context.Context, open []*search) error {
	type trial struct {
		*search
		*lastMatch
		pair int
	}
	trials := make([]trial, 0, len(open))
	var pairs []treePair
	places := map[treePair]int{}
	for _, search := range open {
		for _, family := range search.Families {
			p, _ := s.memo.lastMatches.Get(family)
			if p == nil || p.exact != search.Families[0] && !fits(p.terms, search.command) {
				continue
			}
			pair := treePair{*p.heldIn.Load(), search.Tree}
			at, known := places[pair]
			if !known {
				at, places[pair], pairs = len(pairs), len(pairs), append(pairs, pair)
			}
			trials = append(trials, trial{search, p, at})
		}
	}
	// Each comparison is used at once, since all of them together could be large.
	byPair, holds := make([][]int, len(pairs)), make([]bool, len(trials))
	for i := range trials {
		byPair[trials[i].pair] = append(byPair[trials[i].pair], i)
	}
	err := s.inTrees(ctx, len(pairs), func(at int) (int, []content.Ref) {
		comparison := observe.Compare(pairs[at].before, pairs[at].after, s.directory)
		met := false
		for _, i := range byPair[at] {
			holds[i] = holds[i] || !trials[i].outline.Meets(comparison.Changes)
			met = met || !holds[i]
		}
		if !met {
			comparison.Missing = nil // nothing looked there
		}
		return comparison.Entries + len(byPair[at]), comparison.Missing
	})
	if err != nil {
		return err
	}
	held, ids := trials[:0], make([]step.ID, 0, len(trials))
	for i, t := range trials {
		if holds[i] {
			held, ids = append(held, t), append(ids, t.lastMatch.entry)
		}
	}
	entries, err := s.entries(ids)
	if err != nil {
		return err
	}
	for i, t := range held {
		// A lastMatch outlasts a term, and with an old disk the trace can lose an entry that was never confirmed.
		entry := entries[i]
		if entry != nil && entry.Observed == t.record && !t.found() && !s.quarantine.Bars(entry, t.behaviour) {
			t.search.entry = entry
			t.heldIn.Store(new(t.Tree))
		}
	}
	return nil
}

// runsPerLesson is how many runs are worth a round trip.
const runsPerLesson = 32

// NoteRun keeps, for Learn and Sort, the entry that a run of a workspace step has made.
func (f *Finder) NoteRun(workspace *graph.Workspace, entry *step.Entry) {
	run := candidate{search: &search{Workspace: workspace, entry: entry}, record: entry.Observed}
	f.unlearnt = append(f.unlearnt, run)
	f.unsorted.note(run)
}

// familyOf returns the family in which a run of the step is filed.
func (s *search) familyOf(record *loadedRecord) content.Digest {
	if record.HoldsPath {
		return s.Families[0]
	}
	return s.Families[len(s.Families)-1]
}

// Learn makes last matches of the build's runs, for when it has nothing else to do. Without
// it, the first edit after a cold build would read every record.
func (f *Finder) Learn(ctx context.Context) {
	if len(f.unlearnt) < runsPerLesson {
		return
	}
	runs := slices.DeleteFunc(f.unlearnt, func(c candidate) bool {
		return slices.ContainsFunc(c.Families, func(family content.Digest) bool {
			last, _ := f.memo.lastMatches.Get(family)
			return last != nil && last.entry == c.entry.ID
		})
	})
	f.unlearnt = nil
	// An error costs only time, and whatever caused it will meet the build again.
	_ = f.withRecords(ctx, runs, func(_ context.Context, runs []candidate, records map[content.Ref]*loadedRecord) error {
		for _, c := range runs {
			if record := records[c.record]; record != nil {
				c.family = c.familyOf(record)
				f.memo.setLastMatch(c, record)
			}
		}
		return nil
	})
}
