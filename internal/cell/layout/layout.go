// Package layout decides how many cells a farm has, which of them each platform uses, and in which each builder is.
// It goes by the builders that the ledger lists, so a platform keeps its cells through an outage. No choice here can
// make a result wrong, or leave a step without a builder: cells lend to each other.
package layout

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// By itself a farm gets a cell for each buildersPerCell, which keep one loop about half busy, up to maxAutomatic.
	buildersPerCell = 125
	maxAutomatic    = 16
	// By itself a platform is divided only into parts of at least buildersPerPart.
	buildersPerPart = 32
	// maxSpread bounds the commands that are spread, since each want is compared with all. The oldest gives way.
	maxSpread = 32
)

// A Farm is the builders, as far as their cells depend on them. Its zero value has none.
type Farm struct {
	seats     map[string]*seat // by the builder's name
	platforms map[string]*platform
}

type seat struct {
	name, platform string
	cell           int
	slots          int    // 0 while it is down or drained
	machine        uint64 // 0 unless this Farm has seated it
}

type platform struct {
	builders int
	loads    [cluster.MaxCells]load // of its builders in each cell
}

type load struct{ slots, builders int }

func (l load) compare(other load) int {
	return cmp.Or(cmp.Compare(l.slots, other.slots), cmp.Compare(l.builders, other.builders))
}

func (l *load) add(s *seat, sign int) { l.slots, l.builders = l.slots+sign*s.slots, l.builders+sign }

// Note takes what the ledger has of a builder.
func (f *Farm) Note(seen *wire.BuilderSeen) {
	s := &seat{name: seen.GetName(), platform: seen.GetPlatform(), cell: int(seen.GetCell())}
	if old := f.seats[s.name]; old != nil {
		s.machine = old.machine
	}
	if seen.GetUp() && !seen.GetDraining() {
		s.slots = int(seen.GetSlots())
	}
	f.put(s)
}

func (f *Farm) put(s *seat) {
	if f.Remove(s.name); f.seats == nil {
		f.seats, f.platforms = map[string]*seat{}, map[string]*platform{}
	}
	p := f.platforms[s.platform]
	if p == nil {
		p = &platform{}
		f.platforms[s.platform] = p
	}
	f.seats[s.name] = s
	p.builders++
	p.loads[s.cell].add(s, 1)
}

// Move takes a builder's move that the ledger has recorded.
func (f *Farm) Move(name string, cell int) {
	if s := f.seats[name]; s != nil {
		moved := *s
		moved.cell = cell
		f.put(&moved)
	}
}

// Remove forgets a builder.
func (f *Farm) Remove(name string) {
	s := f.seats[name]
	if s == nil {
		return
	}
	delete(f.seats, name)
	p := f.platforms[s.platform]
	p.loads[s.cell].add(s, -1)
	if p.builders--; p.builders == 0 {
		delete(f.platforms, s.platform)
	}
}

// Builders returns how many there are.
func (f *Farm) Builders() int { return len(f.seats) }

// CellOf returns a builder's cell, if it has one.
func (f *Farm) CellOf(name string) (cell int, known bool) {
	if s := f.seats[name]; s != nil {
		return s.cell, true
	}
	return 0, false
}

// Seat gives a new builder the cell in which its platform has the fewest slots. That may be one which the platform is
// only about to get, so that the builder need not move then. But first, the builders of one machine go to different
// cells. All steps with one command come to one cell, and a herd of those should not meet on a few machines.
func (f *Farm) Seat(table *wire.CellTable, name string, state *wire.BuilderState) (cell int) {
	s := &seat{name: name, platform: state.GetPlatform(), slots: max(int(state.GetSlots()), 1)}
	s.machine = state.GetMachine()
	p := cmp.Or(f.platforms[s.platform], &platform{})
	cells := cellsOf(table, resized(table, entryOf(table, s.platform), p.builders+1))
	s.cell = lightest(&p.loads, f.withFewestNeighbours(s, cells))
	f.put(s)
	return s.cell
}

// withFewestNeighbours returns those of some cells that have the fewest builders of s's machine and platform.
func (f *Farm) withFewestNeighbours(s *seat, cells []int) []int {
	if s.machine == 0 || len(cells) == 1 {
		return cells
	}
	var neighbours [cluster.MaxCells]int
	for _, other := range f.seats {
		if other.machine == s.machine && other.platform == s.platform && other.slots > 0 && other.name != s.name {
			neighbours[other.cell]++
		}
	}
	fewest := neighbours[slices.MinFunc(cells, func(a, b int) int { return neighbours[a] - neighbours[b] })]
	return slices.DeleteFunc(cells, func(cell int) bool { return neighbours[cell] > fewest })
}

