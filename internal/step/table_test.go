package step_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

type numbered struct {
	id     step.ID
	number int
}

func (n numbered) Identity() *step.ID { return &n.id }

func TestATableIsAMapThoughPrefixesClash(t *testing.T) {
	var table step.Table[numbered]
	want, random := map[step.ID]numbered{}, rand.New(rand.NewPCG(1, 2))
	for i := range 5000 {
		id := step.ID{0: byte(random.IntN(3)), 31: byte(random.IntN(4))}
		expected, present := want[id]
		if got, found := table.Get(id); got != expected || found != present {
			t.Fatalf("got %v, want %v", got, expected)
		}
		if random.IntN(2) == 0 {
			want[id] = numbered{id, i}
			table.Put(want[id])
		} else if got, found := table.Take(id); got != expected || found != present {
			t.Fatalf("took %v, want %v", got, expected)
		} else {
			delete(want, id)
		}
		if table.Len() != len(want) || len(slices.Collect(table.All())) != len(want) {
			t.Fatalf("it has %d values, want %d", table.Len(), len(want))
		}
	}
}

func TestATableGrowsAndShrinks(t *testing.T) {
	var table step.Table[numbered]
	const count = 3000
	id := func(i int) step.ID { return step.ID{0: byte(i), 1: byte(i >> 9), 31: byte(i >> 8)} }
	for i := range count {
		table.Put(numbered{id(i), i})
	}
	for left, i := range slices.Backward(rand.Perm(count)) {
		if got, _ := table.Take(id(i)); got != (numbered{id(i), i}) || table.Len() != left {
			t.Fatalf("took %v for %d, which left %d values, want %d", got, i, table.Len(), left)
		}
	}
}
