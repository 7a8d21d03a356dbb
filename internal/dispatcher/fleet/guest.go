package fleet

import "github.com/quarrylabs/quarry/internal/wire"

// A guest is a Builder that stands for one of another cell's fleet. It is in no pool and in no roster, and has no
// stream, so this fleet judges nothing of it.

// DescribeGuest takes what the real builder has said of itself.
func (b *Builder[B, P]) DescribeGuest(state *wire.BuilderState) {
	size, memory := b.sizeIn(state)
	b.Slots, b.stepMemory, b.memory, b.leaving = size.Slots, size.Memory, memory, state.GetLeaving()
}

// Unsent returns b's next message, or nil. The fleet's Flush drops that of a guest.
func (b *Builder[B, P]) Unsent() *wire.LeaderMessage { return b.outbox }
