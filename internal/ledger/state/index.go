package state

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// The index leads from a workspace step to entries that other trees made. Like the trace, it only grows,
// and its rows are written with the entry that they come of:
//
//	family, ^ledger index -> a record of observations, unless that is among the family's recent ones
//	step.MatchKey         -> the id of the first entry with that family, record and fingerprint
//
// So a record that has dropped out of the recent ones comes back when a run makes it again.
// While a key's entry is in quarantine, or may lapse, the next goes under the key's step.Successor.

// RecentRecords is how many of a family's records are tried.
const RecentRecords = 32

var errBadIndexRow = errors.New("a row of the index of observations does not decode")

// familyKey sorts a family's rows from the newest to the oldest.
func familyKey(buffer []byte, family *content.Digest, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(buffer[:0], disk.PrefixFamily), family[:]...), ^index)
}

func matchKey(buffer []byte, key *content.Digest) []byte {
	return append(append(buffer[:0], disk.PrefixMatch), key[:]...)
}

// Records returns the recent records of each family, newest first, as they were at a ledger index.
func (s *State) Records(families []content.Digest, until uint64) ([][]content.Ref, error) {
	return s.records(families, until, RecentRecords)
}

// AllRecords is Records with those that are no longer recent.
func (s *State) AllRecords(families []content.Digest, until uint64) ([][]content.Ref, error) {
	return s.records(families, until, math.MaxInt)
}

func (s *State) records(families []content.Digest, until uint64, most int) ([][]content.Ref, error) {
	records, order := make([][]content.Ref, len(families)), ascending(families)
	var key []byte
	return records, s.disk.FindRuns(len(order), 1+len(content.Digest{}), most, func(i int) []byte {
		key = familyKey(key, &families[order[i]], until)
		return key
	}, func(i int, value []byte) error {
		r := reader{data: value}
		if records[order[i]] = append(records[order[i]], r.ref()); !r.finished() {
			return s.disk.Damaged(errBadIndexRow)
		}
		return nil
	})
}

// Matches returns the id of the entry that is filed under each step.MatchKey, or zero.
func (s *State) Matches(keys []content.Digest) ([]step.ID, error) {
	ids, order := make([]step.ID, len(keys)), ascending(keys)
	var key []byte
	return ids, s.disk.Find(len(order), func(i int) []byte {
		key = matchKey(key, &keys[order[i]])
		return key
	}, func(i int, value []byte) error {
		if len(value) != len(step.ID{}) {
			return s.disk.Damaged(errBadIndexRow)
		}
		ids[order[i]] = step.ID(value)
		return nil
	})
}

// ascending returns the places of digests in the order in which the disk reads them quickest.
func ascending(digests []content.Digest) []int {
	order := make([]int, len(digests))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return digests[a].Compare(digests[b]) })
	return order
}

// file adds a new entry of a workspace step to the index.
func (a *application) file(entry *step.Entry, family, fingerprint content.Digest) {
	if family == (content.Digest{}) || entry.Observed == (content.Ref{}) {
		return
	}
	if a.recent == nil {
		a.recent, a.matched = map[content.Digest][]content.Ref{}, map[content.Digest]*step.Entry{}
	}
	recent, known := a.recent[family]
	if !known {
		stored, err := a.Records([]content.Digest{family}, math.MaxUint64)
		a.check(err)
		recent = stored[0]
	}
	if !slices.Contains(recent, entry.Observed) {
		a.batch.Set(familyKey(nil, &family, entry.Index), appendRef(nil, entry.Observed))
		recent = slices.Insert(recent[:min(len(recent), RecentRecords-1)], 0, entry.Observed)
	}
	a.recent[family] = recent

	key := step.MatchKey(family, entry.Observed.Digest, fingerprint)
	first := a.filedUnder(key)
	const unknown = 0 // the behaviour. A search that takes the first entry never looks at the successor
	for ; a.quarantine.Load().Bars(first, unknown) || first != nil && first.Unreproducible; first = a.filedUnder(key) {
		key = step.Successor(key)
	}
	if first == nil {
		a.batch.Set(matchKey(nil, &key), entry.ID[:])
		a.matched[key] = entry
	}
}

// filedUnder returns a key's entry, or nil.
func (a *application) filedUnder(key content.Digest) *step.Entry {
	if entry := a.matched[key]; entry != nil {
		return entry
	}
	ids, err := a.Matches([]content.Digest{key})
	if a.check(err); ids[0] == (step.ID{}) {
		return nil
	}
	entries, err := a.Lookup(ids)
	a.check(err)
	return entries[0]
}
