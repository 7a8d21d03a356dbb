package step

import (
	"iter"
	"math/bits"
	"sync/atomic"
)

// GroupSize is the most members that a Group has.
const GroupSize = 64

// A Group is first runs that many builds want together, such as the compiles of one library in a rebuild. It is
// immutable. Each part that handles wants does its work for a Group once, and knows it again by its address.
type Group struct {
	// Wants has the members, which have different identities. A place may be empty, and then has no Task.
	Wants []Want

	labels atomic.Pointer[[]*Label]
}

// Labels returns those of the members, by their places.
func (g *Group) Labels() []*Label {
	if g.labels.Load() == nil {
		labels := make([]*Label, len(g.Wants))
		for place, want := range g.Wants {
			if want.Task != nil {
				labels[place] = want.Label()
			}
		}
		g.labels.Store(&labels)
	}
	return *g.labels.Load()
}

// A Mask chooses members of a Group by their places.
type Mask uint64

// Len counts the members.
func (m Mask) Len() int { return bits.OnesCount64(uint64(m)) }

// Has reports whether m chooses the member at a place.
func (m Mask) Has(place int) bool { return m>>place&1 != 0 }

// Places yields the places in order.
func (m Mask) Places(yield func(int) bool) {
	for ; m != 0 && yield(bits.TrailingZeros64(uint64(m))); m &= m - 1 { //nolint:revive // the condition does the work
	}
}

// A GroupWant is a Want for each of some members of a Group.
type GroupWant struct {
	Group *Group
	Mask  Mask
}

// A GroupAnswer answers one member of a GroupWant.
type GroupAnswer struct {
	*Answer
	Group *Group
	Place int
}

// CountMembers returns how many wants some groups stand for.
func CountMembers(groups []GroupWant) (members int) {
	for _, g := range groups {
		members += g.Mask.Len()
	}
	return members
}

// AllWants yields single wants, and then those that groups stand for.
func AllWants(single []Want, groups []GroupWant) iter.Seq[Want] {
	return func(yield func(Want) bool) {
		for _, want := range single {
			if !yield(want) {
				return
			}
		}
		for _, g := range groups {
			for place := range g.Mask.Places {
				if !yield(g.Group.Wants[place]) {
					return
				}
			}
		}
	}
}
