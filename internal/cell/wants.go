package cell

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// This file takes the wants of builds, invocations and guesses, and gives them their answers.

func (c *Cell) updateBuild(o *Owner, update *message.BuildUpdate) {
	b := c.builds.byID[update.Build]
	if b == nil { // it has ended
		return
	}
	c.join(b, o)
	if update.Left > 0 {
		c.dispatcher.SetLeft(b.id, update.Left)
	}
	c.counts.Wants += len(update.Wants) + step.CountMembers(update.Groups)
	c.counts.Hints += len(update.Upcoming)
	wants, groups := update.Wants, update.Groups
	if len(b.failed) > 0 {
		wants, groups = o.repeatFailures(b, slices.Collect(step.AllWants(wants, groups))), nil
	}
	if len(wants)+len(groups) > 0 {
		c.dispatcher.Want(b.id, wants)
		c.dispatcher.WantGroups(b.id, groups)
	}
	if len(update.Upcoming) > 0 {
		c.dispatcher.Expect(b.id, update.Upcoming)
	}
	c.rest(b, update.Rest)
}

// repeatFailures answers the wants whose steps have failed for the build already, and returns the others.
func (o *Owner) repeatFailures(b *build, wants []step.Want) (others []step.Want) {
	var answers []*step.Answer
	for _, want := range wants {
		if answer := b.failed[want.ID]; answer != nil {
			answers = append(answers, answer)
		} else {
			others = append(others, want)
		}
	}
	if answers != nil {
		o.outbox().Deliveries = append(o.outbox().Deliveries, message.Delivery{Build: b.id, Answers: answers})
	}
	return others
}

func (c *Cell) updateInvocation(o *Owner, update *message.InvocationUpdate) {
	b := c.builds.byID[update.ID]
	if b == nil {
		b = &build{id: update.ID}
		c.builds.byID[b.id] = b
		c.dispatcher.AddInvocation(b.id, update.User, update.Name, update.Priority)
	}
	if c.join(b, o); update.Want != nil {
		c.counts.Wants++
		c.dispatcher.WantAction(b.id, update.Want, update.Resumed)
	}
	if len(update.Withdrawn) > 0 {
		c.dispatcher.WithdrawActions(b.id, update.Withdrawn)
	}
	if update.Ended {
		c.leave(b, o, false)
	}
}

func (c *Cell) updateGuess(o *Owner, update *message.GuessUpdate) {
	number := update.Guess
	if update.Ended {
		o.endGuess(number)
		return
	}
	if o.guesses[number] == nil {
		o.guesses[number] = c.dispatcher.NewGuess(update.User, func(answers []*step.Answer) {
			o.outbox().Guessed = append(o.outbox().Guessed, message.GuessDelivery{Guess: number, Answers: answers})
		})
	}
	o.guesses[number].Want(update.Wants)
}

func (o *Owner) endGuess(number uint64) {
	if g := o.guesses[number]; g != nil {
		g.End()
		delete(o.guesses, number)
	}
}

func (c *Cell) preview(preview message.Preview) {
	if b := c.builds.byID[preview.Build]; b != nil {
		for _, o := range b.owners {
			o.outbox().Previews = append(o.outbox().Previews, preview)
		}
	}
}

func (c *Cell) deliver(delivery message.Delivery) {
	b := c.builds.byID[delivery.Build]
	c.counts.Answers += len(delivery.Answers)
	for _, answer := range delivery.Answers {
		if answer.Failure != nil && b.record != nil { // an invocation may try an action again
			b.noteFailure(answer)
		} else if answer.Entry != nil && b.record != nil && len(b.owners) == 0 {
			b.unclaimed = append(b.unclaimed, answer)
		}
	}
	for i, o := range b.owners {
		if i > 0 {
			delivery.Answers = slices.Clone(delivery.Answers)
		}
		o.outbox().Deliveries = append(o.outbox().Deliveries, delivery)
	}
}
