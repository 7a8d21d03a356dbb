package dispatcher

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Nearly all wants come in groups, from builds that inherit a rebuild. The first to want a member waits for it as for
// any step. The others are only heirs of the group, each with a mask, and have no waiter in its tasks. That serves
// while a task goes the usual way from the line to its result. For anything else, its heirs become waiters. Invariants:
//   - A task's counts, and those of its builds, are the same either way.
//   - An heir's mask is within its group's. A member has not ended, has never failed, and is not parked.
//   - All waiters of a member ask for the memory that the group's want does.
type group struct {
	source  *step.Group // the wants, as builds state them
	pool    *pool
	members step.Mask // the places that have a task
	tasks   []*task   // by place
	order   []uint8   // all places, the longest remaining path first
	heirs   []groupHeir
	// The latest heir's claims, and their places. Later heirs mostly need the same but for the first few, so all share
	// one list, which then stays in the processor's cache.
	claims  []claim
	claimed step.Mask
}

type groupHeir struct {
	build *build
	mask  step.Mask // the members for which it waits
}

// A membership is a task's place in a group.
type membership struct {
	*group
	place int
}

// builds yields all that wait for t. Some may be dropped.
func (t *task) builds(yield func(*build) bool) {
	for i := range t.listed {
		if !yield(t.listed[i].build) {
			return
		}
	}
	t.heirs(yield)
}

// heirs yields those that wait for t through its groups. None is dropped.
func (t *task) heirs(yield func(*build) bool) {
	for _, m := range t.groups {
		for _, h := range m.heirs {
			if h.mask.Has(m.place) && !yield(h.build) {
				return
			}
		}
	}
}

func (t *task) hasBuild(is func(*build) bool) bool {
	for b := range t.builds {
		if is(b) {
			return true
		}
	}
	return false
}

// waiters takes t out of its groups, and returns all its waiters. Prefer builds for what every step goes through.
func (t *task) waiters() []waiter {
	for _, m := range t.groups {
		for _, h := range m.heirs {
			if h.mask.Has(m.place) {
				m.list(h)
			}
		}
	}
	t.leaveGroups()
	return t.listed
}

// list gives an heir a waiter. The caller takes the member out of its mask.
func (m membership) list(h groupHeir) {
	t, want := m.tasks[m.place], m.source.Wants[m.place]
	t.listed, h.build.tasks = append(t.listed, waiterFor(h.build, want)), append(h.build.tasks, t)
}

func (t *task) leaveGroups() {
	for _, m := range t.groups {
		for i := range m.heirs {
			m.heirs[i].mask &^= 1 << m.place
		}
		if m.members, m.tasks[m.place] = m.members&^(1<<m.place), nil; m.members == 0 {
			delete(m.pool.Work.groups, m.source)
			m.source, m.tasks, m.heirs, m.claims = nil, nil, nil, nil // its heirs keep it until they end
		}
	}
	t.groups = nil
}

// allTasks takes b out of its groups, and returns all tasks that it has wanted.
func (b *build) allTasks() []*task {
	for _, g := range b.groups {
		g.heirs = slices.DeleteFunc(g.heirs, func(h groupHeir) bool {
			for place := range h.mask.Places {
				if h.build != b {
					break
				}
				membership{g, place}.list(h)
			}
			return h.build == b
		})
	}
	b.groups, b.inLine.firstGroup = nil, 0
	return b.tasks
}

// WantGroups is Want for members of groups.
func (bd *board) WantGroups(buildID string, groups []step.GroupWant) {
	b := bd.builds[buildID]
	if b == nil {
		return
	}
	var rest []step.GroupWant
	for _, want := range groups {
		if g := bd.groupOf(want.Group); g != nil && (len(bd.takeover.failures) == 0 || !bd.resumes(b)) {
			want.Mask &^= bd.inherit(b, g, want.Mask&g.members)
		}
		if want.Mask != 0 {
			rest = append(rest, want)
		}
	}
	bd.Want(buildID, slices.Collect(step.AllWants(nil, rest)))
	for _, want := range rest {
		for place := range want.Mask.Places {
			bd.enrol(b, want.Group, place)
		}
	}
}

