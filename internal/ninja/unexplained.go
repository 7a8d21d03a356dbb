package ninja

// A file that appeared while ninja ran an edge is hidden as that edge's leftover. It may turn out to be an action's or the user's.

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// doubtUnexplained stops hiding such a file once an edge has missed it, if an action may have written it or the edges cannot have.
func (b *build) doubtUnexplained() {
	if len(b.state.Leftovers) == 0 || len(b.failures) > 0 {
		return
	}
	for _, t := range b.tasks {
		if t.record == nil || t.action {
			continue
		}
		for _, id := range t.record.Missed {
			if m := b.deadMaker(id); m == nil || !m.isUnknown() || len(b.makersOf(id)) > 1 || !b.files.Stat(id).IsRegular() {
				continue
			}
			if b.mayBeActions(id) || b.hasNoAuthor(id) {
				b.clearOfSuspicion(id)
			}
		}
	}
}

// hasNoAuthor reports whether all the edges that ninja was running have run again since, with the same commands and inputs, and have not written a leftover.
func (b *build) hasNoAuthor(id disk.ID) bool {
	left := b.state.Leftovers[b.relative(b.files.Path(id))]
	if left.Commands == 0 || left.Commands != b.hashLogged(left.Edges) {
		return false
	}
	return !slices.ContainsFunc(left.Edges, func(name string) bool {
		t := b.byEdge[b.graph.Nodes[name].Producer.ID]
		return t.phase != done || t.record == nil || t.record.Command <= 1 || t.isHeld() || t.record.Volatile != "" || b.hasNewInput(t.record, left.Modified)
	})
}

// hasNewInput reports whether something that an edge depends on may have changed since a time.
func (b *build) hasNewInput(r *state.Record, since int64) bool {
	return slices.ContainsFunc(r.Found, func(look state.Look) bool {
		stat := b.files.Stat(look.File)
		return stat.Changed >= since && (!stat.IsDir() || look.Sight == disk.Listed)
	}) || slices.ContainsFunc(r.Missed, func(id disk.ID) bool {
		return b.inProject(id) && !b.isScratch(id) && b.files.Stat(b.files.Parent(id)).Changed >= since
	})
}

// hashLogged returns a hash of some edges' commands, or 0 unless there are any and ninja's log has them all.
func (b *build) hashLogged(edges []string) (sum uint64) {
	for _, name := range edges {
		node := b.graph.Nodes[name]
		if node == nil || node.Producer == nil {
			return 0
		}
		t := b.byEdge[node.Producer.ID]
		if !b.logs.Current(name, t.command(), t.RspfileContent()) {
			return 0
		}
		sum += xxhash.Sum64String(t.command() + "\x00" + t.RspfileContent())
	}
	return sum
}
