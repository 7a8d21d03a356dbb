package owner

import (
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
)

// This file takes a build's wants to the cells, and their answers back.

// manyRecorded is the number of wants, in all unfinished builds, from which large builds keep few timings.
const manyRecorded = 1 << 20

// News is what a build's evaluation has come to since it last said.
type News struct {
	Wants    []step.Want
	Groups   []step.GroupWant
	Upcoming []step.Upcoming
	// Rested says that it has asked for all that it waits for. LacksRoom says that it has more to ask, but no memory.
	Rested, LacksRoom bool
	// Left is how many steps it has yet to finish.
	Left int
}

// rested is what a cell has last heard of a build.
type rested struct {
	rested bool
	left   int
}

// covers reports whether the cell need not hear of another rest. The steps left only order one user's builds.
func (r rested) covers(left int) bool {
	const precision = 16
	return r.rested && max(left-r.left, r.left-left) <= left/precision
}

// Update passes a build's news on to the cells.
func (b *Build) Update(news News) {
	o, rest := b.owner, message.Working
	if b.lacksRoom = news.LacksRoom; news.Rested {
		rest = message.Rested
	}
	if count := len(news.Wants) + step.CountMembers(news.Groups); count > 0 {
		b.wants, o.recorded = b.wants+count, o.recorded+count
		b.Recording.Wanted(news.Wants, o.config.Now(), o.recorded > manyRecorded)
		b.Recording.Inherited(news.Groups, o.config.Now())
	}
	if news.Rested {
		b.Recording.SetRested(true)
	}
	wants, groups := o.splitWants(news.Wants), o.splitGroups(news.Groups)
	upcoming := route.SplitHints(o.config.Routes, news.Upcoming)
	if len(b.restedIn) != len(o.cells) {
		b.restedIn = make([]rested, len(o.cells))
	}
	for number := range o.cells {
		told := &b.restedIn[number]
		if len(wants[number])+len(groups[number])+len(upcoming[number]) > 0 || news.Rested && !told.covers(news.Left) {
			*told = rested{news.Rested, news.Left}
			update := message.BuildUpdate{Build: b.id, Wants: wants[number], Upcoming: upcoming[number], Rest: rest}
			update.Groups, update.Left = groups[number], news.Left
			o.cells[number].update(update)
		}
	}
}

// Restate says that the build's evaluation has changed or reconnected, and may repeat wants from now on.
func (b *Build) Restate() {
	for number := range b.owner.cells {
		b.restateTo(number)
	}
}

func (b *Build) restateTo(cell int) {
	b.lacksRoom, b.restedIn = false, nil
	b.owner.cells[cell].update(message.BuildUpdate{Build: b.id, Restating: true})
}

func (o *Owner) tellAll(update message.BuildUpdate) {
	for number := range o.cells {
		o.cells[number].update(update)
	}
}

func (c *cell) update(update message.BuildUpdate) {
	c.outbox().Builds = append(c.outbox().Builds, update)
}

// Wants returns how many the build has stated to this Owner.
func (b *Build) Wants() int { return b.wants }

func (b *Build) answer(answers []*step.Answer, now time.Time) {
	for i, answer := range answers {
		if answer.Failure != nil {
			answers[i] = b.observed.Trim(answer)
		}
	}
	b.deliver(answers) // first, while the Recording knows them as waiting
	b.Recording.Answered(answers, now)
}

func (o *Owner) splitWants(wants []step.Want) [][]step.Want {
	return route.Split(o.config.Routes, wants, func(w step.Want) *step.Task { return w.Task })
}

// splitGroups finds the cells of a group's members only once.
func (o *Owner) splitGroups(groups []step.GroupWant) [][]step.GroupWant {
	if len(o.cells) == 1 {
		return [][]step.GroupWant{groups}
	}
	parts := make([][]step.GroupWant, len(o.cells))
	for _, g := range groups {
		for cell, members := range o.cellsOf(g.Group) {
			if mask := g.Mask & members; mask != 0 {
				parts[cell] = append(parts[cell], step.GroupWant{Group: g.Group, Mask: mask})
			}
		}
	}
	return parts
}

func (o *Owner) cellsOf(group *step.Group) []step.Mask {
	masks := o.groupCells[group]
	if masks != nil {
		return masks
	}
	masks = make([]step.Mask, len(o.cells))
	for place, want := range group.Wants {
		if want.Task != nil {
			masks[o.config.Routes.Cell(want.Task)] |= 1 << place
		}
	}
	if o.groupCells == nil {
		o.groupCells = map[*step.Group][]step.Mask{}
	}
	o.groupCells[group] = masks
	return masks
}
