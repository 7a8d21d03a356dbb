package layout_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/cell/layout"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Machines join one after another, while the farm is divided again and again.
func TestNoCellIsMadeOfAFewMachines(t *testing.T) {
	const machines, each = 50, 20
	var farm layout.Farm
	var table *wire.CellTable
	for machine := range machines {
		for i := range each {
			state := &wire.BuilderState{Platform: step.DefaultPlatform, Slots: 32, Machine: uint64(1 + machine)}
			farm.Seat(table, fmt.Sprint("builder-", machine*each+i), state)
		}
		if machine%3 == 0 || machine == machines-1 {
			table = cmp.Or(farm.Plan(table, 0, nil), table)
			farm.Divided(&wire.FarmDivided{Table: table, Moves: farm.Moves(table)})
		}
	}
	together := map[[2]int]int{}
	for i := range machines * each {
		cell, _ := farm.CellOf(fmt.Sprint("builder-", i))
		if together[[2]int{i / each, cell}]++; together[[2]int{i / each, cell}] > each/2 {
			t.Fatalf("of %d cells, number %d has most builders of machine %d", table.GetCells(), cell, i/each)
		}
	}
}
