package sim

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors what adds, drains and removes cache nodes in packages scheduler and cache/node.
// Unlike a real one, a removed node runs on, for the sake of those with old lists.

const changePoll = 100 * time.Millisecond

// members returns the newest list that any scheduler has put in force.
func (c *cluster) members() config.Members { return c.lists[len(c.lists)-1] }

func (c *cluster) enforce(members config.Members) {
	if members.Revision > c.members().Revision {
		c.Notef("the members are %v and %v", members.Schedulers, members.Caches)
		c.lists = append(c.lists, members)
		c.checker.diskChanged()
		c.Schedule(0, func() { c.followList(members) })
	}
}

// someList returns what a process may know when it begins to use the cache.
func (c *cluster) someList() config.Members {
	if len(c.lists) > 1 && c.Chance(2) {
		return kernel.Pick(c.Kernel, c.lists)
	}
	return c.members()
}

func (c *cluster) cacheIndex(name string) int {
	return slices.IndexFunc(c.caches, func(n *cacheNode) bool { return n.Name == name })
}

func (c *cluster) group(members []config.Member) (nodes []*cacheNode) {
	for _, member := range members {
		nodes = append(nodes, c.caches[c.cacheIndex(member.Name)])
	}
	return nodes
}

func (n *cacheNode) listed() bool { return n.cluster.members().Find(trust.RoleCache, n.Name) != nil }

// learn gives a cache node a list. Tasks of the last plan end at their next turn.
func (l *cacheLife) learn(members config.Members) {
	if last := l.members; members.Revision > last.Revision {
		if l.members, l.state.Spread = members, members.Spread; !repair.SameCaches(last, members) {
			l.state.Adopt(l.Monotonic(), repair.NewPlan(members, l.Name))
			if l.plans++; l.state.Recorded {
				l.startRepair()
			}
		}
	}
}

func (r repairer) vacate() {
	for position := uint64(0); r.current(); r.peers.task.Sleep(repair.Interval) {
		listing := r.store.List(position, pageBlobs*pageBlobs)
		page := repair.NewPage(listing.Refs, listing.Stamps, listing.Marked, r.state.Horizon)
		holders, _ := r.census(r.state.Plan.Heirs(), page.Refs, page.Stamps)
		if len(r.state.Plan.Endangered(page.Refs, holders)) == 0 {
			position = listing.Next
		}
		if r.current() {
			r.state.Vacated = position == listing.End
		}
	}
}

// A change makes its next move on the leader's list, and reports whether it is complete.
type change func(h leader.Handover, next *config.Members) (done bool)

func addCache(index int) change { return addCacheTo("", index) }

func addCacheTo(zone string, index int) change {
	return func(h leader.Handover, next *config.Members) bool {
		newcomer := ledgertest.Member(trust.RoleCache, index)
		if next.Find(trust.RoleCache, newcomer.Name) != nil {
			return true
		}
		if newcomer.Zone = zone; h.Report(newcomer.Name).Answer != nil {
			next.Caches = append(next.Caches, newcomer)
		}
		return false
	}
}

func setCacheState(name string, state config.MemberState) change {
	return func(h leader.Handover, next *config.Members) bool {
		member := next.Find(trust.RoleCache, name)
		if member.State == state {
			return true
		}
		if state == config.Serving || h.MayDrain(name) == nil && h.AwaitedLeavers(name) == "" {
			member.State = state
		}
		return false
	}
}

// finishDrain makes a leaving node a drained one, which may then be switched off.
func finishDrain(name string) change {
	return func(h leader.Handover, next *config.Members) bool {
		member := next.Find(trust.RoleCache, name)
		if member.State == config.Drained {
			return true
		}
		if h.Awaited(name, false) == "" {
			member.State = config.Drained
			next.Witnesses = slices.DeleteFunc(next.Witnesses, func(witness string) bool { return witness == name })
		}
		return false
	}
}

func removeCache(name string) change {
	return func(h leader.Handover, next *config.Members) bool {
		member := next.Find(trust.RoleCache, name)
		if member == nil {
			return true
		}
		if member.State == config.Drained || h.Awaited(name, false) == "" {
			next.Remove(name)
		}
		return false
	}
}

// markAbsent never ends.
func markAbsent(after time.Duration) change {
	return func(h leader.Handover, next *config.Members) bool {
		h.MarkAbsent(next, after)
		return false
	}
}

// operate sees the changes through in turn, under whichever schedulers lead.
func (c *cluster) operate(changes ...change) (finished func() bool) {
	var poll func()
	poll = func() {
		if leader := c.leader(); leader != nil {
			l, left := leader.life, len(changes)
			l.post(func(r *replica.Replica) {
				if left == len(changes) && r.Changes.Settled() && l.move(r, changes[0]) {
					c.checker.tally["changes of members"]++
					changes = changes[1:]
				}
			})
		}
		c.Schedule(changePoll, func() {
			if len(changes) > 0 {
				poll()
			}
		})
	}
	c.Schedule(changePoll, poll)
	return func() bool { return len(changes) == 0 }
}

func (l *schedulerLife) move(r *replica.Replica, next change) (done bool) {
	handover := leader.Handover{
		Members: r.Members(), Starts: r.State().Starts,
		Report: l.caches.Report,
	}
	list, err := handover.Members.Next(func(m *config.Members) error { done = next(handover, m); return nil })
	if l.cluster.must(err); list.Revision > handover.Members.Revision {
		_ = r.Changes.Propose(list) // the next poll tries again
	}
	return done
}
