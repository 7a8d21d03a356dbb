package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEntriesOfCollectedBlobsLeaveMemory(t *testing.T) {
	s, kept := open(t, vfs.NewMem()), noise(0, 100)
	for i := range byte(100) {
		check(t, putIn(s, 1, noise(1+i, 100)))
	}
	check(t, putIn(s, 5, kept))
	check(t, s.Collect(t.Context(), 4)) // this moves the living blob, which leaves an entry behind
	check(t, s.Collect(t.Context(), 5))
	_, err := s.Checkpoint()
	if check(t, err); len(s.recent) != 1 || !readable(t, s, kept) {
		t.Errorf("memory has %d entries for one blob", len(s.recent))
	}
}
