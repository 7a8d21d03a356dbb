package trees

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/memo/memotest"
)

func TestTreesAreWeighedWithTheirTexts(t *testing.T) {
	for _, shape := range []struct{ trees, entries, text int }{{50_000, 1, 1}, {100, 1000, 1}, {50, 50, MaxLinkBytes}} {
		memotest.Check(t, NewCache(nil).known, shape.trees, func(i int) *Tree {
			tree, err := Assemble(memotest.Links(i, shape.entries, shape.text), nil)
			if err != nil {
				t.Fatal(err)
			}
			return tree
		})
	}
}