func (bd *board) groupOf(source *step.Group) *group {
	for _, p := range bd.Fleet.Staffed {
		if g := p.Work.groups[source]; g != nil {
			return g
		}
	}
	return nil
}

// enrol makes a member of a task that b has just come to wait for, if later builds may simply do the same.
func (bd *board) enrol(b *build, source *step.Group, place int) {
	want := source.Wants[place]
	t := bd.tasks.get(keyOf(want))
	if t == nil || len(t.listed) == 0 || t.listed[len(t.listed)-1].build != b {
		return
	}
	if memory := want.Command.Handling().Memory; t.least != memory || t.most != memory {
		return // even b may have been waiting on other terms
	}
	if t.rerun || t.state == parked || t.fetch != nil || t.failed+t.uncounted > 0 || len(t.pool.Members) == 0 {
		return
	}
	g := bd.groupOf(source)
	if g == nil {
		g = newGroup(source, t.pool)
	}
	if g.pool == t.pool && !g.members.Has(place) {
		g.members, g.tasks[place], t.groups = g.members|1<<place, t, append(t.groups, membership{g, place})
		g.claims, g.claimed = nil, 0 // they may be on an earlier task in that place
	}
}

func newGroup(source *step.Group, p *pool) *group {
	g := &group{source: source, pool: p, tasks: make([]*task, len(source.Wants))}
	for place, want := range source.Wants {
		if want.Task != nil {
			g.order = append(g.order, uint8(place))
		}
	}
	slices.SortStableFunc(g.order, func(a, b uint8) int {
		return cmp.Compare(source.Wants[b].Remaining, source.Wants[a].Remaining)
	})
	if p.Work.groups == nil {
		p.Work.groups = map[*step.Group]*group{}
	}
	p.Work.groups[source] = g
	return g
}

// inherit does what addWaiter would for some members. It returns those for which nothing is left to do.
func (bd *board) inherit(b *build, g *group, members step.Mask) step.Mask {
	var inLine, repeated step.Mask
	onlyPool := len(g.pool.Platform.Pools) == 1
	for place := range members.Places { // in a loop of its own, so that the processor overlaps the cache misses
		t := g.tasks[place]
		members &^= step.Mask(count(t.needed == 0 || t.failed > 0 || t.roams && !onlyPool)) << place
		inLine |= step.Mask(count(t.state == queued)) << place
	}
	for _, place := range g.order {
		if !members.Has(int(place)) {
			continue
		}
		t := g.tasks[place]
		if !b.wanted.add(t) {
			repeated |= 1 << place
			continue
		}
		if t.state == running {
			bd.offerOwner(t, b)
			bd.addRunning(b, 1)
			b.noteStarted(t)
		} else {
			b.inLine.waiting++
		}
		t.countWaiter(b, 1)
	}
	if members &^= repeated; members != 0 {
		g.heirs, b.groups = append(g.heirs, groupHeir{b, members}), append(b.groups, g)
	}
	if inLine &= members; inLine != 0 {
		b.shareIn(g.pool).Add(g.claimsOn(inLine))
	}
	return members | repeated
}

// claimsOn returns claims on some members, the longest remaining path first. Nobody may change the list.
func (g *group) claimsOn(members step.Mask) []claim {
	for _, place := range g.order {
		if members.Has(int(place)) {
			break
		} else if g.claimed.Has(int(place)) {
			g.claims, g.claimed = g.claims[1:], g.claimed&^(1<<place)
		}
	}
	if g.claimed != members {
		g.claims, g.claimed = make([]claim, 0, members.Len()), members
		for _, place := range g.order {
			if members.Has(int(place)) {
				g.claims = append(g.claims, claim{Step: g.tasks[place], Remaining: g.source.Wants[place].Remaining})
			}
		}
	}
	return g.claims
}

// offerOwner makes b the owner of t's attempts, where its priority is above that of theirs. The task remembers the
// best offer, so that one more heir need not read its attempts.
func (bd *board) offerOwner(t *task, b *build) {
	offer := uint8(1 + b.priority - wire.Batch)
	if offer <= t.offered {
		return
	}
	for _, a := range t.attempts {
		if a.owner == nil || b.priority > a.owner.priority {
			bd.tellOwner(a, b)
		}
	}
	t.offered = offer
}
