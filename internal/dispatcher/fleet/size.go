package fleet

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Size is what a builder has, or a step takes.
type Size struct {
	Slots  int
	Memory int64
	Disk   int64 // the whole of it, which steps do not use up
}

// Holds reports whether s has room for other. What takes no memory needs none to be left.
func (s Size) Holds(other Size) bool {
	return s.Slots >= other.Slots && s.Disk >= other.Disk && (other.Memory == 0 || s.Memory >= other.Memory)
}

// Plus returns both together.
func (s Size) Plus(other Size) Size {
	return Size{s.Slots + other.Slots, s.Memory + other.Memory, s.Disk}
}

// Minus returns what other leaves of s, which may be negative.
func (s Size) Minus(other Size) Size {
	return Size{s.Slots - other.Slots, s.Memory - other.Memory, s.Disk}
}

// Size returns the most that one step may have on b.
func (b *Builder[B, P]) Size() Size { return Size{b.Slots, b.stepMemory, b.disk()} }

// disk is taken to be ample, until a step has found it too small.
func (b *Builder[B, P]) disk() int64 { return cmp.Or(b.smallDisk, math.MaxInt64) }

// NoteSmallDisk takes the size of b's disk. It counts until b connects anew.
func (f *Fleet[B, P]) NoteSmallDisk(b *Builder[B, P], bytes int64) {
	f.leavePool(b)
	b.smallDisk = bytes
	f.reconsiderPool(b)
}

// Memory returns what b's steps may use together.
func (b *Builder[B, P]) Memory() int64 { return b.memory }

// Room returns the slots and memory that no step holds.
func (b *Builder[B, P]) Room() Size { return Size{b.Free(), b.memory - b.usedMemory, b.disk()} }

// Holds reports whether some member is large enough for a step.
func (p *Pool[B, P]) Holds(need Size) bool {
	return slices.ContainsFunc(p.largest, func(s Size) bool { return s.Holds(need) })
}

// HoldsEach is FarmHolds for several steps, one at a time.
func (p *Pool[B, P]) HoldsEach(needs []Size) bool {
	return !slices.ContainsFunc(needs, func(need Size) bool { return !p.FarmHolds(need) })
}

// MostMemory returns that of the largest member that holds a step, or 0.
func (p *Pool[B, P]) MostMemory(need Size) (most int64) {
	for _, s := range p.largest {
		if s.Holds(need) {
			most = max(most, s.Memory)
		}
	}
	return most
}

// grow takes a member's size, and reports whether no other was as large.
func (p *Pool[B, P]) grow(size Size) bool {
	if p.Holds(size) {
		return false
	}
	p.largest, p.Widest = append(slices.DeleteFunc(p.largest, size.Holds), size), max(p.Widest, size.Slots)
	return true
}

// Holding returns, of the pools that hold each of some steps, the one with the widest builder; or nil.
func (p *Platform[B, P]) Holding(needs ...Size) *Pool[B, P] { return p.HoldingFrom(0, needs) }

// HoldingFrom is Holding among the pools of a behaviour, or of a later one.
func (p *Platform[B, P]) HoldingFrom(behaviour int, needs []Size) (widest *Pool[B, P]) {
	for _, pool := range p.Pools {
		if pool.HoldsEach(needs) && step.BehaviourOf(pool.Image) >= behaviour &&
			(widest == nil || pool.FarmWidest() > widest.FarmWidest()) {
			widest = pool
		}
	}
	return widest
}

// Rereading reports whether a builder will hold a step once it has read its system again.
func (p *Platform[B, P]) Rereading(need Size) bool {
	return slices.ContainsFunc(p.unsettled, func(b *Builder[B, P]) bool { return b.willWork() && b.Size().Holds(need) }) ||
		anyElsewhere(p.elsewhere, func(g *Group) bool { return g.Rereading && g.Size().Holds(need) })
}

func (b *Builder[B, P]) willWork() bool { return b.problem == "" && !b.draining && !b.leaving }

// MayHold reports whether some builder of p may be large enough for a step, even one that takes no work for now, or
// has lately gone. A step fails if none may be. So the ledger speaks for other cells too: a census may have yet to
// come, or may lack a builder that is moving. But only a census tells of a disk that is too small.
func (f *Fleet[B, P]) MayHold(p *Platform[B, P], need Size) bool {
	holds := func(seen *wire.BuilderSeen, slots int, disk int64) bool {
		platform, memory := seen.GetPlatform(), seen.GetStepMemory()
		if memory == 0 { // it was last seen under protocol 8
			platform, memory = p.Name, step.MaxMemory
		}
		return platform == p.Name && Size{slots, memory, disk}.Holds(need)
	}
	isOwn := func(b *Builder[B, P]) bool { return !f.isLongGone(b) && holds(b.seen, b.Slots, b.disk()) }
	isRecorded := func(seen *wire.BuilderSeen) bool {
		cell, retired := int(seen.GetCell()), seen.GetDraining() && !seen.GetUp() // the ledger keeps those for ever
		return cell != f.cell && (f.censuses[cell] == nil || need.Disk == 0 && !retired) &&
			holds(seen, int(seen.GetSlots()), math.MaxInt64)
	}
	return slices.ContainsFunc(f.roster, isOwn) || slices.ContainsFunc(f.recorded(), isRecorded) ||
		anyElsewhere(p.elsewhere, func(g *Group) bool { return g.Size().Holds(need) })
}

// Finishing returns the sizes of p's builders that take no work only because they will exit after their present steps.
func (f *Fleet[B, P]) Finishing(p *Platform[B, P]) (sizes []Size) {
	for _, b := range f.roster {
		if b.platform == p && f.isFinishing(b) && !slices.Contains(sizes, b.Size()) {
			sizes = append(sizes, b.Size())
		}
	}
	for i := range p.elsewhere {
		if g := &p.elsewhere[i]; g.Finishing {
			sizes = append(sizes, g.Size())
		}
	}
	return sizes
}

func (f *Fleet[B, P]) isFinishing(b *Builder[B, P]) bool {
	return b.leaving && !b.draining && f.workSource.Leases(b) > 0
}
