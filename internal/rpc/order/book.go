package order

import (
	"hash/maphash"
	"slices"
	"sync"
)

// pageCopies is how many copies fill a page. A book has two, which take about 5 MB at most. A client's stamp is
// about a second old at worst, so at any rate that a leader can bear, the book still covers it.
const pageCopies = 1 << 15

var seed = maphash.MakeSeed()

// A Book is what the leader of one term remembers of orders. It is safe for concurrent use.
type Book struct {
	mu           sync.Mutex
	now          Stamp
	older, newer page
	lines        map[key][]*Turn // the calls that are open, in the order of their arrival
}

// A key is the hash of a subject, or of a command and its caller.
type key uint64

// A page has what arrived after some count of copies.
type page struct {
	after    uint64
	numbers  map[key]uint64 // the highest of each command
	subjects map[key]beginning
}

// A beginning is the arrival of the first copy of a subject's latest command.
type beginning struct {
	command key
	count   uint64
}

// NewBook returns the book of a term.
func NewBook(term uint64) *Book {
	return &Book{now: Stamp{Term: term}, newer: newPage(0), lines: map[key][]*Turn{}}
}

func newPage(after uint64) page { return page{after, map[key]uint64{}, map[key]beginning{}} }

// Orders returns the count for a leader's standing.
func (b *Book) Orders() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.now.Orders
}

// Admit puts a copy in line, or returns the error for its caller. The turn must be ended, whether or not it has come.
func (b *Book) Admit(caller string, c Copy, about Subject) (*Turn, error) {
	type callersCommand struct {
		caller  string
		command uint64
	}
	command := key(maphash.Comparable(seed, callersCommand{caller, c.Command}))
	subject := command
	if about != (Subject{}) {
		subject = key(maphash.Comparable(seed, about))
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	highest := max(b.older.numbers[command], b.newer.numbers[command])
	latest, known := b.newer.subjects[subject]
	if !known {
		latest = b.older.subjects[subject]
	}
	overtaken := c.Number <= highest || latest.command != command && c.Orders < latest.count
	if overtaken || c.Term != b.now.Term || c.Orders < b.older.after {
		return nil, refusal(b.now)
	}

	if b.now.Orders-b.newer.after == pageCopies {
		b.older, b.newer = b.newer, newPage(b.now.Orders)
	}
	b.now.Orders++
	b.newer.numbers[command] = c.Number
	// A command that waits asks many times a second. If each of those counted, a distant client would never get in.
	if highest == 0 && subject != command {
		b.newer.subjects[subject] = beginning{command, b.now.Orders}
	}

	turn := &Turn{book: b, subject: subject, come: make(chan struct{})}
	if b.lines[subject] = append(b.lines[subject], turn); len(b.lines[subject]) == 1 {
		close(turn.come)
	}
	return turn, nil
}

// A Turn is a copy's place in the line for its subject.
type Turn struct {
	book    *Book
	subject key
	come    chan struct{}
}

// Come returns a channel that is closed once all earlier turns have ended.
func (t *Turn) Come() <-chan struct{} { return t.come }

// End leaves the line. It does nothing the second time.
func (t *Turn) End() {
	b := t.book
	b.mu.Lock()
	defer b.mu.Unlock()
	line := b.lines[t.subject]
	switch at := slices.Index(line, t); {
	case at < 0:
	case len(line) == 1:
		delete(b.lines, t.subject)
	default:
		if b.lines[t.subject] = slices.Delete(line, at, at+1); at == 0 {
			close(b.lines[t.subject][0].come)
		}
	}
}
