package graph

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A workspace step may take an entry other than that of its own identity: any whose
// observations hold in its tree. Invariants:
//   - Wants and answers go by the step's own identity. Only the entry's ID differs.
//   - Within a graph, one identity takes one entry.
//   - Which of several such entries it takes depends on what is in memory, so the
//     build's result says which it took. See Graph.Matches.

// A Workspace is what a workspace step comes to in one tree. It is immutable.
type Workspace struct {
	Tree     content.Ref      // zero in a query for a step that was carried
	Families []content.Digest // the exact one, and then the portable one if it has that

	key        step.ID          // see keyOf
	system     content.Digest   // as in its families
	quarantine *step.Quarantine // under other rules, the step may have another identity
}

// serves is true for a nil w, which stands for an ordinary step.
func (w *Workspace) serves(quarantine *step.Quarantine) bool {
	return w == nil || w.quarantine == quarantine
}

// identifyWorkspace is identify for a workspace step. last is what its page remembers, or nil.
// Each edit gives all such steps a new tree, so only pages remember their resolutions.
func (d *identifier) identifyWorkspace(
	n *node, page *Page, inputs []*content.Node, last *lastVisit,
) (*resolution, *Merge) {
	command, image := page.Command(int(n.at.index)), d.turn.image
	mounts := page.AppendMounts(d.turn.mounts[:0], int(n.at.index), inputs)
	system := step.System(image, mounts)
	w := &Workspace{system: system, quarantine: d.config.Quarantine}
	if last != nil && last.resolution.workspace.system == system {
		w.Families = last.resolution.workspace.Families
	} else {
		exact, portable := step.Families(command, system)
		w.Families = slices.DeleteFunc([]content.Digest{exact, portable}, func(family content.Digest) bool { return family == content.Digest{} })
	}
	if w.key = keyOf(w.Families, mounts); d.config.wasCarried(w) {
		d.charged += resolutionBytes
		return &resolution{id: w.key, image: image, workspace: w}, new(Merge)
	}
	tree := d.merger.mergeForSearch(n, page, inputs)
	if tree == nil {
		return nil, nil
	}
	w.Tree = tree.result.value().Ref
	d.charged += resolutionBytes
	return &resolution{id: step.Identify(command, w.Tree.Digest, system), image: image, workspace: w}, tree
}

func (mg *merger) mergeForSearch(n *node, page *Page, inputs []*content.Node) *Merge {
	tree, isNew := mg.merge(n, page, inputs)
	if isNew {
		mg.searched += tree.bytes
	}
	return tree
}

// matches holds the results that workspace steps have taken.
type matches struct {
	taken map[step.ID]*Result // by the steps' own identities, and by their keys
	pairs []byte
}

// take returns the result that stands for a step: the first that was offered for its key or its identity.
func (m *matches) take(r *resolution, result *Result, steps int) *Result {
	result, isFirst := m.first(r.id, result, steps)
	if isFirst && result.Entry.ID != r.id {
		m.list(r.id, result, steps)
	}
	result, _ = m.first(r.workspace.key, result, steps)
	return result
}

// carry is take for a step that has only a key.
func (m *matches) carry(key step.ID, result *Result, steps int) *Result {
	result, _ = m.first(key, result, steps)
	m.list(key, result, steps)
	return result
}

// mostExpected bounds the room that is made at once.
const mostExpected = 1 << 16

func (m *matches) first(id step.ID, offered *Result, steps int) (_ *Result, isFirst bool) {
	if first := m.taken[id]; first != nil {
		return first, false
	} else if m.taken == nil {
		m.taken = make(map[step.ID]*Result, min(steps, mostExpected))
	}
	m.taken[id] = offered
	return offered, true
}

func (m *matches) list(id step.ID, result *Result, steps int) {
	if m.pairs == nil {
		m.pairs = make([]byte, 0, min(steps, mostExpected)*2*len(id))
	}
	m.pairs = append(append(m.pairs, id[:]...), result.Entry.ID[:]...)
}

// Matches returns, in the order in which they were taken, each identity or key that took another's entry,
// followed by that entry's id. It adds those of compared that have taken nothing.
func (rs *resolver) Matches(compared map[step.ID]step.ID) []byte {
	pairs := slices.Clip(rs.matches.pairs)
	for id, entry := range compared {
		if rs.matches.taken[id] == nil {
			pairs = append(append(pairs, id[:]...), entry[:]...)
		}
	}
	return pairs
}
