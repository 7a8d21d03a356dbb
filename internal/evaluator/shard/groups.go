package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// Builds that inherit a rebuild want most of its steps in groups. Invariants:
//   - A group's tasks are all held for as long as any build waits for one of them.
//   - A build states each step once, even if it has asked for it alone and in several groups. One answer ends them all.

// A heldGroup is one that some build waits for.
type heldGroup struct {
	*step.Group
	serial  uint64      // in the order in which they came
	tasks   []*heldTask // by place
	serials []uint64    // of their steps
	bytes   int64       // that it weighs
	builds  int         // that wait for it
	paidOn  *session    // on which all its tasks have a payer
	sent    bool        // to some leader
}

// A groupPlace is where a step is in a group.
type groupPlace struct {
	group *heldGroup
	place int
}

// A groupWant is one build's wait for members of a group.
type groupWant struct {
	held         *heldGroup
	open, unsent step.Mask // the members that have no answer, and those that the session has yet to hear of
	asked        step.Mask // by the evaluation of that number
	by           uint32
}

func (s *Shard) holdGroup(group *step.Group) *heldGroup {
	m := &s.memory
	if held := m.groups[group]; held != nil {
		return held
	}
	places := len(group.Wants)
	held := &heldGroup{Group: group, tasks: make([]*heldTask, places), serials: make([]uint64, places)}
	for place, want := range group.Wants {
		if want.Task == nil {
			continue
		}
		shared, _ := m.steps.Get(want.ID)
		task := m.keep(want.Task, shared)
		task.step.groups = append(task.step.groups, groupPlace{held, place})
		held.tasks[place], held.serials[place], held.bytes = task, task.step.serial, held.bytes+task.bytes
	}
	m.serial++
	m.groups[group], held.serial = held, m.serial
	return held
}

func (s *Shard) releaseGroup(held *heldGroup) {
	delete(s.memory.groups, held.Group)
	for _, task := range held.tasks {
		if task != nil {
			task.step.leave(held)
			s.letGo(task)
		}
	}
	if held.sent && s.session != nil {
		s.session.releasedGroups = append(s.session.releasedGroups, held.Group)
	}
}

// leave makes a new list, since an answer may be going through the old.
func (h *heldStep) leave(group *heldGroup) {
	var others []groupPlace
	for _, in := range h.groups {
		if in.group != group {
			others = append(others, in)
		}
	}
	h.groups = others
}

// wantGroups is want for members of groups.
func (s *Shard) wantGroups(e *Evaluation, groups []step.GroupWant) {
	b := e.build
	for _, g := range groups {
		for place := range g.Mask.Places {
			if len(b.failed) == 0 {
				break
			} else if answer := b.failed[g.Group.Wants[place].ID]; answer != nil {
				e.news.Members = append(e.news.Members, step.GroupAnswer{Answer: answer, Group: g.Group, Place: place})
				g.Mask &^= 1 << place
			}
		}
		if g.Mask == 0 {
			continue
		}
		w := s.groupWantOf(b, s.holdGroup(g.Group))
		if w.by != b.evaluations {
			w.by, w.asked = b.evaluations, 0
		}
		added := g.Mask &^ w.open
		b.state(w, added)
		w.asked |= g.Mask
		s.countMembers(b, added.Len())
	}
	s.noteChanged(b)
}

func (s *Shard) groupWantOf(b *build, held *heldGroup) *groupWant {
	w := b.groups[held]
	if w == nil {
		if b.groups == nil {
			b.groups = map[*heldGroup]*groupWant{}
		}
		w = &groupWant{held: held}
		b.groups[held], b.wantsBytes = w, b.wantsBytes+held.bytes
		held.builds++
	}
	return w
}

func (s *Shard) countMembers(b *build, change int) {
	b.members += change
	s.memory.count, s.memory.wants = s.memory.count+change, s.memory.wants+int64(change)*wantBytes
}

// state has w wait for more members, and puts in line for the leader those that b does not wait for in another way.
func (b *build) state(w *groupWant, members step.Mask) {
	queued := w.unsent != 0
	for place := range members.Places {
		task := w.held.tasks[place]
		if b.wants.get(w.held.serials[place]).held == nil && (len(task.step.groups) == 1 || !b.awaitsInGroup(task.step)) {
			w.unsent |= 1 << place
		}
	}
	if w.open |= members; !queued && w.unsent != 0 {
		b.unsentGroups = append(b.unsentGroups, w)
	}
}

// awaitsInGroup takes a step that may be nil.
func (b *build) awaitsInGroup(shared *heldStep) bool {
	for i := 0; shared != nil && i < len(shared.groups); i++ {
		if w := b.groups[shared.groups[i].group]; w != nil && w.open.Has(shared.groups[i].place) {
			return true
		}
	}
	return false
}

// answerMembers ends b's waits for a step in all groups.
func (s *Shard) answerMembers(b *build, shared *heldStep, answer *step.Answer) {
	for _, in := range shared.groups {
		w, bit := b.groups[in.group], step.Mask(1)<<in.place
		if w == nil || w.open&bit == 0 {
			continue
		}
		if e := b.evaluation; e != nil && w.by == b.evaluations && w.asked&bit != 0 {
			e.news.Members = append(e.news.Members, step.GroupAnswer{Answer: answer, Group: in.group.Group, Place: in.place})
		}
		s.endMembers(b, w, bit)
	}
}

// endMembers takes some of those that w waits for.
func (s *Shard) endMembers(b *build, w *groupWant, members step.Mask) {
	w.open, w.unsent, w.asked = w.open&^members, w.unsent&^members, w.asked&^members
	if s.countMembers(b, -members.Len()); w.open != 0 {
		return
	}
	delete(b.groups, w.held)
	b.wantsBytes -= w.held.bytes
	if w.held.builds--; w.held.builds == 0 {
		s.releaseGroup(w.held)
	}
}

// sortedGroups gives an order that a simulation can replay.
func (b *build) sortedGroups() []*groupWant {
	return slices.SortedFunc(maps.Values(b.groups), func(a, b *groupWant) int {
		return cmp.Compare(a.held.serial, b.held.serial)
	})
}

// priceGroup returns what some members would add to the leader's memory.
func (s *Shard) priceGroup(w *groupWant) (bytes int64) {
	if w.held.paidOn == s.session {
		return 0
	}
	for _, task := range w.held.tasks {
		if task != nil {
			bytes += s.price(task)
		}
	}
	return bytes
}

// takeGroups is takeWants for the groups, which come after the single wants. It returns up to about room members.
func (s *Shard) takeGroups(b *build, room int) (groups []step.GroupWant, bytes int64) {
	for ; len(b.unsentGroups) > 0 && room > 0 && bytes <= wantsPerTurn*bytesPerWant; b.unsentGroups = b.unsentGroups[1:] {
		w := b.unsentGroups[0]
		if w.unsent == 0 {
			continue
		}
		price := s.priceGroup(w)
		if b.blocked = !s.affords(b, price); b.blocked {
			break
		}
		for i := 0; price > 0 && i < len(w.held.tasks); i++ {
			if task := w.held.tasks[i]; task != nil {
				s.pay(b, task)
			}
		}
		groups, bytes = append(groups, step.GroupWant{Group: w.held.Group, Mask: w.unsent}), bytes+price
		room -= w.unsent.Len()
		w.held.paidOn, w.held.sent, w.unsent = s.session, true, 0
	}
	if len(b.unsentGroups) == 0 {
		b.unsentGroups = nil
	}
	return groups, bytes
}
