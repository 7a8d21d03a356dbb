package layout_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/cell/layout"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A farm plays the leader, which divides whenever there is a plan.
type farm struct {
	layout.Farm
	table     *wire.CellTable
	fixed     int
	names     map[string][]string // by platform
	divisions int
	moves     int
}

func (f *farm) replan(hot ...uint64) {
	if next := f.Plan(f.table, f.fixed, hot); next != nil {
		fact := &wire.FarmDivided{Table: next, Moves: f.Moves(next)}
		f.Divided(fact)
		f.table, f.divisions, f.moves = next, f.divisions+1, f.moves+len(fact.GetMoves())
	}
}

func (f *farm) add(platform string, builders int, slots int32) {
	if f.names == nil {
		f.names = map[string][]string{}
	}
	for range builders {
		name := fmt.Sprint(platform, "-", len(f.names[platform]))
		f.names[platform] = append(f.names[platform], name)
		f.Seat(f.table, name, &wire.BuilderState{Platform: platform, Slots: slots})
		f.replan()
	}
}

// spread returns how many of a platform's builders each cell has, without those that have none, the fewest first.
func (f *farm) spread(platform string) []int {
	counts := make([]int, max(f.table.GetCells(), 1))
	for _, name := range f.names[platform] {
		if cell, known := f.CellOf(name); known {
			counts[cell]++
		}
	}
	slices.Sort(counts)
	return slices.DeleteFunc(counts, func(count int) bool { return count == 0 })
}

func TestASmallFarmIsNeverDivided(t *testing.T) {
	f := &farm{}
	if f.add("linux", 250, 32); f.divisions > 0 {
		t.Errorf("it has the table %v", f.table)
	}
}

func TestALargeFarmIsDividedEvenlyAndItsSmallPoolStaysWhole(t *testing.T) {
	f := &farm{}
	f.add("arm", 20, 8)
	f.add("linux", 1000, 32)
	large, small := f.spread("linux"), f.spread("arm")
	if len(large) < 6 || len(large) > 10 || slices.Max(large)-slices.Min(large) > 1 || len(small) != 1 {
		t.Errorf("the cells have %v and %v builders", large, small)
	}
	if f.divisions > 8 {
		t.Errorf("it was divided %d times as it grew", f.divisions)
	}
}

func TestAFarmNearAThresholdIsNotDividedAgainAndAgain(t *testing.T) {
	f := &farm{}
	for f.divisions == 0 {
		f.add("linux", 1, 32)
	}
	for _, name := range f.names["linux"][:50] {
		f.Remove(name)
		f.replan()
	}
	if f.add("linux", 100, 32); f.divisions != 1 {
		t.Errorf("it was divided %d times", f.divisions)
	}
}

func TestAFixedNumberDividesEvenASmallPoolAsFarAsItHasBuilders(t *testing.T) {
	f := &farm{fixed: 3}
	f.replan()
	for _, want := range [][]int{{1}, {1, 1}, {1, 1, 1}, {1, 1, 2}} {
		f.add("linux", 1, 2)
		routed := 1
		if platforms := f.table.GetPlatforms(); len(platforms) > 0 {
			routed = int(platforms[0].GetCount())
		}
		if got := f.spread("linux"); !slices.Equal(got, want) || routed != len(want) || f.moves > 0 {
			t.Fatalf("after %d moves the cells have %v builders, want %v; the table is %v", f.moves, got, want, f.table)
		}
	}
	f.fixed = 0
	if f.replan(); !slices.Equal(f.spread("linux"), []int{4}) || f.table.GetFixed() {
		t.Errorf("left to itself, it has the table %v", f.table)
	}
}

func TestMovesEvenOutSlotsAndThenStop(t *testing.T) {
	f := &farm{fixed: 3}
	for i, slots := range []int32{8, 1, 1, 1, 1, 4} {
		f.Note(&wire.BuilderSeen{Name: fmt.Sprint(i), Platform: "linux", Up: true, Slots: slots})
	}
	f.replan()
	loads := make([]int, 3)
	for i, slots := range []int{8, 1, 1, 1, 1, 4} {
		cell, _ := f.CellOf(fmt.Sprint(i))
		loads[cell] += slots
	}
	if slices.Sort(loads); !slices.Equal(loads, []int{4, 4, 8}) || f.Moves(f.table) != nil {
		t.Errorf("the cells have %v slots, and %v would follow", loads, f.Moves(f.table))
	}
}

func TestOnlyTheLatestHotCommandsStaySpread(t *testing.T) {
	f := &farm{fixed: 2}
	for key := range uint64(100) {
		f.replan(key)
	}
	if spread := f.table.GetSpread(); len(spread) > 32 || spread[len(spread)-1] != 99 {
		t.Errorf("these are spread: %v", spread)
	}
}
