package queue

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// floorPart is the part of the slots that each priority gets while it waits.
const floorPart = 10

// A class is the users of one priority. A user's builds of another priority do not count against them here.
type class[S Step, B any] struct {
	users   map[string]*User[S, B]
	waiting Ranking[*User[S, B]] // those who have a step in line
	held    int                  // slots, by all of them
	passed  int                  // the turns in a row that have gone to others while it was short
}

// class returns the line of a priority. The highest comes first.
func (q *Queue[S, B]) class(priority wire.Priority) *class[S, B] {
	return &q.classes[wire.Urgent-priority]
}

// floor returns the slots that no priority is denied.
func (q *Queue[S, B]) floor() int { return max(q.Slots/floorPart, 1) }

func (q *Queue[S, B]) isShort(c *class[S, B]) bool { return len(c.waiting) > 0 && c.held < q.floor() }

// nextClass returns the highest that is short of its floor, or else the highest that waits, or nil.
// A pool may have fewer slots than there are floors, so one that stays short gets at least a tenth of the turns.
func (q *Queue[S, B]) nextClass() (next *class[S, B]) {
	for i := range q.classes {
		switch c := &q.classes[i]; {
		case len(c.waiting) == 0:
		case next == nil, q.isShort(c) && (!q.isShort(next) || c.passed >= floorPart-1):
			next = c
		}
	}
	return next
}

func (q *Queue[S, B]) noteTurn(served *class[S, B]) {
	for i := range q.classes {
		if c := &q.classes[i]; c != served && q.isShort(c) {
			c.passed++
		} else {
			c.passed = 0
		}
	}
}

// Surplus returns how many slots a priority holds beyond its floor.
func (q *Queue[S, B]) Surplus(priority wire.Priority) int { return q.class(priority).held - q.floor() }

// from returns the classes of a priority and above.
func (q *Queue[S, B]) from(priority wire.Priority) []class[S, B] {
	return q.classes[:wire.Urgent-priority+1]
}

// WaitsAbove reports whether a build of a higher priority has steps in line.
func (q *Queue[S, B]) WaitsAbove(priority wire.Priority) bool {
	return slices.ContainsFunc(q.from(priority+1), func(c class[S, B]) bool { return len(c.waiting) > 0 })
}

// Spare returns how many slots are free beyond so many, or beyond a tenth of all if that is fewer.
func (q *Queue[S, B]) Spare(kept int) int {
	spare := q.Slots - min(kept, q.floor())
	for i := range q.classes {
		spare -= q.classes[i].held
	}
	return spare
}
