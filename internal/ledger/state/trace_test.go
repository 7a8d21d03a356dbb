package state

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

var traceSize = flag.Int("entries", 1_000_000, "the size of the trace in benchmarks")

func fill(t testing.TB, s *State, count int) {
	var facts []*wire.Fact
	for number := range count {
		if facts = append(facts, ledgertest.Result(number, "x")); len(facts) == 4000 || number == count-1 {
			apply(t, s, facts...)
			facts = facts[:0]
		}
	}
}

func TestColdEntriesAreFoundAndListed(t *testing.T) {
	const count = 5000
	s := open(t, vfs.NewMem(), "/ledger")
	fill(t, s, count)
	must(t, s.Load())
	var ids []step.ID
	for number := range 2 * count {
		ids = append(ids, ledgertest.Step(number), ledgertest.Step(number))
	}
	entries, err := s.Lookup(ids)
	must(t, err)
	for i, entry := range entries {
		if present := i/2 < count; present != (entry != nil) || present != (s.Hot(ids[i]) != nil) || present && entry.Index != uint64(i/2+1) {
			t.Fatalf("step %d has the entry %+v", i/2, entry)
		}
	}
	var listed []step.ID
	must(t, s.EachEntry(func(entry *step.Entry) error {
		if len(listed) > 0 && entry.ID.Compare(listed[len(listed)-1]) <= 0 {
			t.Errorf("%v is out of order", entry.ID)
		}
		listed = append(listed, entry.ID)
		return nil
	}))
	if len(listed) != count {
		t.Errorf("%d entries were listed", len(listed))
	}
}

func TestHotSetIsBoundedAndKeepsWhatIsUsed(t *testing.T) {
	const capacity, count = 64, 2000
	h := newHotSet(capacity)
	var reader sync.WaitGroup
	reader.Go(func() {
		for number := range count {
			if entry := h.get(ledgertest.Step(number)); entry != nil && entry.ID != ledgertest.Step(number) {
				t.Errorf("step %d has another's entry", number)
			}
		}
	})
	for number := range count {
		h.add(h.epoch.Load(), &step.Entry{ID: ledgertest.Step(number)})
	}
	reader.Wait()
	used := &step.Entry{ID: ledgertest.Step(-1)}
	h.add(h.epoch.Load(), used)
	for number := range 4 * capacity {
		if h.add(h.epoch.Load(), &step.Entry{ID: ledgertest.Step(count + number)}); h.get(used.ID) != used {
			t.Fatal("an entry in use was dropped")
		}
	}
	if h.get(ledgertest.Step(count)) != nil {
		t.Error("an unused entry outlived two generations")
	}
}

func TestHotSetKeepsEntriesAsItGrows(t *testing.T) {
	h := newHotSet(4 * firstSlots)
	for number := range 2 * firstSlots {
		h.add(h.epoch.Load(), &step.Entry{ID: ledgertest.Step(number)})
	}
	for number := range 2 * firstSlots {
		if h.get(ledgertest.Step(number)) == nil {
			t.Fatalf("entry %d was dropped", number)
		}
	}
}

func TestLookupSinceFindsWhatWasRecordedSinceHoweverColdItGrows(t *testing.T) {
	s := open(t, vfs.NewMem(), "ledger")
	s.hot = newHotSet(4)
	must(t, s.Load())
	random := rand.New(rand.NewPCG(1, 2))
	for count := 1; count <= 500; count++ {
		if apply(t, s, ledgertest.Result(count, "x")); count%100 == 0 {
			must(t, s.Load())
		}
		number := max(count-random.IntN(12), 1) // which is also its index
		entries, err := s.LookupSince([]step.ID{ledgertest.Step(number)}, uint64(number-1))
		if must(t, err); entries[0] == nil {
			t.Fatalf("of %d entries, number %d is said to be absent", count, number)
		}
	}
	apply(t, s, ledgertest.Result(501, "x"))
	s.disk = nil // memory must be enough
	if entries, err := s.LookupSince([]step.ID{ledgertest.Step(0)}, 501); err != nil || entries[0] != nil {
		t.Errorf("a step that was absent just now has %v, %v", entries[0], err)
	}
}

func TestRememberedAbsenceEndsWithAnEntryHoweverColdItGrows(t *testing.T) {
	s := open(t, vfs.NewMem(), "ledger")
	s.hot = newHotSet(4)
	entry := richEntry()
	wantFound := func(want bool) {
		t.Helper()
		entries, err := s.LookupWanted([]step.ID{entry.ID})
		if must(t, err); (entries[0] != nil) != want {
			t.Fatalf("got %v, want an entry: %v", entries[0], want)
		}
	}
	wantFound(false)
	wantFound(false)
	apply(t, s, succeeded(entry))
	for i := range 20 {
		other := *entry
		other.ID = ledgertest.Step(1000 + i)
		apply(t, s, succeeded(&other))
	}
	if s.Hot(entry.ID) != nil {
		t.Fatal("the entry is still hot")
	}
	wantFound(true)
}

// BenchmarkTrace fills a trace on a real disk, and then reads it.
func BenchmarkTrace(b *testing.B) {
	dir := b.TempDir()
	s, began := open(b, vfs.Default, dir), time.Now()
	fill(b, s, *traceSize)
	b.Logf("%.0f entries a second", float64(*traceSize)/time.Since(began).Seconds())
	must(b, s.disk.Close())
	began = time.Now()
	s = open(b, vfs.Default, dir)
	b.Logf("reopened in %v", time.Since(began))
	ids := make([]step.ID, 40_000)
	for name, first := range map[string]int{"Absent": *traceSize, "Cold": 0} {
		b.Run(name+"40000", func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				s.hot.clear(s.facts)
				for i := range ids {
					ids[i] = ledgertest.Step(first + rand.IntN(*traceSize))
				}
				b.StartTimer()
				_, err := s.Lookup(ids)
				must(b, err)
			}
		})
	}
	b.Run("Hot40000", func(b *testing.B) {
		for i := range ids {
			ids[i] = ledgertest.Step(i)
		}
		_, err := s.Lookup(ids)
		must(b, err)
		for b.Loop() {
			for _, id := range ids {
				s.Hot(id)
			}
		}
	})
	files, err := os.ReadDir(filepath.Join(dir, "store"))
	must(b, err)
	var size int64
	for _, file := range files {
		if info, err := file.Info(); err == nil && strings.HasSuffix(file.Name(), ".sst") {
			size += info.Size()
		}
	}
	b.Logf("%d bytes an entry", size/int64(*traceSize))
}
