package views

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/quarrylabs/quarry/internal/builder/trees"
)

// Each root is held open, so that the kernel forgets none for lack of memory.
func TestTreesOfIdleRootsAreLetGo(t *testing.T) {
	const images = 2 * keptTops
	f := mount(t, nil)
	var shown []weak.Pointer[trees.Tree]
	var held []*View
	var names []string
	for i := range images {
		tree := f.tree(files{"version": fmt.Sprint(i)})
		v, err := f.Root(t.Context(), tree, nil)
		must(t, err)
		shown, held, names = append(shown, weak.Make(tree)), append(held, v), append(names, v.Name())
	}
	must(t, f.looker.Call("Looker.Pin", names, new(string)))
	for _, v := range held {
		v.Release()
	}
	runtime.GC()
	defer runtime.KeepAlive(f)
	for _, tree := range shown {
		if tree.Value() == nil {
			return
		}
	}
	t.Errorf("it keeps the trees of all %d idle roots", images)
}
