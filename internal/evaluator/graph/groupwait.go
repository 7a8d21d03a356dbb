package graph

import (
	"cmp"
	"runtime"
	"slices"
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

// A groupWait is one step's wait for members of a fan. Their futures held futureWanted when it began.
type groupWait struct {
	fan    *fan
	shared *sharedGroup
	node   *node
	open   step.Mask
	ran    step.Mask  // see ranMembers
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

// AnswerMembers is Answer for members of groups. The graph need not be restarted after any of them.
func (rs *resolver) AnswerMembers(answers []step.GroupAnswer) {
	for some := range slices.Chunk(answers, answersAtOnce) {
		rs.waits.prefetchFor(some)
		for _, answer := range some {
			rs.answerWaits(answer)
		}
	}
}

const answersAtOnce = 32

// prefetchFor is Page.prefetch for answers. Each leads through a chain of six objects that the processor has not seen
// lately, so this goes down all the chains one link at a time.
func (ws *waits) prefetchFor(answers []step.GroupAnswer) {
	var links [answersAtOnce]struct {
		*groupWait
		*member
		*instance
	}
	found, sum := links[:0], 0
	var places [answersAtOnce]int
	for _, answer := range answers {
		if w := ws.groups[answer.Group]; w != nil {
			places[len(found)], found = answer.Place, found[:len(found)+1]
			found[len(found)-1].groupWait = w
		}
	}
	for i := range found {
		w := found[i].groupWait
		found[i].member, found[i].instance = &w.fan.members[w.shared.members[places[i]]], w.node.in
	}
	for i := range found {
		sum += int(found[i].instance.pages[found[i].at.page].start) + int(found[i].resolution.image[0])
	}
	for i := range found {
		if result := found[i].resolution.result.Load(); result != nil && found[i].futureAt(found[i].at).result != nil {
			sum += int(result.Entry.Index) + int(result.Entry.Reports.Size+result.bulk)
			if outputs := result.Entry.Outputs; len(outputs) > 0 {
				sum += len(outputs[0].Name)
			}
		}
	}
	runtime.KeepAlive(sum)
}

func (rs *resolver) answerWaits(answer step.GroupAnswer) {
	if answer.Failure != nil {
		rs.failures.noteAnswered(answer.Answer)
	}
	ws, open := rs.waits, step.Mask(0)
	for w := ws.groups[answer.Group]; w != nil; w = w.next {
		if w.open.Has(answer.Place) {
			w.open, ws.members = w.open&^(1<<answer.Place), ws.members-1
			if rs.answerMember(w, answer); w.open == 0 {
				rs.ran.addMembers(w.node.in, w.fan, w.ran)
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
	if answer.Failure != nil {
		rs.failures.failRun(m.nodeBelow(w.node), answer.ID)
		return
	}
	woken := waiter{node: w.node, reference: m.dependency}
	if c, r := in.futureAt(m.at), m.resolution; answer.Entry != nil && c.result == futureWanted {
		result := rs.memo.resultOf(r)
		if result == nil || result.epoch.Load() < rs.epoch || !result.is(answer.Entry) { // or else another build has had it
			result = rs.remember(m.nodeBelow(w.node), r, answer.Entry)
		}
		if !result.isIn(rs.config.Quarantine, r) && rs.config.Policy.Accepts(r.id, &result.Entry) {
			rs.needRetained(result)
			if rs.count(result, false) {
				w.ran |= 1 << w.shared.members[answer.Place]
			}
			c.result, woken.plain, rs.working.used = result, true, true
			rs.nodes.resultBytes += resolutionBytes + result.bulk
		}
	}
	rs.nodes.agenda = append(rs.nodes.agenda, woken)
}
