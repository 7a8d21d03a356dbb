package history

import "hash/maphash"

var seed = maphash.MakeSeed()

// records is a map whose look-ups miss the processor's cache once, where Go's own misses it several times.
// Every scheduler makes six of them for each step of the farm, in a table that no cache holds.
type records struct {
	places []place // their number is 0 or a power of two, and at least half are free
	count  int
}

type place struct {
	key Key
	Record
}

// exists is false for the zero Record. Add leaves none without a peak.
func (r *Record) exists() bool { return r.Peak > 0 }

// find returns the key's place, or the free one that it would get.
func (rs *records) find(key Key) *place {
	mask := uint64(len(rs.places) - 1)
	for at := maphash.Comparable(seed, key); ; at++ {
		if p := &rs.places[at&mask]; p.key == key || !p.exists() {
			return p
		}
	}
}

func (rs *records) get(key Key) Record {
	if rs.count == 0 {
		return Record{}
	}
	return rs.find(key).Record
}

func (rs *records) put(key Key, r Record) {
	const fewestPlaces = 16
	if old := rs.places; 2*rs.count >= len(old) {
		rs.places = make([]place, max(2*len(old), fewestPlaces))
		for i := range old {
			if old[i].exists() {
				*rs.find(old[i].key) = old[i]
			}
		}
	}
	p := rs.find(key)
	if !p.exists() {
		rs.count++
	}
	*p = place{key, r}
}
