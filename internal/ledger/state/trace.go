package state

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// lookupShare is the fewest cold ids that are worth another goroutine.
const lookupShare = 48

// flushedShare is the fewest that are worth asking how far the database has flushed.
const flushedShare = 8

func traceKey(buffer []byte, id *step.ID) []byte {
	return append(append(buffer[:0], disk.PrefixTrace), id[:]...)
}

// Hot returns a step's entry if it is in memory, as those lately applied or looked up are.
// It takes no lock and reads no disk. Nil means "not known".
func (s *State) Hot(id step.ID) *step.Entry { return s.hot.get(id) }

// Lookup returns the entry of each id, or nil where the trace has none, and makes them hot.
func (s *State) Lookup(ids []step.ID) ([]*step.Entry, error) {
	return s.lookup(ids, func(int) bool { return false })
}

// LookupWanted is Lookup for steps that many builds ask about until they have run. It remembers absences.
func (s *State) LookupWanted(ids []step.ID) ([]*step.Entry, error) { return s.LookupSince(ids, 0) }

// LookupSince is LookupWanted for steps that had no entry at a ledger index. It reads the disk only if
// some entry that was recorded since then has left the memory.
func (s *State) LookupSince(ids []step.ID, absentAt uint64) ([]*step.Entry, error) {
	tables := s.hot.current.Load()
	var read []int
	entries, err := s.lookup(ids, func(i int) bool {
		if s.hot.hasAllSince(absentAt) {
			return true
		}
		if _, absent := tables.absent.Get(ids[i]); absent && s.hot.current.Load() == tables {
			return true
		}
		read = append(read, i)
		return false
	})
	for _, i := range read {
		if entries[i] == nil && err == nil {
			tables.absent.Add(ids[i], struct{}{})
		}
	}
	return entries, err
}

func (s *State) lookup(ids []step.ID, stillAbsent func(int) bool) ([]*step.Entry, error) {
	entries := make([]*step.Entry, len(ids))
	var cold []int
	for i, id := range ids {
		if entries[i] = s.hot.get(id); entries[i] == nil && !stillAbsent(i) {
			cold = append(cold, i)
		}
	}
	if len(cold) == 0 {
		return entries, nil
	}
	slices.SortFunc(cold, func(a, b int) int { return ids[a].Compare(ids[b]) })
	share := max(lookupShare, len(cold)/runtime.GOMAXPROCS(0)+1)
	if len(cold) <= share {
		return entries, s.readEntries(ids, cold, entries)
	}
	var group errgroup.Group
	for part := range slices.Chunk(cold, share) {
		group.Go(func() error { return s.readEntries(ids, part, entries) })
	}
	return entries, group.Wait()
}

// readEntries fills in entries at the given places.
func (s *State) readEntries(ids []step.ID, places []int, entries []*step.Entry) error {
	var key []byte
	var found []*step.Entry
	epoch, codec := s.hot.epoch.Load(), s.codec.Load()
	find := s.disk.Find
	if len(places) >= flushedShare {
		find = s.findMissed
	}
	err := find(len(places), func(i int) []byte {
		key = traceKey(key, &ids[places[i]])
		return key
	}, func(i int, value []byte) error {
		entry, err := codec.read(ids[places[i]], value)
		if err != nil {
			return err
		}
		entries[places[i]] = entry
		found = append(found, entry)
		return nil
	})
	s.hot.add(epoch, found...)
	return err
}

// findMissed is disk.Find for entries that the hot set lacks. That has nearly always all that the database has yet to
// flush. Its memtables have no filters, so seeking in them takes most of the time of a miss.
func (s *State) findMissed(count int, key func(int) []byte, found func(int, []byte) error) error {
	return s.disk.FindFlushed(appliedKey, func(value []byte) bool {
		var applied, facts uint64
		return disk.ReadNumbers(value, &applied, &facts) && s.hot.hasAllSince(facts)
	}, count, key, found)
}

// EachEntry visits the trace in the order of ids, until visit returns an error.
func (s *State) EachEntry(visit func(*step.Entry) error) error {
	return s.eachRun(disk.PrefixTrace, visit)
}

func (s *State) eachRun(prefix byte, visit func(*step.Entry) error) error {
	codec := s.codec.Load()
	return s.disk.ScanPrefix(prefix, func(key, value []byte) error {
		var id step.ID
		copy(id[:], key[1:])
		entry, err := codec.read(id, value)
		if err != nil {
			return err
		}
		return visit(entry)
	})
}
