package fleet

import "slices"

// A Size is what a builder has, or a step takes.
type Size struct {
	Slots  int
	Memory int64
}

// Holds reports whether s has room for other. What takes no memory needs none to be left.
func (s Size) Holds(other Size) bool {
	return s.Slots >= other.Slots && (other.Memory == 0 || s.Memory >= other.Memory)
}

// Plus returns both together.
func (s Size) Plus(other Size) Size { return Size{s.Slots + other.Slots, s.Memory + other.Memory} }

// Minus returns what other leaves of s, which may be negative.
func (s Size) Minus(other Size) Size { return Size{s.Slots - other.Slots, s.Memory - other.Memory} }

// Size returns all that b has for steps.
func (b *Builder[B, P]) Size() Size { return Size{b.Slots, b.memory} }

// Room returns the part of that which no step holds.
func (b *Builder[B, P]) Room() Size { return Size{b.Free(), b.memory - b.usedMemory} }

// Holds reports whether some member is large enough for a step.
func (p *Pool[B, P]) Holds(need Size) bool {
	return slices.ContainsFunc(p.largest, func(s Size) bool { return s.Holds(need) })
}

// MostMemory returns that of the largest member with so many slots, or 0.
func (p *Pool[B, P]) MostMemory(slots int) (most int64) {
	for _, s := range p.largest {
		if s.Slots >= slots {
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

// Holding returns, of the pools that hold a step, the one with the widest builder; or nil.
func (p *Platform[B, P]) Holding(need Size) (widest *Pool[B, P]) {
	for _, pool := range p.Pools {
		if pool.Holds(need) && (widest == nil || pool.Widest > widest.Widest) {
			widest = pool
		}
	}
	return widest
}

// Rereading reports whether a builder will hold a step once it has read its system again.
func (p *Platform[B, P]) Rereading(need Size) bool {
	return slices.ContainsFunc(p.unsettled, func(b *Builder[B, P]) bool {
		return b.problem == "" && !b.draining && !b.leaving && b.Size().Holds(need)
	})
}
