package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The index leads from a workspace step to entries that other trees made. It has three kinds of row:
//
//	family or group, ^ledger index           -> a record of observations
//	hash of a family or group, its own hash  -> a probe that divides that list into groups
//	step.MatchKey                            -> the id of the first entry with that family, record and fingerprint
//
// A new entry's record is added to its family's list. An evaluator may then have it moved to a group, so that no list
// grows long: see package evaluator/reuse. Apart from such moves, the index only grows.
// While a key's entry is in quarantine, or may lapse, the next goes under the key's step.Successor.

// recentRecords is how many of a list's newest records keep an equal one from being added. Every replica must agree on it.
const recentRecords = 32

const probesDomain = "quarry probes 1\n"

var errBadIndexRow = errors.New("a row of the index of observations does not decode")

// familyKey sorts a family's rows from the newest to the oldest.
func familyKey(buffer []byte, family *content.Digest, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(buffer[:0], disk.PrefixFamily), family[:]...), ^index)
}

func matchKey(buffer []byte, key *content.Digest) []byte {
	return append(append(buffer[:0], disk.PrefixMatch), key[:]...)
}

// probesOf returns what stands in place of a family in the keys of a list's probes.
func probesOf(list content.Digest) content.Digest {
	return content.Sum(append([]byte(probesDomain), list[:]...))
}

// Probes returns the probes that divide each family or group, as encoded records.
func (s *State) Probes(lists []content.Digest) ([][][]byte, error) {
	names := make([]content.Digest, len(lists))
	for i, list := range lists {
		names[i] = probesOf(list)
	}
	probes, order := make([][][]byte, len(lists)), ascending(names)
	var key []byte
	return probes, s.disk.FindRuns(len(order), 1+len(content.Digest{}), math.MaxInt, func(i int) []byte {
		key = append(append(key[:0], disk.PrefixFamily), names[order[i]][:]...)
		return key
	}, func(i int, value []byte) error {
		probes[order[i]] = append(probes[order[i]], slices.Clone(value))
		return nil
	})
}

// Records returns the records that are listed in each family or group, newest first, up to a ledger index.
func (s *State) Records(families []content.Digest, until uint64) ([][]content.Ref, error) {
	records, order := make([][]content.Ref, len(families)), ascending(families)
	var key []byte
	return records, s.disk.FindRuns(len(order), 1+len(content.Digest{}), math.MaxInt, func(i int) []byte {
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

// An indexRow is a record in a list, with the ledger index of the entry that it came with.
type indexRow struct {
	index  uint64
	record content.Ref
}

// rowsOf returns a list's rows, newest first, as the facts so far have left them.
func (a *application) rowsOf(list content.Digest) []indexRow {
	rows, known := a.lists[list]
	if known {
		return rows
	}
	a.check(a.disk.Scan(familyKey(nil, &list, math.MaxUint64), append(familyKey(nil, &list, 0), 0), func(key, value []byte) error {
		r := reader{data: value}
		if rows = append(rows, indexRow{^binary.BigEndian.Uint64(key[1+len(list):]), r.ref()}); !r.finished() {
			return a.disk.Damaged(errBadIndexRow)
		}
		return nil
	}))
	a.lists[list] = rows
	return rows
}

func (a *application) addRow(list content.Digest, row indexRow) {
	rows := a.rowsOf(list)
	at, taken := slices.BinarySearchFunc(rows, row, func(a, b indexRow) int { return cmp.Compare(b.index, a.index) })
	if !taken && !slices.ContainsFunc(rows[:min(len(rows), recentRecords)], func(r indexRow) bool { return r.record == row.record }) {
		a.batch.Set(familyKey(nil, &list, row.index), appendRef(nil, row.record))
		a.lists[list] = slices.Insert(rows, at, row)
	}
}

// moveRecords may take a move twice. It also takes one whose entry added no row to its family, since an equal row
// that was there may move to another group.
func (a *application) moveRecords(fact *wire.RecordsMoved) Outcome {
	for _, move := range fact.GetMoves() {
		family, row := wire.ToDigest(move.GetFamily()), indexRow{move.GetIndex(), wire.ToRef(move.GetRecord())}
		if at := slices.Index(a.rowsOf(family), row); at >= 0 {
			a.batch.Delete(familyKey(nil, &family, row.index))
			a.lists[family] = slices.Delete(a.lists[family], at, at+1)
		}
		a.addRow(wire.ToDigest(move.GetGroup()), row)
		if probe := move.GetProbe(); len(probe) > 0 {
			list, name := probesOf(wire.ToDigest(move.GetDivided())), content.Sum(probe)
			a.batch.Set(slices.Concat([]byte{disk.PrefixFamily}, list[:], name[:]), probe)
		}
	}
	return Outcome{Verdict: Recorded}
}

// file adds a new entry of a workspace step to the index.
func (a *application) file(entry *step.Entry, family, fingerprint content.Digest) {
	if family == (content.Digest{}) || entry.Observed == (content.Ref{}) {
		return
	}
	a.addRow(family, indexRow{entry.Index, entry.Observed})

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
