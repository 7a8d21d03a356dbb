package layout

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Moves returns those that put each builder into one of its platform's cells, and even out their slots. Each builder
// moves once at most, and only if that makes two cells more alike.
func (f *Farm) Moves(table *wire.CellTable) (moves []*wire.BuilderMove) {
	byPlatform := map[string][]*seat{}
	// Builders with names that are alike tend to share a machine, and should not move together.
	scattered := func(a, b string) int {
		return cmp.Or(cmp.Compare(xxhash.Sum64String(a), xxhash.Sum64String(b)), cmp.Compare(a, b))
	}
	for _, name := range slices.SortedFunc(maps.Keys(f.seats), scattered) {
		s := f.seats[name]
		byPlatform[s.platform] = append(byPlatform[s.platform], s)
	}
	for _, name := range slices.Sorted(maps.Keys(byPlatform)) {
		moves = append(moves, even(byPlatform[name], f.platforms[name].loads, cellsOf(table, entryOf(table, name)))...)
	}
	return moves
}

func even(seats []*seat, loads [cluster.MaxCells]load, cells []int) (moves []*wire.BuilderMove) {
	move := func(s *seat, to int) {
		loads[s.cell].add(s, -1)
		loads[to].add(s, 1)
		moves = append(moves, &wire.BuilderMove{Name: s.name, Cell: uint32(to)})
	}
	// The largest go first, so that the small ones are left to fill the gaps.
	slices.SortStableFunc(seats, func(a, b *seat) int { return cmp.Compare(b.slots, a.slots) })
	var staying [cluster.MaxCells][]*seat
	for _, s := range seats {
		if slices.Contains(cells, s.cell) {
			staying[s.cell] = append(staying[s.cell], s)
		} else {
			move(s, lightest(&loads, cells))
		}
	}
	for moved := true; moved; {
		moved = false
		to := lightest(&loads, cells)
		heaviestFirst := slices.SortedStableFunc(slices.Values(cells), func(a, b int) int {
			return loads[b].compare(loads[a])
		})
		for _, from := range heaviestFirst {
			gap := loads[from].slots - loads[to].slots
			if at := slices.IndexFunc(staying[from], func(s *seat) bool { return 0 < s.slots && s.slots < gap }); at >= 0 {
				move(staying[from][at], to)
				staying[from], moved = slices.Delete(staying[from], at, at+1), true
				break
			}
		}
	}
	return moves
}

// Divided takes an applied fact, as the ledger's rule does.
func (f *Farm) Divided(fact *wire.FarmDivided) {
	moves := map[string]int{}
	for _, move := range fact.GetMoves() {
		moves[move.GetName()] = int(move.GetCell())
	}
	for _, s := range slices.Collect(maps.Values(f.seats)) {
		cell, moved := moves[s.name]
		if !moved {
			cell = s.cell
		}
		f.Move(s.name, cell%count(fact.GetTable()))
	}
}
