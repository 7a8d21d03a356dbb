// Package route says which cell a step belongs to. It goes by a hash of the step's command, and not of its identity.
// Steps with one identity still meet in one cell, so they run once. But a hint can be routed before its identity is
// known, and the same step of a later commit returns to the builders that have its inputs.
package route

import (
	"math"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/step"
)

// A Key is the hash of a command. Schedulers of two releases must compute the same.
type Key uint64

// Of returns the key of a command.
func Of(command step.EncodedCommand) Key { return Key(xxhash.Sum64String(command.Identifying())) }

// A Table gives each cell a range of keys. Its zero value has one cell.
type Table struct {
	starts []Key // of the ranges of all cells but the first, in rising order
}

// Even returns a table whose ranges are all of one size.
func Even(cells int) (t Table) {
	for cell := 1; cell < cells; cell++ {
		t.starts = append(t.starts, math.MaxUint64/Key(cells)*Key(cell))
	}
	return t
}

// Cells returns how many there are. They are numbered from 0.
func (t Table) Cells() int { return len(t.starts) + 1 }

// Cell returns the cell of a command. It hashes nothing while there is only one.
func (t Table) Cell(command step.EncodedCommand) int {
	if len(t.starts) == 0 {
		return 0
	}
	key := Of(command)
	return sort.Search(len(t.starts), func(i int) bool { return key < t.starts[i] })
}

// Split returns, for each cell, the items that belong to it, in their order. With one cell it copies nothing.
func Split[T any](t Table, items []T, command func(T) step.EncodedCommand) [][]T {
	if t.Cells() == 1 {
		return [][]T{items}
	}
	parts := make([][]T, t.Cells())
	for _, item := range items {
		cell := t.Cell(command(item))
		parts[cell] = append(parts[cell], item)
	}
	return parts
}
