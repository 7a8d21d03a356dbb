package filetree

// An index is an open-addressed table of positions in some other list, which holds the keys.
// The zero position marks a free slot. A map takes ten times as long to fill.
type index[Position comparable] []Position

func newIndex[Position comparable](count int) index[Position] {
	table := make(index[Position], 2*count+1)
	clear(table) // a fresh page that is read first faults twice
	return table
}

// slot returns the slot whose position holds the key with that hash, or the free one where it belongs.
func (table index[Position]) slot(hash uint64, holdsKey func(Position) bool) *Position {
	var free Position
	for ; ; hash++ {
		if slot := &table[hash%uint64(len(table))]; *slot == free || holdsKey(*slot) {
			return slot
		}
	}
}
