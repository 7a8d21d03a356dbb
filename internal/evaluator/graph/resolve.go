package graph

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A resolver finishes the steps that have a command.
// It takes a result only from an answer, or if the policy accepts it.
type resolver struct {
	*ground
	limits     *limits
	nodes      *nodes
	merger     *merger
	waits      *waits
	identifier *identifier

	matches matches
	carrier carrier
	sample  sample
}

// resolveCommand finds the identity of a step whose inputs are all known, and
// then either its entry or the way to one.
func (rs *resolver) resolveCommand(n *node, page *Page, inputs []*content.Node) {
	index := int(n.at.index)
	image, visit := rs.imageFor(page.Command(index)), page.visits[index].Load()
	var tree *Merge
	if !visit.identifies(inputs) || visit.resolution.image != *image ||
		!visit.resolution.workspace.serves(rs.config.Quarantine) || rs.config.wasCarried(visit.resolution.workspace) {
		var r *resolution
		if visit != nil && visit.resolution.workspace != nil || visit == nil && page.Command(index).HasWorkspace() {
			if visit != nil && rs.carry(n, page, inputs, visit) {
				return
			}
			r, tree = rs.identifier.identifyWorkspace(n, page, inputs, visit)
		} else {
			r = rs.identifier.identify(n, page, inputs)
		}
		if r == nil {
			return
		}
		visit = page.noteVisit(n.at.index, r, inputs)
	}
	rs.resolveAs(n, page, visit, tree)
}

// resolveAs takes the tree of a workspace step, if that is at hand.
func (rs *resolver) resolveAs(n *node, page *Page, visit *lastVisit, tree *Merge) {
	index := int(n.at.index)
	r, result := rs.recall(n, visit.resolution)
	for rs.config.failedWithOtherURLs(r.id, page, index) {
		r, result = rs.recall(n, r.successor())
	}
	switch {
	case result != nil && rs.config.Policy.Accepts(r.id, &result.Entry):
		if rs.sample.draws(&result.Entry, &rs.config) {
			rs.audit(&Ask{ID: r.id, Entry: &result.Entry, route: n.in.route, page: page, index: index, inputs: visit.inputs, resolution: r})
		}
		rs.completeCommand(n, r, result)
	case rs.failures.answered[r.id] != nil:
		rs.failures.failRun(n, r.id)
	default:
		ask := rs.newAsk(page, index, visit.inputs)
		if r.workspace != nil {
			if tree == nil {
				if tree = rs.merger.mergeForSearch(n, page, visit.inputs); tree == nil {
					return
				}
			}
			ask.Made = tree.made
		}
		rs.waits.awaitIdentity(n, r, ask)
	}
}

// imageFor returns zero, which no builder has, until the platform has an image.
func (g *ground) imageFor(command step.EncodedCommand) *content.Digest {
	t := &g.turn
	if platform, _ := command.Placement(); platform != t.platform {
		t.platform, t.image = platform, g.config.Images[platform]
	}
	return &t.image
}

// recall returns the first generation of r that is not known to be in quarantine, and its result if that is at hand.
func (rs *resolver) recall(n *node, r *resolution) (*resolution, *Result) {
	for ; ; r = r.successor() {
		result := rs.memo.resultOf(r)
		if result == nil || result.Matched || result.epoch.Load() < rs.epoch {
			result = rs.refresh(n, r, result)
		}
		if result == nil || !result.isIn(rs.config.Quarantine, r) {
			return r, result
		}
		if result.Matched {
			return r, nil
		}
	}
}

// refresh asks the hot trace. A step's own entry comes before last, which may be nil.
func (rs *resolver) refresh(n *node, r *resolution, last *Result) *Result {
	entry := rs.config.Policy.Hot(r.id)
	if entry == nil && last != nil && last.Matched {
		if last.epoch.Load() >= rs.epoch {
			return last
		}
		if entry = rs.config.Policy.Hot(last.Entry.ID); entry != nil && entry.Observed != last.Entry.Observed {
			return nil
		}
	}
	if entry == nil {
		return nil
	}
	return rs.remember(n, r, entry)
}

// remember leaves r's entry for the next build to come to r.
func (rs *resolver) remember(n *node, r *resolution, entry *step.Entry) *Result {
	result, isNew := rs.memo.settle(r, entry, rs.epoch)
	if isNew {
		rs.charged += result.bulk
		rs.memo.durations.record(n, entry)
		rs.memo.learnt.Add(1)
		rs.memo.consumers.record(n)
	}
	return result
}

func (rs *resolver) needRetained(result *Result) {
	if result.Retained.Load() < rs.config.RetainedFor && (!rs.config.AllStamped || result.Entry.Backdate > 0) {
		rs.Retain = append(rs.Retain, result)
	}
}

func (rs *resolver) completeCommand(n *node, r *resolution, result *Result) {
	if rs.needRetained(result); r.workspace != nil {
		result = rs.matches.take(r, result, rs.limits.steps)
	}
	rs.completeWith(n, result)
}

func (rs *resolver) completeWith(n *node, result *Result) {
	if rs.count(result, step.IsSealerName(n.name)) {
		rs.ran.alone = append(rs.ran.alone, step.Ran{Name: n.name, Entry: &result.Entry})
	}
	rs.nodes.complete(n, result)
}

// count notes that a step has its result. If it counts as having run, the caller must list it.
func (rs *resolver) count(result *Result, isSealer bool) (ran bool) {
	if result.Entry.Reports.Size > 0 {
		rs.Reported = append(rs.Reported, &result.Entry)
	}
	switch {
	case isSealer:
	case result.Entry.Index > rs.config.AcceptedIndex || rs.config.Check && !result.Entry.Unreproducible:
		rs.progress.Ran++
		return true
	default:
		rs.progress.Cached++
	}
	return false
}
