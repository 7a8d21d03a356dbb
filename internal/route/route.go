// Package route says which cell a step belongs to. It goes by a hash of the step's command, and not of its identity.
// Steps with one identity still meet in one cell, so they run once. But a hint can be routed before its identity is
// known, and the same step of a later commit returns to the builders that have its inputs.
//
// A platform's steps go only to the cells that have its builders. A command that would fill its cell is spread: its
// steps go by their identities.
package route

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Key has 16 bits of the hash of a command's platform, and 48 of the command's own. Schedulers of two releases must
// compute the same. No command has the key 0, which stands for an unknown one and belongs to the first cell.
type Key uint64

const (
	commandBits = 48
	commandMask = 1<<commandBits - 1
)

// Of returns the key of a command.
func Of(command step.EncodedCommand) Key {
	platform, _ := command.Placement()
	return ofPlatform(platform) | Key(xxhash.Sum64String(command.Identifying()))&commandMask | 1
}

func ofPlatform(name string) Key { return Key(xxhash.Sum64String(name)) &^ commandMask }

// A Table gives each key a cell. It never changes, and its zero value has one cell.
type Table struct {
	table     *wire.CellTable
	platforms map[Key]*wire.PlatformCells // two that share a hash share their cells, and borrow builders if need be
}

// FromWire takes a table, or nil for one cell.
func FromWire(table *wire.CellTable) Table {
	t := Table{table: table, platforms: map[Key]*wire.PlatformCells{}}
	for _, platform := range table.GetPlatforms() {
		t.platforms[ofPlatform(platform.GetName())] = platform
	}
	return t
}

// Wire undoes FromWire.
func (t Table) Wire() *wire.CellTable { return t.table }

// Even returns a table that divides the default platform among all of its cells.
func Even(cells int) Table {
	platform := &wire.PlatformCells{Name: step.DefaultPlatform, Count: uint32(cells)}
	return FromWire(&wire.CellTable{Cells: uint32(cells), Platforms: []*wire.PlatformCells{platform}})
}

// Cells returns how many there are. They are numbered from 0.
func (t Table) Cells() int { return max(int(t.table.GetCells()), 1) }

// Spreads reports whether the steps with a key go by their identities.
func (t Table) Spreads(key Key) bool { return slices.Contains(t.table.GetSpread(), uint64(key)) }

// CellOf returns the cell of the step with that key and identity.
func (t Table) CellOf(key Key, id step.ID) int {
	platform := t.platforms[key&^commandMask]
	if platform == nil || key == 0 {
		return 0
	}
	hash := uint64(key)
	if t.Spreads(key) {
		hash = binary.BigEndian.Uint64(id[:])
	}
	place := (hash & commandMask) * uint64(platform.GetCount()) >> commandBits
	return (int(platform.GetFirst()) + int(place)) % t.Cells()
}

// Cell returns the cell of a step. It hashes nothing while there is only one.
func (t Table) Cell(task *step.Task) int {
	if t.Cells() == 1 {
		return 0
	}
	return t.CellOf(Of(task.Command), task.ID)
}

// Split returns, for each cell, the items that belong to it, in their order. With one cell it copies nothing.
func Split[T any](t Table, items []T, task func(T) *step.Task) [][]T {
	if t.Cells() == 1 {
		return [][]T{items}
	}
	parts := make([][]T, t.Cells())
	for _, item := range items {
		cell := t.Cell(task(item))
		parts[cell] = append(parts[cell], item)
	}
	return parts
}

// SplitHints is Split for hints. It drops those of a command that is spread, since they have no identity yet.
func SplitHints(t Table, hints []step.Upcoming) [][]step.Upcoming {
	if t.Cells() == 1 {
		return [][]step.Upcoming{hints}
	}
	parts := make([][]step.Upcoming, t.Cells())
	for _, hint := range hints {
		if key := Of(hint.Command); !t.Spreads(key) {
			cell := t.CellOf(key, step.ID{})
			parts[cell] = append(parts[cell], hint)
		}
	}
	return parts
}
