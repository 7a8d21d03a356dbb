package graph

import (
	"cmp"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/step"
)

// The members of a fan that other builds wait for are wanted as a step.Group, which those builds share. The trace is
// not asked about them, so an answer may have an entry that the build must not take. That member is then
// left to the walk.

// maxMemberBytes bounds a member's task, which stays in memory until its whole group has ended.
const maxMemberBytes = 256 << 10

// A sharedGroup stays with its fan only while some graph waits for it, or the memo cache would hold its tasks.
type sharedGroup struct {
	step.Group
	route   string
	mask    step.Mask // the places that have a task
	members [step.GroupSize]uint8
	users   atomic.Int32
}

// A groupWait is one step's wait for members of a fan. Their cells held cellWanted when it began.
type groupWait struct {
	fan    *fan
	shared *sharedGroup
	node   *node
	open   step.Mask
	next   *groupWait // for the same group
}

// awaitGroup takes the tasks of some members, and the fan's group if that has this recipe's route.
func (ws *waits) awaitGroup(f *fan, shared *sharedGroup, n *node, open step.Mask, tasks *[step.GroupSize]*step.Task) {
	if shared == nil || open&^shared.mask != 0 {
		shared = ws.newGroup(f, n, open, tasks)
	}
	shared.users.Add(1)
	f.shared.Store(shared)
	if ws.groups == nil {
		ws.groups = map[*step.Group]*groupWait{}
	}
	ws.groups[&shared.Group] = &groupWait{fan: f, shared: shared, node: n, open: open, next: ws.groups[&shared.Group]}
	ws.Groups = append(ws.Groups, step.GroupWant{Group: &shared.Group, Mask: open})
	ws.members, ws.working.used = ws.members+open.Len(), true
	ws.turn.budget -= open.Len() * WorkPerTurn / membersPerBatch
}

// membersPerBatch bounds what a turn adds to the wants.
const membersPerBatch = 8 * asksPerBatch

func (ws *waits) newGroup(f *fan, n *node, open step.Mask, tasks *[step.GroupSize]*step.Task) *sharedGroup {
	shared := &sharedGroup{route: n.in.route, mask: open}
	shared.Wants = make([]step.Want, 1+f.members[len(f.members)-1].place)
	after := ws.nodes.pathToEnd(n)
	for i := range f.members {
		if m := &f.members[i]; open.Has(int(m.place)) {
			remaining := after + cmp.Or(ws.memo.durations.last(n.in, m.name), assumedDuration)
			shared.Wants[m.place], shared.members[m.place] = step.Want{Task: tasks[m.place], Remaining: remaining}, uint8(i)
		}
	}
	return shared
}

func (w *groupWait) leave() {
	if w.shared.users.Add(-1) == 0 {
		w.fan.shared.CompareAndSwap(w.shared, nil)
	}
}

// leaveGroups ends all waits for groups. Their answers may still come.
func (ws *waits) leaveGroups() {
	for _, w := range ws.groups {
		for ; w != nil; w = w.next {
			if w.open != 0 {
				w.leave()
			}
		}
	}
	ws.groups, ws.members = nil, 0
}

// AnswerMember is Answer for a member of a group. The graph need not be restarted after any answer.
func (rs *resolver) AnswerMember(answer step.GroupAnswer) {
	if answer.Failure != nil {
		rs.failures.noteAnswered(answer.Answer)
	}
	ws, open := rs.waits, step.Mask(0)
	for w := ws.groups[answer.Group]; w != nil; w = w.next {
		if w.open.Has(answer.Place) {
			w.open, ws.members = w.open&^(1<<answer.Place), ws.members-1
			if rs.answerMember(w, answer); w.open == 0 {
				w.leave()
			}
		}
		open |= w.open
	}
	if open == 0 {
		delete(ws.groups, answer.Group)
	}
}

func (rs *resolver) answerMember(w *groupWait, answer step.GroupAnswer) {
	m, in := &w.fan.members[w.shared.members[answer.Place]], w.node.in
	n := node{in: in, at: m.at, name: m.name, kind: commandNode, parent: w.node}
	if answer.Failure != nil {
		rs.failures.failRun(&n, answer.ID)
		return
	}
	woken := waiter{node: w.node, reference: m.dependency}
	if c, r := in.cellAt(m.at), m.resolution; answer.Entry != nil && c.result == cellWanted {
		result := rs.remember(&n, r, answer.Entry)
		if !result.isIn(rs.config.Quarantine, r) && rs.config.Policy.Accepts(r.id, &result.Entry) {
			rs.needRetained(result)
			rs.count(m.name, result)
			c.result, woken.plain, rs.working.used = result, true, true
			rs.nodes.resultBytes += resolutionBytes + result.bulk
		}
	}
	rs.nodes.agenda = append(rs.nodes.agenda, woken)
}
