package owner

import (
	"time"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/cell/route"
	"github.com/quarrylabs/quarry/internal/step"
)

// This file takes a build's wants to the cells, and their answers back.

// manyRecorded is the number of wants, in all unfinished builds, from which large builds keep few timings.
const manyRecorded = 1 << 20

// News is what a build's evaluation has come to since it last said.
type News struct {
	Wants    []step.Want
	Upcoming []step.Upcoming
	// Rested says that it has asked for all that it waits for. LacksRoom says that it has more to ask, but no memory.
	Rested, LacksRoom bool
	// Left is how many steps it has yet to finish.
	Left int
}

// Update passes a build's news on to the cells.
func (b *Build) Update(news News) {
	o, rest := b.owner, message.Working
	if b.lacksRoom = news.LacksRoom; news.Rested {
		rest = message.Rested
	}
	if len(news.Wants) > 0 {
		b.wants, o.recorded = b.wants+len(news.Wants), o.recorded+len(news.Wants)
		b.Recording.Wanted(news.Wants, o.config.Now(), o.recorded > manyRecorded)
	}
	wants := o.splitWants(news.Wants)
	upcoming := route.SplitHints(o.config.Routes, news.Upcoming)
	for number := range o.cells {
		if len(wants[number])+len(upcoming[number]) > 0 || news.Rested {
			update := message.BuildUpdate{Build: b.id, Wants: wants[number], Upcoming: upcoming[number], Rest: rest}
			update.Left = news.Left
			o.cells[number].update(update)
		}
	}
}

// Restate says that the build's evaluation has changed or reconnected, and may repeat wants from now on.
func (b *Build) Restate() {
	b.lacksRoom = false
	b.owner.tellAll(message.BuildUpdate{Build: b.id, Restating: true})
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
