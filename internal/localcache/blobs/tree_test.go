package blobs

import (
	"fmt"
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

// treeOf puts the files in directories of four.
func treeOf(files []content.Ref) *trees.Tree {
	var dirs []content.Entry
	subtrees := map[content.Ref]*trees.Tree{}
	for at := 0; at < len(files); at += 4 {
		var entries []content.Entry
		for i, ref := range files[at:min(at+4, len(files))] {
			entries = append(entries, content.Entry{Name: fmt.Sprint(i), Node: content.File(ref, false)})
		}
		dir, _ := trees.Assemble(content.NewDirectory(entries), nil)
		subtrees[dir.Ref], dirs = dir, append(dirs, content.Entry{Name: fmt.Sprint(at), Node: dir.Node()})
	}
	tree, _ := trees.Assemble(content.NewDirectory(dirs), func(ref content.Ref) (*trees.Tree, error) {
		return subtrees[ref], nil
	})
	return tree
}

func TestAHeldTreeIsReadWithoutAFetchWhateverIsEvicted(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := open(t, rapid.SampledFrom([]int64{1, 100 << 10, 1 << 20}).Draw(r, "budget"))
		defer f.Close()
		all, holds := f.put(160, 100), map[int]*Hold{}
		held := map[*Hold][]content.Ref{}
		for range 30 {
			slot, first := rapid.IntRange(0, 2).Draw(r, "slot"), 4*rapid.IntRange(0, 30).Draw(r, "first")
			files, h := all[first:][:rapid.IntRange(1, 40).Draw(r, "count")], f.Hold()
			if err := h.FetchTree(t.Context(), treeOf(files)); err != nil {
				r.Fatal(err)
			}
			if old := holds[slot]; old != nil {
				old.Release()
				delete(held, old)
			}
			holds[slot], held[h] = h, files
			for _, files := range held {
				for _, ref := range files {
					if !f.Peek(ref, make([]byte, ref.Size), 0) {
						r.Fatal("a held file is gone")
					}
				}
			}
		}
		for h := range held {
			h.Release()
		}
	})
}

func TestAFileAddedToALargeDirectoryIsFetchedWithoutALookAtTheOthers(t *testing.T) {
	f, store := open(t, 64<<20), new(contenttest.Store)
	all := f.put(303, 100)
	var entries []content.Entry
	for i, ref := range all[3:] {
		entries = append(entries, content.Entry{Name: fmt.Sprint(i), Node: content.File(ref, false)})
	}
	shared := content.Mount{Path: ".", Node: content.Tree(store.Put(content.NewDirectory(entries).Encode()))}
	cache := trees.NewCache(store)
	for i, own := range all[:3] {
		inputs, err := cache.Load(t.Context(), []content.Mount{shared, {Path: "own", Node: content.File(own, false)}})
		if err != nil {
			t.Fatal(err)
		}
		h := f.Hold()
		if err := h.FetchTree(t.Context(), inputs.Root); err != nil {
			t.Fatal(err)
		}
		for _, ref := range append([]content.Ref{own}, all[3:]...) {
			if !f.Peek(ref, make([]byte, ref.Size), 0) {
				t.Fatal("a held file is gone")
			}
		}
		if _, known := f.places.Get(shared.Node.Digest); known != (i > 0) {
			t.Errorf("after %d steps, the shared directory is known to be whole: %t", i+1, known)
		}
		h.Release()
	}
	runtime.KeepAlive(cache)
}

func TestHoldsThatOverlapKeepNoPackForEver(t *testing.T) {
	const budget = 4 << 20
	f := open(t, budget)
	all, last := f.put(3000, 10<<10), f.Hold()
	var sources []content.Ref
	for at := 0; at < len(all); at += 30 { // each pack gets a file that all later steps need
		sources = append(sources, all[at])
		next := f.Hold()
		if err := next.FetchTree(t.Context(), treeOf(sources)); err != nil {
			t.Fatal(err)
		}
		last.Release()
		last = next
		f.check(all[at:][:30]...)
		if _, size := f.onDisk(); size > 2*budget {
			t.Fatalf("%d bytes on the disk", size)
		}
	}
	last.Release()
}
