package disk

import "iter"

// A table maps 32-bit hashes to positions in the log, modulo 2^32, in 8 bytes a slot. A hash may have several.
// It probes linearly. It is cut into shards by the hash's top bits, so that growing moves only a few slots at a time.
type table [shards]shard

const (
	shardBits = 8
	shards    = 1 << shardBits
	keyBits   = 32 - shardBits
)

type shard struct {
	slots []slot
	used  int
}

// A slot is 0, or has its top bit set, then the rest of a hash, and a position in its lower half.
type slot uint64

func slotOf(hash, position uint32) slot {
	return 1<<63 | slot(hash&(1<<keyBits-1))<<32 | slot(position)
}

func (t *table) shardOf(hash uint32) *shard { return &t[hash>>keyBits] }

func (s *shard) home(of slot) int {
	return int(uint64(of>>32&(1<<keyBits-1)) * uint64(len(s.slots)) >> keyBits)
}

func (s *shard) next(at int) int {
	if at++; at < len(s.slots) {
		return at
	}
	return 0
}

// positions yields those that have a hash.
func (t *table) positions(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		s, wanted := t.shardOf(hash), slotOf(hash, 0)
		for at := s.home(wanted); s.used > 0 && s.slots[at] != 0; at = s.next(at) {
			if s.slots[at]>>32 == wanted>>32 && !yield(uint32(s.slots[at])) {
				return
			}
		}
	}
}

func (t *table) insert(hash, position uint32) {
	s := t.shardOf(hash)
	if s.used++; s.used*8 > len(s.slots)*7 {
		s.resize(s.used)
	}
	s.place(slotOf(hash, position))
}

func (s *shard) place(added slot) {
	at := s.home(added)
	for s.slots[at] != 0 {
		at = s.next(at)
	}
	s.slots[at] = added
}

// resize makes so many entries fill two thirds.
func (s *shard) resize(entries int) {
	old := s.slots
	s.slots = make([]slot, entries*3/2+8)
	for _, kept := range old {
		if kept != 0 {
			s.place(kept)
		}
	}
}

// remove takes out what insert has put in.
func (t *table) remove(hash, position uint32) {
	s, removed := t.shardOf(hash), slotOf(hash, position)
	gap := s.home(removed)
	for ; s.slots[gap] != removed; gap = s.next(gap) {
		if s.slots[gap] == 0 {
			panic("the cache's index lacks a living entry")
		}
	}
	distance := func(from, to int) int { return (to - from + len(s.slots)) % len(s.slots) }
	for at := s.next(gap); s.slots[at] != 0; at = s.next(at) {
		if distance(s.home(s.slots[at]), at) >= distance(gap, at) { // it was reached across the gap
			s.slots[gap], gap = s.slots[at], at
		}
	}
	s.slots[gap] = 0
	if s.used--; s.used*4+64 < len(s.slots) {
		s.resize(s.used)
	}
}
