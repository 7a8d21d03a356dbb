package graph

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// An edit gives each workspace step a new tree, and so a new identity. Merging and hashing those trees would cost far
// more than the edit. So a step carries its last result over, with neither, if only its layers have changed since, and
// nowhere that the run looked. Thousands of steps share one comparison. See journal/edit-loop.md.
//
// Invariants:
//   - What a merged tree has at a path follows from what each layer has at that path and at its parents.
//     An outline covers those, so it holds for the tree if it misses the changes of every layer.
//   - Such a step is known by its key: see keyOf. The build's matches list that in place of an identity.
//   - Within a graph, one key takes one entry.

// Outlines knows what the runs of workspace steps looked at.
type Outlines interface {
	// Outline returns nil unless that of an entry of one of these families is at hand.
	Outline(families []content.Digest, entry *step.Entry) observe.Outline
}

// keyOf covers all that a workspace step's identity depends on.
func keyOf(families []content.Digest, mounts []content.Mount) step.ID {
	if len(families) == 0 { // its command is forged, and it will never have a result
		return step.ID{}
	}
	return memoKey("", families[0], mounts)
}

// wasCarried takes a nil w for an ordinary step.
func (c *Config) wasCarried(w *Workspace) bool {
	return w != nil && c.WasCarried != nil && c.WasCarried(w.key)
}

// A carrier decides whether results still hold.
type carrier struct {
	outlines    Outlines
	working     *WorkingSet
	comparisons map[[2]content.Ref]*observe.Comparison
	hashes      int  // in those
	blind       bool // the last refusal may have been only for want of a directory
	probes      int
}

// maxKeptHashes bounds the memory of a carrier.
const maxKeptHashes = 1 << 20

// holds reports whether a result that held with the old mounts does with the new. It also returns the work that took.
func (c *carrier) holds(w *Workspace, result *Result, old, now []content.Mount) (_ bool, work int) {
	var outline observe.Outline
	c.blind = false
	for i := range now {
		was, is := &old[i].Node, &now[i].Node
		if *was == *is {
			continue
		} else if outline == nil {
			outline = c.outlines.Outline(w.Families, &result.Entry)
		}
		if outline == nil || now[i].Path != content.LayerPath || is.Kind != content.KindDirectory {
			return false, work
		}
		pair := [2]content.Ref{was.Ref, is.Ref}
		comparison := c.comparisons[pair]
		if comparison == nil {
			comparison = observe.Compare(was.Ref, is.Ref, c.working.Directory)
			work += comparison.Entries
			c.keep(pair, comparison)
		}
		if outline.Meets(comparison.Changes) {
			c.blind = len(comparison.Missing) > 0
			return false, work
		}
	}
	return true, work
}

func (c *carrier) keep(pair [2]content.Ref, comparison *observe.Comparison) {
	const hashesPerRef, ownHashes = 10, 50
	if c.comparisons == nil || c.hashes > maxKeptHashes {
		c.comparisons, c.hashes = map[[2]content.Ref]*observe.Comparison{}, 0
	}
	c.comparisons[pair] = comparison
	c.hashes += ownHashes + len(comparison.Changes) + hashesPerRef*len(comparison.Missing)
}

// wantsProbe reports whether the step that was just refused should be searched for at once.
// That fetches the directories which the next thousands may lack too, but costs a round trip.
func (c *carrier) wantsProbe() bool {
	const maxProbes = 8
	if c.blind {
		c.probes++
	}
	return c.blind && c.probes <= maxProbes
}

// forgetPartial drops the comparisons that lacked a directory, which a search may since have fetched.
func (c *carrier) forgetPartial() {
	for pair, comparison := range c.comparisons {
		if len(comparison.Missing) > 0 {
			delete(c.comparisons, pair)
		}
	}
}

// carry completes a workspace step with the result of its last visit, or returns false.
func (rs *resolver) carry(n *node, page *Page, inputs []*content.Node, last *lastVisit) bool {
	r, t := last.resolution, &rs.turn
	result := cmp.Or(last.carried, rs.memo.resultOf(r))
	if rs.carrier.outlines == nil || result == nil || result.epoch.Load() < rs.epoch || result.Entry.Unreproducible ||
		r.image != t.image || !r.workspace.serves(rs.config.Quarantine) || result.isIn(rs.config.Quarantine, r) ||
		rs.sample.draws(&result.Entry, &rs.config) {
		return false
	}
	now := rs.mount(page, int(n.at.index), inputs)
	t.mounts = page.AppendMounts(now, int(n.at.index), last.inputs)
	holds, work := rs.carrier.holds(r.workspace, result, t.mounts[len(now):], now)
	if t.budget -= work; !holds {
		if rs.carrier.wantsProbe() {
			t.budget, t.sendsEarly = 0, true
		}
		return false
	}
	key := keyOf(r.workspace.Families, now)
	if !rs.config.Policy.Accepts(key, &result.Entry) {
		return false
	}
	if !last.had(inputs) && result.bulk == 0 {
		page.noteCarried(n.at.index, r, result, inputs)
	}
	rs.needRetained(result)
	rs.completeWith(n, rs.matches.carry(key, result, rs.limits.steps))
	return true
}
