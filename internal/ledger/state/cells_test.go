package state_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestADivisionMovesBuildersAndLeavesNoneWithoutACell(t *testing.T) {
	s := statetest.New(t)
	var facts []*wire.Fact
	for cell, name := range []string{"a moves", "b stays", "c is left over"} {
		seen := &wire.BuilderSeen{Name: name, Cell: uint32(cell), Draining: true}
		facts = append(facts, &wire.Fact{Kind: &wire.Fact_BuilderSeen{BuilderSeen: seen}})
	}
	divided := &wire.FarmDivided{Table: &wire.CellTable{Cells: 2}, Moves: []*wire.BuilderMove{
		{Name: "a moves", Cell: 1}, {Name: "was removed", Cell: 1},
	}}
	statetest.Apply(t, s, 1, append(facts, &wire.Fact{Kind: &wire.Fact_FarmDivided{FarmDivided: divided}})...)
	if err := s.Load(); err != nil {
		t.Fatal(err)
	}
	var cells []uint32
	for _, seen := range s.Builders() {
		if cells = append(cells, seen.GetCell()); !seen.GetDraining() {
			t.Errorf("%q is no longer drained", seen.GetName())
		}
	}
	if !slices.Equal(cells, []uint32{1, 1, 0}) || s.Cells().GetCells() != 2 {
		t.Errorf("the table is %v, and the builders are in the cells %v", s.Cells(), cells)
	}
}
