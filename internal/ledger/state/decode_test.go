package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func limited(t *testing.T, s *State, hotBytes int64) *State {
	s.LimitHot(hotBytes)
	must(t, s.Load())
	return s
}

// results returns a log entry with the results of some steps, and their ids.
func results(t *testing.T, from, to int) (entry []byte, ids []step.ID) {
	batch := new(wire.FactBatch)
	for i := from; i < to; i++ {
		id := content.Sum(fmt.Append(nil, i))
		batch.Facts, ids = append(batch.Facts, succeeded(&step.Entry{ID: id, Builder: "builder"})), append(ids, id)
	}
	entry, err := proto.Marshal(batch)
	if err != nil || len(entry) < parallelBytes {
		t.Fatalf("the entry has %d bytes: %v", len(entry), err)
	}
	return entry, ids
}

// The same steps are recorded after their entry was prepared, or before. The hot set may have lost them either way.
func TestAPreparedEntryGoesByAllThatWasAppliedBeforeIt(t *testing.T) {
	const steps = 200
	for _, hotBytes := range []int64{4 << 10, 1 << 30} {
		for _, preparedFirst := range []bool{true, false} {
			s, index := limited(t, open(t, vfs.NewMem(), "/ledger"), hotBytes), uint64(0)
			apply := func(entry []byte, want Verdict) {
				t.Helper()
				index++
				outcomes, err := s.ApplyEncoded(index, [][]byte{entry})
				if err != nil || outcomes[0].Verdict != want || outcomes[len(outcomes)-1].Verdict != want {
					t.Fatalf("with %d hot bytes, entry %d came to %v: %v", hotBytes, index, outcomes[0].Verdict, err)
				}
			}
			earlier, _ := results(t, steps, 2*steps)
			first, _ := results(t, 0, steps)
			again, _ := results(t, 0, steps)
			apply(earlier, Recorded)
			if !preparedFirst {
				apply(first, Recorded)
			}
			s.Prepare(again)
			if <-s.prepared[0].done; preparedFirst {
				apply(first, Recorded)
			}
			if apply(again, Repeated); len(s.prepared) > 0 {
				t.Error("the preparation was not used")
			}
		}
	}
}

func TestAnEntryThatIsNeitherHotNorFlushedIsFound(t *testing.T) {
	s := limited(t, open(t, vfs.NewMem(), "/ledger"), 4<<10)
	var all []step.ID
	for index := range 2 {
		entry, ids := results(t, index*200, (index+1)*200)
		if _, err := s.ApplyEncoded(uint64(index+1), [][]byte{entry}); err != nil {
			t.Fatal(err)
		}
		if all = append(all, ids...); index == 0 {
			s = limited(t, reopen(t, s), 4<<10)
		}
	}
	entries, err := s.Lookup(all)
	for i, entry := range entries {
		if entry == nil || err != nil {
			t.Fatalf("entry %d is missing: %v", i, err)
		}
	}
}
