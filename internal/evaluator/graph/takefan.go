package graph

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// membersPerWork is how many members cost as much of a turn's budget as one visit does.
const membersPerWork = 2

// takeFan comes before a step's first visit follows some uses, from that place among its own on. It finishes the
// members that are hits, and returns the places of those for which the step now waits. It may put what a hit gives in
// its place in given. The visit follows all others.
func (k *walker) takeFan(
	n *node, p *pageState, uses []int32, from int, given *[step.GroupSize]*content.Node,
) (waiting step.Mask) {
	if !k.runsSteps() || k.config.Check {
		return 0
	}
	key := fanKey(p.Page, n.at.index, from)
	f, _ := k.memo.fans.Get(key)
	if f == nil || f.stale.Load() || !f.fits(n.in) || !k.holds(f, n) {
		if f = k.recipes.makeFan(n.in, p, uses); f == nil || !k.holds(f, n) {
			return 0
		}
		k.memo.fans.Replace(key, f)
	}
	k.turn.budget -= len(f.members) / membersPerWork
	if hits := f.hits.Load(); hits.serve(k.resolver) {
		k.takeHits(f, hits, n.in, p, given)
		return 0
	}
	return k.takeMembers(f, n, p)
}

// holds takes a fan that fits n's recipe, so n needs all of its sources. It begins those, and reports whether they
// give what they gave.
func (k *walker) holds(f *fan, n *node) bool {
	if len(f.members) > 0 && k.config.Images[f.platform] != f.image {
		return false
	}
	for i := range f.sources {
		s := &f.sources[i]
		if !k.recipes.isAt(n.in, s.at, s.name) {
			return false
		}
		c := n.in.futureAt(s.at)
		if c.result == nil {
			k.begin(k.newStep(f.members[s.neededBy].nodeBelow(n), s.at, s.selections))
		}
		if value := k.given(s, c); value == nil || *value != s.value {
			return false
		}
	}
	return true
}

// given returns what a source gives, or nil unless a walk would come to that without doing anything else.
func (k *walker) given(s *source, c *future) *content.Node {
	result := c.done()
	if _, unspent := k.merger.unspent[c]; result == nil || unspent || result.isText(s.output) {
		return nil
	}
	value := content.Find(result.Entry.Outputs, s.output)
	for i := range s.selections {
		value = k.peekPath(value, s.selections[i].Path)
	}
	return value
}

func (k *walker) takeMembers(f *fan, n *node, p *pageState) (waiting step.Mask) {
	in, rs := n.in, k.resolver
	var tasks [step.GroupSize]*step.Task
	var ran step.Mask
	f.prefetch()
	shared, hits := f.shared.Load(), 0
	if shared != nil && shared.route != in.route {
		shared = nil
	}
	for i := range f.members {
		m := &f.members[i]
		place := in.pages[m.at.page].start + int32(m.at.index)
		p.targets[m.dependency] = 1 + place
		c, r := &in.steps[place], m.resolution
		if c.result != nil && c.result != futureWanted {
			continue
		}
		result, untouched := k.memo.resultOf(r), c.result == nil
		if result != nil {
			if !rs.takesAtOnce(r, result) {
				continue
			}
			rs.needRetained(result)
			if rs.count(result, false) {
				ran |= 1 << i
			}
			c.result, k.working.used, hits = result, true, hits+1
			k.nodes.resultBytes += resolutionBytes + result.bulk
		} else if tasks[m.place] = k.wantedTask(f, m, shared, in); tasks[m.place] != nil {
			c.result, waiting = futureWanted, waiting|1<<m.place
		} else {
			continue
		}
		if untouched {
			k.progress.Total++
		}
	}
	if k.ran.addMembers(in, f, ran); waiting != 0 {
		rs.waits.awaitGroup(f, shared, n, waiting, &tasks)
	} else if hits == len(f.members) && rs.judgesAlike() {
		k.noteHits(f, in, p)
	}
	return waiting
}

// takesAtOnce reports whether resolveAs would take a result that r has, with nothing to look up or to offer for audit.
func (rs *resolver) takesAtOnce(r *resolution, result *Result) bool {
	return !result.Matched && result.epoch.Load() >= rs.epoch &&
		!result.isIn(rs.config.Quarantine, r) && rs.config.Policy.Accepts(r.id, &result.Entry) &&
		!rs.sample.draws(&result.Entry, &rs.config)
}

// wantedTask returns the task of a member without a result, if some other build waits for it, and this one should.
func (k *walker) wantedTask(f *fan, m *member, shared *sharedGroup, in *instance) *step.Task {
	r := m.resolution
	if k.config.OutputRoutes != nil || k.failures.answered[r.id] != nil {
		return nil
	}
	var task *step.Task
	if shared != nil && int(m.place) < len(shared.Wants) {
		task = shared.Wants[m.place].Task
	}
	if task == nil {
		if task = r.task.Load(); task == nil && shared == nil {
			f.stale.Store(true) // the page may have another resolution by now
		}
		if task == nil || task.Name != m.name || task.Route != in.route || task.Weight() > maxMemberBytes {
			return nil
		}
	}
	if k.config.Policy.Hot(r.id) != nil {
		return nil
	}
	return task
}
