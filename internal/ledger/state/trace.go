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
		if s.hot.current.Load().completeAfter < absentAt { // read after the miss, since a turnover may have caused that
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
	err := s.disk.Find(len(places), func(i int) []byte {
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