func lightest(loads *[cluster.MaxCells]load, cells []int) int {
	return slices.MinFunc(cells, func(a, b int) int { return loads[a].compare(loads[b]) })
}

func count(table *wire.CellTable) int { return max(int(table.GetCells()), 1) }

// entryOf returns a platform's cells, also if it is not listed.
func entryOf(table *wire.CellTable, name string) *wire.PlatformCells {
	at, listed := slices.BinarySearchFunc(table.GetPlatforms(), name, func(p *wire.PlatformCells, name string) int {
		return cmp.Compare(p.GetName(), name)
	})
	if !listed {
		return &wire.PlatformCells{Name: name, Count: 1}
	}
	return table.GetPlatforms()[at]
}

func cellsOf(table *wire.CellTable, entry *wire.PlatformCells) (cells []int) {
	for i := range entry.GetCount() {
		cells = append(cells, int(entry.GetFirst()+i)%count(table))
	}
	return cells
}

// suit returns how many parts so many builders should have. It keeps the present number unless that would not suit a
// fifth more or fewer either, so that a farm near a threshold is not divided again and again.
func suit(present, builders, perPart, most int) int {
	parts := func(builders int) int { return min(max(builders/perPart, 1), most) }
	if parts(builders*4/5) <= present && present <= parts(builders*5/4) {
		return present
	}
	return parts(builders)
}

// resized returns a platform's entry with as many cells as so many builders should have.
func resized(table *wire.CellTable, entry *wire.PlatformCells, builders int) *wire.PlatformCells {
	cells := suit(int(entry.GetCount()), builders, buildersPerPart, count(table))
	if table.GetFixed() {
		cells = min(builders, count(table))
	}
	return &wire.PlatformCells{Name: entry.GetName(), First: entry.GetFirst(), Count: uint32(cells)}
}

// Plan returns the table that the farm should have in place of the present one, or nil if that will do. fixed is the
// number of cells that an admin has set, or 0. hot are more commands to spread.
func (f *Farm) Plan(present *wire.CellTable, fixed int, hot []uint64) *wire.CellTable {
	cells := cmp.Or(fixed, suit(count(present), len(f.seats), buildersPerCell, maxAutomatic))
	next := &wire.CellTable{Cells: uint32(cells), Fixed: fixed > 0}
	if spread := slices.Concat(present.GetSpread(), hot); cells > 1 {
		next.Spread = spread[max(len(spread)-maxSpread, 0):]
	}
	var taken [cluster.MaxCells]int // builders, of the platforms so far
	for _, name := range f.largestFirst() {
		entry, builders := entryOf(present, name), f.platforms[name].builders
		if cells != count(present) {
			entry = &wire.PlatformCells{Name: name}
		}
		if entry = resized(next, entry, builders); cells != count(present) {
			entry.First = emptiestRun(taken[:cells], int(entry.GetCount()))
		}
		for _, cell := range cellsOf(next, entry) {
			taken[cell] += builders / int(entry.GetCount())
		}
		if entry.GetFirst() > 0 || entry.GetCount() > 1 {
			next.Platforms = append(next.Platforms, entry)
		}
	}
	slices.SortFunc(next.GetPlatforms(), func(a, b *wire.PlatformCells) int {
		return cmp.Compare(a.GetName(), b.GetName())
	})
	if proto.Equal(next, cmp.Or(present, &wire.CellTable{Cells: 1})) {
		return nil
	}
	return next
}

func (f *Farm) largestFirst() []string {
	return slices.SortedFunc(maps.Keys(f.platforms), func(a, b string) int {
		return cmp.Or(cmp.Compare(f.platforms[b].builders, f.platforms[a].builders), cmp.Compare(a, b))
	})
}

// emptiestRun returns the first of so many cells in a row that have the fewest builders.
func emptiestRun(taken []int, cells int) (first uint32) {
	least := -1
	for from := range taken {
		sum := 0
		for i := range cells {
			sum += taken[(from+i)%len(taken)]
		}
		if least < 0 || sum < least {
			least, first = sum, uint32(from)
		}
	}
	return first
}
