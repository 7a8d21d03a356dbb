package disk

import (
	"log/slog"
	"sort"
	"sync"
)

// A log is the index's entries by position. It has the newest in memory, and the others in segments.
// An entry never changes, but for its bit in stale. The index's lock guards it.
type log struct {
	first    uint64     // all before it is stale
	stale    []uint64   // a bit for each entry, from the word that has first
	segments []*segment // end to end, from first or before it to saved
	saved    uint64
	recent   []entry
	base     uint64 // the position of recent[0], which is at most saved

	breaking sync.Once
	broken   chan struct{} // closed once an entry could not be read
}

const wordBits = 64

func (l *log) end() uint64 { return l.base + uint64(len(l.recent)) }

func (l *log) word(position uint64) *uint64 { return &l.stale[position/wordBits-l.first/wordBits] }

func (l *log) isStale(position uint64) bool { return *l.word(position)>>(position%wordBits)&1 != 0 }

func (l *log) setStale(position uint64) { *l.word(position) |= 1 << (position % wordBits) }

// coverStale gives stale a bit for each position up to and with last.
func (l *log) coverStale(last uint64) {
	l.stale = append(l.stale, make([]uint64, int(last/wordBits-l.first/wordBits)+1-len(l.stale))...)
}

func (l *log) push(e entry) {
	l.coverStale(l.end())
	if e.void {
		l.setStale(l.end())
	}
	l.recent = append(l.recent, e)
}

// cutFirst passes the first entry, which is stale.
func (l *log) cutFirst() {
	if l.first++; l.first%wordBits == 0 {
		l.stale = l.stale[1:]
	}
}

// stretch returns some entries from a position on, up to a limit. It returns none at the end, or if the log is broken.
func (l *log) stretch(position uint64, limit int) []entry {
	if position >= l.base {
		entries := l.recent[position-l.base:]
		return entries[:min(limit, len(entries))]
	}
	g := l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].End > position })]
	entries := make([]entry, min(uint64(limit), g.End-position))
	if err := g.read(position, entries); err != nil {
		l.breaking.Do(func() {
			slog.Error("the cache's index is damaged, and must be made again from the packs", "error", err)
			close(l.broken)
		})
		return nil
	}
	return entries
}

// Broken is closed once a part of the index could not be read. The store may then deny blobs that it has, so it counts
// as damaged, and deletes nothing. Closing it and opening it again mends that.
func (l *log) Broken() <-chan struct{} { return l.broken }

// check returns ErrBroken if so.
func (l *log) check() error {
	select {
	case <-l.broken:
		return ErrBroken
	default:
		return nil
	}
}

func (l *log) closeSegments() {
	for _, g := range l.segments {
		g.close()
	}
}
