package disk

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// A table's filter is read whole, and is 20 times the size of the blocks that it saves reading. So it pays only
// while it stays in the cache, and look-ups use only as many filters as fit there. See journal/years-of-trace.md.
type filterUse int32

const (
	allFilters   filterUse = iota
	upperFilters           // all but the last level's, which has nine tenths of the keys
	noFilters
)

const (
	// DefaultCacheBytes is also the least that a scheduler has.
	DefaultCacheBytes = 256 << 20
	// tableBytesPerFilterByte follows from filterBits, for a trace entry of about 96 bytes.
	tableBytesPerFilterByte = 73
	// weighInterval is in commits.
	weighInterval = 4096
)

// filterBits is for each key, by level. A false yes costs the same in every level, so the small ones get more bits.
// A miss then reads about as much however many levels there are.
var filterBits = [...]int{16, 16, 16, 16, 16, 14, 10}

// SetCacheBytes bounds the memory for the database's blocks, from the next Open on.
func (d *Disk) SetCacheBytes(size int64) { d.cacheBytes = size }

func (d *Disk) weighFilters() {
	levels := d.db.Metrics().Levels
	var all int64
	for _, level := range levels {
		all += level.TablesSize
	}
	// A quarter is left for indexes, data and memtables.
	switch room := d.cacheBytes * 3 / 4 * tableBytesPerFilterByte; {
	case all <= room:
		d.filters.Store(int32(allFilters))
	case all-levels[len(levels)-1].TablesSize <= room:
		d.filters.Store(int32(upperFilters))
	default:
		d.filters.Store(int32(noFilters))
	}
}

// seek reports whether a key is present.
func (use filterUse) seek(iterator *pebble.Iterator, key []byte) bool {
	if use == noFilters {
		return iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key)
	}
	return iterator.SeekPrefixGE(key)
}
