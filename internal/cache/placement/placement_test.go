package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/placement"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestOrderIsEvenAndStable(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e"}
	five, four, firsts := placement.New(names), placement.New(names[:4]), make([]int, 5)
	for i := range 5000 {
		digest := content.Sum(fmt.Append(nil, i))
		order := five.AppendOrder(nil, digest)
		firsts[order[0]]++
		for place, node := range order {
			if five.Owns(node, digest) != (place < placement.Owners) {
				t.Fatalf("Owns disagrees with the order %v about node %d", order, node)
			}
		}
		if !slices.Equal(slices.DeleteFunc(order, func(node int) bool { return node == 4 }), four.AppendOrder(nil, digest)) {
			t.Fatal("removing a node reordered the others")
		}
	}
	if slices.Min(firsts) < 900 || slices.Max(firsts) > 1100 {
		t.Errorf("uneven: %v", firsts)
	}
}
