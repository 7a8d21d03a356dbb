package graph

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// resolveCommand finds the identity of a step whose inputs are all known, and
// then either its entry or the way to one.
func (g *Graph) resolveCommand(n *node, page *Page, inputs []*content.Node) {
	index := int(n.at.index)
	image, visit := g.imageFor(page.Command(index)), page.visits[index].Load()
	var tree *Merge
	if !visit.identifies(inputs) || visit.resolution.image != *image ||
		!visit.resolution.workspace.serves(g.config.Quarantine) || g.config.wasCarried(visit.resolution.workspace) {
		var r *resolution
		if visit != nil && visit.resolution.workspace != nil || visit == nil && page.Command(index).HasWorkspace() {
			if visit != nil && g.carry(n, page, inputs, visit) {
				return
			}
			r, tree = g.identifyWorkspace(n, page, inputs, visit)
		} else {
			r = g.identify(n, page, inputs)
		}
		if r == nil {
			return
		}
		visit = page.noteVisit(n.at.index, r, inputs)
	}
	g.resolveAs(n, page, visit, tree)
}

// resolveAs takes the tree of a workspace step, if that is at hand.
func (g *Graph) resolveAs(n *node, page *Page, visit *lastVisit, tree *Merge) {
	index := int(n.at.index)
	r, result := g.recall(n, visit.resolution)
	switch {
	case result != nil && g.config.Policy.Accepts(r.id, &result.Entry):
		if g.sample.draws(&result.Entry, &g.config) {
			g.audit(&Ask{ID: r.id, Entry: &result.Entry, page: page, index: index, inputs: visit.inputs, resolution: r})
		}
		g.completeCommand(n, r, result)
	case g.failures.answered[r.id] != nil:
		g.failRun(n, r.id)
	default:
		ask := &Ask{page: page, index: index, inputs: visit.inputs}
		if r.workspace != nil {
			if tree == nil {
				if tree = g.mergeForSearch(n, page, visit.inputs); tree == nil {
					return
				}
			}
			ask.Made = tree.made
		}
		g.awaitIdentity(n, r, ask)
	}
}

// imageFor returns zero, which no builder has, until the platform has an image.
func (g *Graph) imageFor(command step.EncodedCommand) *content.Digest {
	t := &g.turn
	if platform, _ := command.Placement(); platform != t.platform {
		t.platform, t.image = platform, g.config.Images[platform]
	}
	return &t.image
}

// recall returns the first generation of r that is not known to be in quarantine, and its result if that is at hand.
func (g *Graph) recall(n *node, r *resolution) (*resolution, *Result) {
	for ; ; r = r.successor() {
		result := r.result.Load()
		if result == nil || result.Matched || result.epoch.Load() < g.epoch {
			result = g.refresh(n, r, result)
		}
		if result == nil || !result.isIn(g.config.Quarantine) {
			return r, result
		}
		if result.Matched {
			return r, nil
		}
	}
}

// refresh asks the hot trace. A step's own entry comes before last, which may be nil.
func (g *Graph) refresh(n *node, r *resolution, last *Result) *Result {
	entry := g.config.Policy.Hot(r.id)
	if entry == nil && last != nil && last.Matched {
		if last.epoch.Load() >= g.epoch {
			return last
		}
		if entry = g.config.Policy.Hot(last.Entry.ID); entry != nil && entry.Observed != last.Entry.Observed {
			return nil
		}
	}
	if entry == nil {
		return nil
	}
	return g.remember(n, r, entry)
}

// remember leaves r's entry for the next build to come to r.
func (g *Graph) remember(n *node, r *resolution, entry *step.Entry) *Result {
	result, isNew := r.settle(entry, g.epoch)
	if isNew {
		g.memo.durations.record(n.name, entry)
		g.memo.consumers.record(n)
	}
	return result
}

func (g *Graph) needRetained(result *Result) {
	if result.Retained.Load() < g.config.Season {
		g.Retain = append(g.Retain, result)
	}
}

func (g *Graph) completeCommand(n *node, r *resolution, result *Result) {
	if g.needRetained(result); r.workspace != nil {
		result = g.matches.take(r, result, g.usage.steps)
	}
	g.completeWith(n, result)
}

func (g *Graph) completeWith(n *node, result *Result) {
	if result.Entry.Reports.Size > 0 {
		g.Reported = append(g.Reported, &result.Entry)
	}
	switch {
	case step.IsSealerName(n.name):
	case result.Entry.Index > g.config.AcceptedIndex || g.config.Check && !result.Entry.Unreproducible:
		g.progress.Ran++
	default:
		g.progress.Cached++
	}
	g.complete(n, result)
}
