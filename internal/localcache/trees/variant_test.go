package trees

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
)

func file(text string) content.Node { return content.File(content.RefOf([]byte(text)), false) }

// crowded stores a directory of so many files, and one small directory among them.
func crowded(store *contenttest.Store, files int) content.Node {
	inner := content.NewDirectory([]content.Entry{{Name: "inner", Node: file("inner")}})
	entries := []content.Entry{{Name: "5sub", Node: content.Tree(store.Put(inner.Encode()))}}
	for i := range files {
		entries = append(entries, content.Entry{Name: fmt.Sprint(i, ".h"), Node: file(fmt.Sprint(i))})
	}
	return content.Tree(store.Put(content.NewDirectory(entries).Encode()))
}

// plain assembles a tree again from all its entries.
func plain(t *testing.T, tree *Tree) *Tree {
	t.Helper()
	subtrees := map[content.Ref]*Tree{}
	for i, child := range tree.Children {
		if child != nil {
			subtrees[tree.Entries[i].Ref] = plain(t, child)
		}
	}
	directory := content.NewDirectory(slices.Clone(tree.Entries))
	again, err := Assemble(directory, func(ref content.Ref) (*Tree, error) { return subtrees[ref], nil })
	if err != nil {
		t.Fatal(err)
	}
	return again
}

func describe(tree *Tree) []any {
	if tree == nil {
		return nil
	}
	all := []any{tree.Ref, tree.Weight, tree.Files, tree.Bytes, tree.Sketch, tree.longestPath}
	for _, child := range tree.Children {
		all = append(all, describe(child))
	}
	return all
}

func listDifferences(old, now *Tree) (list []any) {
	for name, d := range Differences(old, now) {
		list = append(list, name, d.OldNode, d.NewNode, describe(d.Old), describe(d.New))
	}
	return list
}

func TestVariantsOfALargeDirectoryAreLikePlainTrees(t *testing.T) {
	store, random := new(contenttest.Store), rand.New(rand.NewPCG(1, 2))
	cache, bases := NewCache(store), []content.Node{crowded(store, 300), crowded(store, 301)}
	last, variants, parted := Empty, 0, 0
	for range 400 {
		added := map[string]content.Node{}
		for range random.IntN(4) {
			n := random.IntN(300)
			switch random.IntN(6) {
			case 0:
				added[fmt.Sprint(n, ".h")] = file(fmt.Sprint(n)) // which is there already
			case 1:
				added[fmt.Sprint("5sub/", n)] = file("below")
			case 2:
				added[fmt.Sprint(n%5, "new/a/long/way/down")] = content.Link("target")
			default:
				added[fmt.Sprint(n%5, ".c")] = file(fmt.Sprint(n % 7))
			}
		}
		mounts := []content.Mount{{Path: ".", Node: bases[random.IntN(8)/7]}}
		for _, path := range slices.Sorted(maps.Keys(added)) {
			mounts = append(mounts, content.Mount{Path: path, Node: added[path]})
		}
		if random.IntN(5) == 0 {
			over := content.Entry{Name: []string{"7.h", "5sub"}[random.IntN(2)], Node: file("over")}
			layer := store.Put(content.NewDirectory([]content.Entry{over}).Encode())
			mounts = append(mounts, content.Mount{Path: content.LayerPath, Node: content.Tree(layer)})
		}
		inputs, err := cache.Load(t.Context(), mounts)
		if err != nil {
			t.Fatal(err)
		}
		tree := inputs.Root
		if !reflect.DeepEqual(describe(tree), describe(plain(t, tree))) {
			t.Fatalf("with %v, it is unlike the tree of its entries", added)
		}
		got, want := listDifferences(last, tree), listDifferences(plain(t, last), plain(t, tree))
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("with %v, got the differences %v, want %v", added, got, want)
		}
		if last = tree; tree.variant != nil {
			variants++
		}
		if base, more := tree.Parts(); base != nil {
			if parted++; content.NewDirectory(slices.Concat(base.Entries, more.Entries)).Ref != tree.Ref {
				t.Fatalf("with %v, its parts have other entries", added)
			}
		}
	}
	if variants < 200 || parted < 100 {
		t.Errorf("only %d trees were variants, and %d had parts", variants, parted)
	}
}

// What a builder pays for a step that adds a file to a large directory: its tree, and how that differs from the last.
func BenchmarkAddingToALargeDirectory(b *testing.B) {
	store := new(contenttest.Store)
	cache, base, last := NewCache(store), crowded(store, 16_000), Empty
	tree := func(i int) *Tree {
		own := content.Mount{Path: fmt.Sprint(i*7919%16_000, ".c"), Node: file("c")}
		inputs, err := cache.Load(b.Context(), []content.Mount{{Path: ".", Node: base}, own})
		if err != nil {
			b.Fatal(err)
		}
		return inputs.Root
	}
	b.Run("load", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			last = tree(i)
		}
	})
	b.Run("compare", func(b *testing.B) {
		for now := tree(1); b.Loop(); {
			for range Differences(last, now) { //nolint:revive // only its time counts
			}
		}
	})
}
