package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// presentTable names the one row of the table of cells.
const presentTable = "present"

// Cells returns how the farm is divided, or nil if it never was.
func (s *State) Cells() *wire.CellTable {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.cells[presentTable]
}

// divide leaves no builder in a cell that has gone, even one that was first seen after the moves were chosen.
func (a *application) divide(fact *wire.FarmDivided) Outcome {
	moves := map[string]uint32{}
	for _, move := range fact.GetMoves() {
		moves[move.GetName()] = move.GetCell()
	}
	for _, seen := range a.Builders() {
		cell, moved := moves[seen.GetName()]
		if !moved {
			cell = seen.GetCell()
		}
		seen = proto.CloneOf(seen)
		seen.Cell = cell % max(fact.GetTable().GetCells(), 1)
		put(a, disk.PrefixBuilder, a.builders, seen.GetName(), seen)
	}
	return put(a, disk.PrefixCells, a.cells, presentTable, fact.GetTable())
}
