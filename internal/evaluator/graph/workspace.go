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
	Tree     content.Ref
	Families []content.Digest // the exact one, and then the portable one if it has that

	system     content.Digest   // as in its families
	quarantine *step.Quarantine // under other rules, the step may have another identity
}

// serves is true for a nil w, which stands for an ordinary step.
func (w *Workspace) serves(quarantine *step.Quarantine) bool {
	return w == nil || w.quarantine == quarantine
}

// identifyWorkspace is identify for a workspace step. last is what its page remembers, or nil.
// Each edit gives all such steps a new tree, so only pages remember their resolutions.
func (g *Graph) identifyWorkspace(n *node, page *Page, inputs []*content.Node, last *lastVisit) (*resolution, *Merge) {
	tree := g.mergeForSearch(n, page, inputs)
	if tree == nil {
		return nil, nil
	}
	command, image := page.Command(int(n.at.index)), g.turn.image
	system := step.System(image, page.AppendMounts(g.turn.mounts[:0], int(n.at.index), inputs))
	w := &Workspace{Tree: tree.result.output[0].Ref, system: system, quarantine: g.config.Quarantine}
	if last != nil && last.resolution.workspace.system == system {
		w.Families = last.resolution.workspace.Families
	} else {
		exact, portable := step.Families(command, system)
		w.Families = slices.DeleteFunc([]content.Digest{exact, portable}, func(family content.Digest) bool { return family == content.Digest{} })
	}
	g.usage.bytes += resolutionBytes
	return &resolution{id: step.Identify(command, w.Tree.Digest, system), image: image, workspace: w}, tree
}

func (g *Graph) mergeForSearch(n *node, page *Page, inputs []*content.Node) *Merge {
	tree, isNew := g.merge(n, page, inputs)
	if isNew {
		g.merging.searched += tree.bytes
	}
	return tree
}

// matches holds the results that workspace steps have taken.
type matches struct {
	taken map[step.ID]*Result // by the steps' own identities
	pairs []byte
}

// take returns the result that stands for an identity: the first that was offered.
func (m *matches) take(id step.ID, result *Result, steps int) *Result {
	if first := m.taken[id]; first != nil {
		return first
	}
	const mostExpected = 1 << 15
	expected := min(steps, mostExpected)
	if m.taken == nil {
		m.taken = make(map[step.ID]*Result, expected)
	}
	if m.taken[id] = result; result.Matched {
		if m.pairs == nil {
			m.pairs = make([]byte, 0, expected*2*len(id))
		}
		m.pairs = append(append(m.pairs, id[:]...), result.Entry.ID[:]...)
	}
	return result
}

// Matches returns, in the order in which they were taken, each identity that took another's entry,
// followed by that entry's id. It adds those of compared that have taken nothing.
func (g *Graph) Matches(compared map[step.ID]step.ID) []byte {
	pairs := slices.Clip(g.matches.pairs)
	for id, entry := range compared {
		if g.matches.taken[id] == nil {
			pairs = append(append(pairs, id[:]...), entry[:]...)
		}
	}
	return pairs
}
