package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// This file states wants again: all of a build's on a new stream, and those of a cell that may have lost them.

// A choice is some steps. Its zero value is all.
type choice struct {
	test    func(*step.Task) bool
	members map[*heldGroup]step.Mask // hundreds of builds share a group
}

func newChoice(test func(*step.Task) bool) choice { return choice{test, map[*heldGroup]step.Mask{}} }

func (c choice) has(held *heldTask) bool { return c.test == nil || c.test(held.task) }

func (c choice) membersOf(group *heldGroup) step.Mask {
	if c.test == nil {
		return ^step.Mask(0)
	}
	members, known := c.members[group]
	if !known {
		for place, held := range group.tasks {
			if held != nil && c.has(held) {
				members |= 1 << place
			}
		}
		c.members[group] = members
	}
	return members
}

// open puts a build on the present stream, with all that it waits for.
func (s *Shard) open(b *build) {
	b.outbox = outbox{session: s.session}
	s.restate(b, choice{})
}

// restate has the chosen steps that the build waits for sent on the present stream, the most urgent first.
func (s *Shard) restate(b *build, chosen choice) {
	var again []unsentWant
	for w := range b.wants.all() {
		if chosen.has(w.held) {
			again = append(again, unsentWant{held: w.held, remaining: time.Duration(w.remaining)})
		}
	}
	slices.SortFunc(again, func(a, b unsentWant) int {
		if a.remaining != b.remaining {
			return cmp.Compare(b.remaining, a.remaining)
		}
		return a.held.step.id.Compare(b.held.step.id)
	})
	b.unsent = slices.Concat(again, slices.DeleteFunc(b.unsent, func(w unsentWant) bool { return chosen.has(w.held) }))
	b.account, b.blocked, b.reported = &account{session: s.session}, false, Status{}
	switch b.restateGroups(chosen); {
	case b.queued:
	case b.hasUnsent():
		b.queued, s.session.backlog = true, append(s.session.backlog, b)
		s.session.stream.Notify()
	case b.ending != nil || b.latest.Rested:
		s.noteChanged(b)
	}
}

// restateGroups comes once b's single wants are in line.
func (b *build) restateGroups(chosen choice) {
	all := b.sortedGroups()
	again := make([]step.Mask, len(all))
	for i, w := range all {
		again[i] = w.open & chosen.membersOf(w.held)
		w.open, w.unsent = w.open&^again[i], w.unsent&^again[i]
	}
	for i, w := range all {
		b.state(w, again[i])
	}
}
