package ninja

// If the machine dies during a run that ninja would skip, real ninja finds that edge and those after it due, and may overwrite what the user
// has edited of their files. So those are copied first. After a crash, the next build displaces each copy that no longer equals its file.

import (
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// makeSpares precedes each run, and acts before the first that ninja would skip.
func (b *build) makeSpares(next *task) {
	if b.spares != nil || b.isAsked(next) {
		return
	}
	b.spares = map[disk.ID]string{}
	for _, t := range b.byEdge {
		if t.record == nil || t.action || t.phase == done {
			continue
		}
		for _, w := range t.record.Wrote {
			if b.spares[w.File] != "" || t.declares(w.File) && b.isScratch(w.File) || !b.isEdited(w.File) || b.startWarden() != nil {
				continue
			}
			if in, err := b.take(w.File, copied, justWritten); err == nil { // one that cannot be copied must not fail the build
				b.spares[w.File] = in.aside
				b.warden.tell(notice{Edge: "|spares", Debt: debt{Wrote: []string{in.aside}}}) // no edge has that name
			}
		}
	}
}

// isEdited reports whether a file that edges write holds what none of them is known to have left.
func (b *build) isEdited(id disk.ID) bool {
	return b.inProject(id) && b.files.Stat(id).IsRegular() && !b.isCache(id) && !b.isInGit(id) && !b.created[id] && !slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
		w := m.record.Write(id)
		return w != nil && w.After == b.files.Sign(id, disk.Bytes) || b.made(m, id)
	})
}

func (b *build) dropSpares() {
	for _, name := range b.spares {
		_ = os.Remove(name) // or else it is displaced
	}
	b.spares = nil
	b.warden.tell(notice{Edge: "|spares", Clear: true})
}
