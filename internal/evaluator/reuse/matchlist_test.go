package reuse

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

func FuzzMatchListFindsItsPairs(f *testing.F) {
	f.Add([]byte{3, 1, 2})
	f.Fuzz(func(t *testing.T, numbers []byte) {
		// The identities differ only past the prefix by which they are sorted.
		identity := func(number byte) step.ID { return step.ID{20: number} }
		var pairs []byte
		listed := map[byte]bool{}
		for _, number := range numbers {
			id, entry := identity(number), step.ID{1, number}
			pairs, listed[number] = append(append(pairs, id[:]...), entry[:]...), true
		}
		list := newMatchList(pairs)
		for number := range byte(255) {
			want := identity(number)
			if listed[number] {
				want = step.ID{1, number}
			}
			if got := list.EntryFor(identity(number)); got != want {
				t.Fatalf("%d leads to %s", number, got)
			}
		}
	})
}
