// Package memotest compares the weights of caches with the live heap. It is of no use to a parallel test.
package memotest

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// Key returns a digest for each number.
func Key(i int) content.Digest { return content.Sum(fmt.Append(nil, i)) }

// Weighs fails if what fill leaves on the heap is over half as much again as weight then says.
// That allows for the allocator, and for maps that have just grown.
func Weighs(t *testing.T, fill func(), weight func() int64) {
	t.Helper()
	runtime.GC() // pools are empty only after two collections
	before := testkit.LiveBytes()
	fill()
	runtime.GC()
	live, said := testkit.LiveBytes()-before, weight()
	if t.Logf("it weighs %d KiB, and keeps %d KiB", said>>10, live>>10); live > said*3/2 {
		t.Fail()
	}
}

// Check is Weighs for a table that goes by bytes, and is given count values.
func Check[V any](t *testing.T, table *memo.Table[V], count int, value func(i int) V) {
	t.Helper()
	Weighs(t, func() {
		for i := range count {
			table.Add(Key(i), value(i))
		}
	}, table.Weight)
}

// Links returns a directory of so many links, whose targets have at least that length. Each number gives another.
func Links(number, count, targetBytes int) *content.Directory {
	entries := make([]content.Entry, count)
	for i := range entries {
		entries[i] = content.Entry{Name: fmt.Sprint(i), Node: content.Link(fmt.Sprintf("%0*d", targetBytes, number))}
	}
	return content.NewDirectory(entries)
}
