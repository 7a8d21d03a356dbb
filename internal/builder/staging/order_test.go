package staging

import (
	"errors"
	"testing"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestAStackThatWouldHideItsIndexIsABadGuess(t *testing.T) {
	a, b := content.Entry{Name: "a", Node: content.Link("x")}, content.Entry{Name: "b", Node: content.Link("x")}
	inner := &trees.Tree{Directory: content.NewDirectory([]content.Entry{a, b}), Children: make([]*trees.Tree, 2)}
	dir := content.Entry{Name: "d", Node: inner.Node()}
	want := &trees.Tree{Directory: content.NewDirectory([]content.Entry{dir}), Children: []*trees.Tree{inner}}
	stack := [][]change{{{Entry: dir, below: []change{{Entry: a}}}}, {{Entry: dir, below: []change{{Entry: b}}}}}
	if tree, err := index(want, stack, false); err != nil || tree == nil || tree.Weight != 3 {
		t.Fatalf("got %v, %v", tree, err)
	}
	for _, cover := range []content.Node{{}, a.Node} { // a whiteout, and a link
		if _, err := index(want, append(stack, []change{{Entry: content.Entry{Name: "d", Node: cover}}}), false); !errors.Is(err, errBadGuess) {
			t.Errorf("above %v, got %v", cover, err)
		}
	}
}
