package raftlog

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A Position names an entry of the log. The zero Position is the empty log.
type Position struct{ Term, Index uint64 }

// PositionOf converts from the wire.
func PositionOf(p *wire.LogPosition) Position { return Position{p.GetTerm(), p.GetIndex()} }

// Wire converts to the wire.
func (p Position) Wire() *wire.LogPosition { return &wire.LogPosition{Term: p.Term, Index: p.Index} }

// Before is Raft's order of logs: by term, then by length.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// Max returns the later of two positions.
func (p Position) Max(other Position) Position {
	if p.Before(other) {
		return other
	}
	return p
}

// Progress returns a pair that never falls on one disk. Entries of an earlier term may yet be replaced.
func Progress(term uint64, last Position, applied uint64) Position {
	if last.Term == term {
		return last
	}
	return Position{term, applied}
}
