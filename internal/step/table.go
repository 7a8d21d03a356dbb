package step

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
)

// Identified is a value that points to its identity.
type Identified interface{ Identity() *ID }

// A Table is a map by identity, for when there are millions. Its values know their identities, so it keeps only a
// hash of each key, and a look-up misses the processor's cache once where a map's does three times.
// Its zero value is empty.
//
// Invariant: no slot is free between a value's home and its own slot, going up and round, and some slot is free.
type Table[T Identified] struct {
	slots []slot[T]
	count int
	seed  uint64 // odd, and random so that nobody can search for identities with one home
}

type slot[T any] struct {
	hash  uint64 // 0 if it is free
	value T
}

const fewestSlots = 8

// Len counts the values.
func (t *Table[T]) Len() int { return t.count }

func (t *Table[T]) hash(id *ID) uint64 { return binary.LittleEndian.Uint64(id[:])*t.seed | 1 }

func (t *Table[T]) home(hash uint64) int {
	at, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(at)
}

func (t *Table[T]) next(at int) int {
	if at+1 == len(t.slots) {
		return 0
	}
	return at + 1
}

// find returns the slot of an identity, or else the free one where it would go.
func (t *Table[T]) find(id *ID) (at int, found bool) {
	hash := t.hash(id)
	for at = t.home(hash); t.count > 0 && t.slots[at].hash != 0; at = t.next(at) {
		if s := &t.slots[at]; s.hash == hash && *s.value.Identity() == *id {
			return at, true
		}
	}
	return at, false
}

// Get returns the value of an identity.
func (t *Table[T]) Get(id ID) (value T, found bool) {
	at, found := t.find(&id)
	if found {
		value = t.slots[at].value
	}
	return value, found
}

// Put adds a value, in place of any with the same identity.
func (t *Table[T]) Put(value T) {
	if 4*t.count >= 3*len(t.slots) {
		t.resize(max(2*len(t.slots), fewestSlots))
	}
	id := value.Identity()
	at, found := t.find(id)
	if t.slots[at] = (slot[T]{t.hash(id), value}); !found {
		t.count++
	}
}

func (t *Table[T]) resize(slots int) {
	old := t.slots
	if t.slots = make([]slot[T], slots); old == nil {
		t.seed = rand.Uint64() | 1
	}
	for _, s := range old {
		if s.hash != 0 {
			at := t.home(s.hash)
			for t.slots[at].hash != 0 {
				at = t.next(at)
			}
			t.slots[at] = s
		}
	}
}

// Take is Get, and removes the value.
func (t *Table[T]) Take(id ID) (value T, found bool) {
	free, found := t.find(&id)
	if !found {
		return value, false
	}
	value = t.slots[free].value
	for at := t.next(free); t.slots[at].hash != 0; at = t.next(at) {
		if uint(at-t.home(t.slots[at].hash)) >= uint(at-free) { // as distances back and round
			t.slots[free], free = t.slots[at], at
		}
	}
	t.slots[free] = slot[T]{}
	if t.count--; 16*max(t.count, fewestSlots) < len(t.slots) {
		t.resize(len(t.slots) / 4)
	}
	return value, true
}

// All yields the values in no order. The table must not change meanwhile.
func (t *Table[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, s := range t.slots {
			if s.hash != 0 && !yield(s.value) {
				return
			}
		}
	}
}
