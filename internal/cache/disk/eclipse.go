package disk

// An eclipse has the entries that have gone stale in memory, while a checkpoint on the disk may have them alive.
//
// Invariant: a walk lists every entry that a crash can bring back, for cursors outlast the crash. All entries go stale
// through index.forget, which tells the eclipse. An entry that no checkpoint has comes back, if at all, after every
// cursor (see Store.Resume).
type eclipse struct {
	front, end uint64 // no checkpoint that a start may find has an entry outside these
	// The checkpoint that is being written has earlier as stale, but not later.
	earlier, later positions
}

// positions is a sparse set of bits.
type positions map[uint64]uint64

func newEclipse(front, end uint64) eclipse { return eclipse{front, end, positions{}, positions{}} }

func (e *eclipse) add(position uint64) {
	if position < e.end {
		e.later[position/wordBits] |= 1 << (position % wordBits)
	}
}

// waive undoes the last add, for a copy whose bytes no crash can bring back.
func (e *eclipse) waive(position uint64) { e.later[position/wordBits] &^= 1 << (position % wordBits) }

func (e *eclipse) has(position uint64) bool {
	return (e.earlier[position/wordBits]|e.later[position/wordBits])>>(position%wordBits)&1 != 0
}

// begin notes that a checkpoint of the log as it is now may reach the disk.
func (e *eclipse) begin(end uint64) {
	for word, bits := range e.later {
		e.earlier[word] |= bits
	}
	e.end, e.later = end, positions{}
}

// settle notes that the last one has.
func (e *eclipse) settle(front uint64) { e.front, e.earlier = front, positions{} }
