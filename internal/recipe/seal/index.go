package seal

import (
	"hash/maphash"
	"math/bits"
)

var seed = maphash.MakeSeed()

func hashOf(text string) uint64      { return maphash.String(seed, text) }
func hashOfBytes(text []byte) uint64 { return maphash.Bytes(seed, text) }

// An index numbers distinct keys from 0, and leaves it to its user to keep them.
// Unlike a map it takes hashes that were made earlier, and its eight bytes a slot
// stay in the processor's cache. The zero value is empty.
type index struct {
	slots []slot // a power of two, at most half full; probed linearly
	count int32
}

type slot struct {
	hash   uint32
	number int32 // plus one; 0 if the slot is free
}

func newIndex(keys int) index { return index{slots: newSlots(1 << bits.Len(uint(2*keys)))} }

// newSlots writes to its memory at once. A fresh page that is read first faults
// twice, and the second fault interrupts every core that runs the process.
func newSlots(count int) []slot {
	slots := make([]slot, count)
	clear(slots)
	return slots
}

// probe returns the slot of the key that is(number) recognises, or else a free one.
func (x *index) probe(hash uint32, is func(number int32) bool) *slot {
	for at := hash; ; at++ {
		if s := &x.slots[at&uint32(len(x.slots)-1)]; s.number == 0 || (s.hash == hash && is(s.number-1)) {
			return s
		}
	}
}

func (x *index) find(hash uint64, is func(number int32) bool) (number int32, found bool) {
	s := x.probe(uint32(hash), is)
	return s.number - 1, s.number != 0
}

// insert returns the number of a key, which is the next one if it was not known.
func (x *index) insert(hash uint64, is func(number int32) bool) (number int32, known bool) {
	if 2*int(x.count+1) > len(x.slots) {
		x.grow()
	}
	s := x.probe(uint32(hash), is)
	if known = s.number != 0; !known {
		x.count++
		*s = slot{uint32(hash), x.count}
	}
	return s.number - 1, known
}

func (x *index) grow() {
	old := x.slots
	x.slots = newSlots(max(2*len(old), 32))
	for _, s := range old {
		if s.number != 0 {
			*x.probe(s.hash, func(int32) bool { return false }) = s
		}
	}
}

// reserve is reset that makes room for so many keys.
func (x *index) reserve(keys int) {
	if x.reset(); 2*keys >= len(x.slots) {
		*x = newIndex(keys)
	}
}

func (x *index) reset() {
	// Clearing costs as much as the room, which one huge step must not pass on to all after it.
	const reused = 4096
	if len(x.slots) > reused {
		x.slots = nil
	}
	if x.count > 0 {
		clear(x.slots)
	}
	x.count = 0
}
