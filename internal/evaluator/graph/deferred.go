package graph

import (
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// A chain of merges that each add a little to a large tree would make, hash and store that tree once for each link. So a large
// merge that another merge needs is deferred: its value stands for its mounts, which the last of the chain merges all at once.
//
// A deferred step is begun again if another kind of step needs it. Deferring gains nothing if that holds for most links,
// and it cannot say which link has a conflict. In either case the graph turns eager, and begins again each that it needs.
// When it turns depends on the order of the walk. So what it merges for that reason fails no build: past a bound, it defers again for good.

// maxNeedlessBytes bounds the listings of the merges that are made though they could be deferred.
const maxNeedlessBytes = 2 * MaxContentBytes

func (m *merging) mustDefer() bool { return m.needless > maxNeedlessBytes }

func (m *merging) isEager() bool { return m.eager && !m.mustDefer() }

// flattenings is how often the mounts of all deferred merges may be put in their places, before the graph turns eager.
const flattenings = 8

type deferred struct {
	mounts []content.Mount
	step   culprit
	taken  bool // by a merge that is deferred or made, or begun again: a conflict of its own shows either way
}

func (m *merging) noteTaken(inputs []*content.Node) {
	for _, input := range inputs {
		if isDeferred(input) {
			m.deferred[input.Size].taken = true
		}
	}
}

// MakeUntaken is for a build that has kept going as far as it can. If it has deferred merges that nothing came to take,
// it restarts the graph to make those, since they may have conflicts, and returns true.
func (g *Graph) MakeUntaken() (restarted bool) {
	f := &g.failures
	if !g.config.KeepGoing || g.Ended() || g.Merger.mustDefer() {
		return false
	}
	for _, d := range g.Merger.deferred {
		if !d.taken {
			if f.undeferred == nil {
				f.undeferred = map[culprit]bool{}
			}
			f.undeferred[d.step], restarted = true, true
		}
	}
	if restarted {
		g.Restart()
	}
	return restarted
}

// deferMerge completes n without merging, and returns false if n must be merged.
func (mg *merger) deferMerge(n *node, page *Page, inputs []*content.Node) bool {
	m := &mg.merging
	if m.isEager() || !n.forMerge || mg.failures.undeferred[n.culprit()] && !m.mustDefer() {
		return false
	}
	mounts := mg.mount(page, int(n.at.index), inputs)
	if !m.isDeferrable(mounts) {
		return false
	}
	_, _, mounts = detach("", "", mounts)
	value := content.Node{Ref: content.Ref{Size: int64(len(m.deferred))}, Kind: kindDeferred}
	m.credit += flattenings * len(mounts)
	m.deferred = append(m.deferred, deferred{mounts: mounts, step: n.culprit()})
	mg.charged += int64(resolutionBytes + mountBytes*len(mounts))
	m.noteTaken(inputs)
	mg.nodes.complete(n, valueResult(recipe.MergedOutput, value))
	return true
}

// isDeferrable says the same whether or not the merges among the mounts were deferred.
func (m *merging) isDeferrable(mounts []content.Mount) bool {
	var bytes int64
	for _, mount := range mounts {
		isDirectory := mount.Node.Kind == content.KindDirectory || mount.Node.Kind == kindDeferred
		switch {
		case mount.Path == content.LayerPath || mount.Path == "." && !isDirectory:
			return false
		case mount.Node.Kind == kindDeferred || isDirectory && m.deferrable[mount.Node.Digest]:
			bytes += keptBytes
		case isDirectory:
			bytes += mount.Node.Size
		}
	}
	return bytes >= keptBytes
}

// kindDeferred marks the value of a deferred merge, whose Size is its place in merging.deferred. It never leaves the graph.
const kindDeferred content.Kind = 0x11

func isDeferred(value *content.Node) bool { return value.Kind == kindDeferred }

// isDeferred takes whatever a future may hold.
func (r *Result) isDeferred() bool {
	return r != nil && len(r.Entry.Outputs) == 1 && isDeferred(r.value())
}

// reopen makes a deferred step's future untouched, unless a merge may take its value as it is.
func (mg *merger) reopen(c *future, forMerge bool) {
	if len(mg.deferred) > 0 && c.result.isDeferred() && (mg.isEager() || !forMerge) {
		mg.deferred[c.result.value().Size].taken, c.result = true, nil
	}
}

// flatten puts the mounts of deferred merges in their places. It returns false if that cannot be done.
func (mg *merger) flatten(mounts []content.Mount) (flat []content.Mount, ok bool) {
	seen := map[content.Mount]bool{}
	for open := slices.Clone(mounts); len(open) > 0; open = open[1:] {
		switch mount := open[0]; {
		case mount.Node.Kind != kindDeferred:
			flat = append(flat, mount)
		case mount.Path == content.LayerPath || len(mount.Path) > recipe.MaxPathBytes || len(seen)+len(flat)+len(open) > 2*smallMergeEntries:
			return nil, false
		case !seen[mount]:
			seen[mount] = true
			for _, inner := range mg.deferred[mount.Node.Size].mounts {
				open = append(open, content.Mount{Path: path.Join(mount.Path, inner.Path), Node: inner.Node})
			}
		}
	}
	mg.turn.budget -= len(flat)
	mg.credit -= len(flat) + len(seen)
	return flat, mg.credit >= -smallMergeEntries || mg.mustDefer()
}

// turnEager has n visited again.
func (mg *merger) turnEager(n *node) {
	mg.eager, mg.nodes.agenda = true, append(mg.nodes.agenda, waiter{node: n, reference: wholeNode})
}

// recount has the graph start again, link by link, and returns false if that cannot lower its count of content.
//
// The end of a deferred chain also makes the subdirectories of its links, and those count. Link by link they do not,
// and that count is the lowest of any walk. So a build is past the limit only if it is so link by link.
func (l *limits) recount() bool {
	if l.flattened && !l.failures.linkByLink {
		l.failures.linkByLink, l.turn.recounts = true, true
	}
	return l.turn.recounts
}
