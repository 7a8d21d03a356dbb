package state

import (
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// presentTable names the one row of the table of cells.
const presentTable = "present"

// Cells returns how the farm is divided, or nil if it never was.
func (s *State) Cells() *wire.CellTable {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.cells[presentTable]
}

// CellPost returns the epoch of a cell that a later leader may go on with, or nil.
func (s *State) CellPost(cell int) *wire.CellPost {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.posts[strconv.Itoa(cell)]
}

// HostsCell reports whether some CellPost names a scheduler.
func (s *State) HostsCell(scheduler string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, post := range s.posts {
		if post.GetHost() == scheduler {
			return true
		}
	}
	return false
}

func (a *application) post(post *wire.CellPost) Outcome {
	name := strconv.Itoa(int(post.GetCell()))
	if post.GetHost() == "" {
		return remove(a, disk.PrefixPost, a.posts, name)
	}
	return put(a, disk.PrefixPost, a.posts, name, post)
}

// see refuses the word of any cell but the builder's own. Two may have taken a new builder, around a change of leader.
func (a *application) see(seen *wire.BuilderSeen) Outcome {
	if held := a.builders[seen.GetName()]; held != nil && held.GetCell() != seen.GetCell() {
		return Outcome{Verdict: Differs}
	}
	return put(a, disk.PrefixBuilder, a.builders, seen.GetName(), seen)
}

func (a *application) move(name string, cell uint32) Outcome {
	seen := proto.CloneOf(a.builders[name])
	if seen == nil {
		return Outcome{Verdict: Unknown}
	}
	seen.Cell = cell
	return put(a, disk.PrefixBuilder, a.builders, name, seen)
}

// divide leaves no builder in a cell that has gone, even one that was first seen after the moves were chosen.
func (a *application) divide(fact *wire.FarmDivided) Outcome {
	moves := map[string]uint32{}
	for _, move := range fact.GetMoves() {
		moves[move.GetName()] = move.GetCell()
	}
	for _, seen := range a.Builders() {
		cell, moved := moves[seen.GetName()]
		if !moved {
			cell = seen.GetCell()
		}
		a.move(seen.GetName(), cell%max(fact.GetTable().GetCells(), 1))
	}
	a.endEpochs()
	return put(a, disk.PrefixCells, a.cells, presentTable, fact.GetTable())
}

// endEpochs leaves no epoch that a later leader could go on with.
func (a *application) endEpochs() {
	for _, post := range sortedValues(a.posts) {
		a.post(&wire.CellPost{Cell: post.GetCell()})
	}
}
