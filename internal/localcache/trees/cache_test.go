package trees

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestSmallParentsDoNotKeepEveryLargeDirectory(t *testing.T) {
	// The cache goes by digests and counts alone, so all versions can share their entries.
	const versionsThatFit, entryBytes = 20, 96
	entries := make([]content.Entry, memoryBytes/entryBytes/versionsThatFit)
	cache := NewCache(nil)
	remember := func(name string, count int, children ...*Tree) *Tree {
		directory := &content.Directory{Ref: content.RefOf([]byte(name)), Entries: entries[:count]}
		return cache.Remember(&Tree{Directory: directory, Children: children})
	}
	inUse := remember("in use", 1)
	var versions []weak.Pointer[Tree]
	for i := range 10 * versionsThatFit {
		large := remember(fmt.Sprint("large", i), len(entries))
		remember(fmt.Sprint("parent", i), 1, large)
		versions = append(versions, weak.Make(large))
		if remember("in use", 1) != inUse {
			t.Fatal("it forgot a tree that every load uses")
		}
	}
	runtime.GC()
	alive := 0
	for _, version := range versions {
		if version.Value() != nil {
			alive++
		}
	}
	if alive == 0 || alive > versionsThatFit*11/10 {
		t.Errorf("a cache with room for %d versions keeps %d", versionsThatFit, alive)
	}
	runtime.KeepAlive(cache)
}
