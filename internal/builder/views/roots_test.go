package views

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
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

func TestTheKernelForgetsOldRootsAndCanFindThemAgain(t *testing.T) {
	f := mount(t, nil)
	use := func(version int) {
		v, err := f.Root(t.Context(), f.tree(files{"usr/lib/version": fmt.Sprint(version)}), nil)
		must(t, err)
		defer v.Release()
		if got, err := f.look(v, "usr/lib/version"); err != nil || got != describe(f.store, v.tree, "usr/lib/version") {
			t.Fatalf("root %d has %q: %v", version, got, err)
		}
	}
	for i := range 8 * keptRoots {
		use(i % (4 * keptRoots))
	}
	known := func() int {
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.inodes[fuse.FUSE_ROOT_ID].children)
	}
	for began := time.Now(); known() > keptRoots+1; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the kernel knows %d roots", known())
		}
	}
}
