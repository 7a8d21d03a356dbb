package step

import (
	"encoding/binary"
	"iter"
)

// Identified is a value that points to its identity.
type Identified interface{ Identity() *ID }

// A Table is a map by identity, for when there are millions. Its values know their
// identities, so it keeps only a quarter of each key. Its zero value is empty.
type Table[T Identified] struct {
	byPrefix map[uint64]T
	clashes  map[ID]T // another identity had the prefix
}

func prefix(id *ID) uint64 { return binary.LittleEndian.Uint64(id[:]) }

// Len counts the values.
func (t *Table[T]) Len() int { return len(t.byPrefix) + len(t.clashes) }

// Get returns the value of an identity.
func (t *Table[T]) Get(id ID) (value T, found bool) {
	if value, found = t.byPrefix[prefix(&id)]; !found || *value.Identity() != id {
		value, found = t.clashes[id]
	}
	return value, found
}

// Put adds a value, in place of any with the same identity.
func (t *Table[T]) Put(value T) {
	if t.byPrefix == nil {
		t.byPrefix, t.clashes = map[uint64]T{}, map[ID]T{}
	}
	id := value.Identity()
	_, clashed := t.clashes[*id]
	if other, taken := t.byPrefix[prefix(id)]; clashed || taken && *other.Identity() != *id {
		t.clashes[*id] = value
	} else {
		t.byPrefix[prefix(id)] = value
	}
}

// Take is Get, and removes the value.
func (t *Table[T]) Take(id ID) (value T, found bool) {
	if value, found = t.byPrefix[prefix(&id)]; found && *value.Identity() == id {
		delete(t.byPrefix, prefix(&id))
	} else {
		value, found = t.clashes[id]
		delete(t.clashes, id)
	}
	return value, found
}

// All yields the values in no order.
func (t *Table[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, value := range t.byPrefix {
			if !yield(value) {
				return
			}
		}
		for _, value := range t.clashes {
			if !yield(value) {
				return
			}
		}
	}
}
