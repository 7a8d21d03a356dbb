package cell

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/message"
)

// This file holds the owners' streams.

// wantsPerTurn is how many of one owner's wants end a turn, so that a storm of them cannot hold up builders' messages.
const wantsPerTurn = 2048

// An OwnerStream is the cell's end of its stream to an owner. Send must not block.
type OwnerStream interface {
	Send(answers *message.Answers)
}

// An Owner is one such stream, and what lasts only as long.
type Owner struct {
	stream    OwnerStream
	inbox     message.Inbox[*message.Requests] // requests that wait for this copy of the ledger to catch up
	answers   *message.Answers                 // to send at the next Flush
	questions []message.Numbered[message.BuildQuestion]
	guesses   map[uint64]*dispatcher.Guess // by the owner's numbers
}

// ConnectOwner takes an owner's new stream.
func (c *Cell) ConnectOwner(stream OwnerStream) *Owner {
	o := &Owner{stream: stream, guesses: map[uint64]*dispatcher.Guess{}}
	c.owners = append(c.owners, o)
	return o
}

// Hear takes the stream's next message. Flush deals with it.
func (o *Owner) Hear(requests *message.Requests) { o.inbox.Put(requests) }

// DisconnectOwner says that a stream has ended. Its guesses end too. Its builds keep their wants, since they will have
// another owner. So may its invocations, if the epoch outlasts the leader.
func (c *Cell) DisconnectOwner(o *Owner) {
	c.owners = slices.DeleteFunc(c.owners, func(other *Owner) bool { return other == o })
	for _, number := range slices.Sorted(maps.Keys(o.guesses)) {
		o.endGuess(number)
	}
	for _, id := range slices.Sorted(maps.Keys(c.builds.byID)) {
		c.leave(c.builds.byID[id], o, c.config.Lasting)
	}
}

func (o *Owner) outbox() *message.Answers {
	if o.answers == nil {
		o.answers = &message.Answers{}
	}
	return o.answers
}

// takeRequests reports whether it has left any that are ready.
func (c *Cell) takeRequests(o *Owner) (more bool) {
	for before := c.counts.Wants; o.inbox.Ready(c.applied) && c.counts.Wants-before < wantsPerTurn; {
		requests := o.inbox.Take()
		for i := range requests.Builds {
			c.updateBuild(o, &requests.Builds[i])
		}
		for i := range requests.Invocations {
			c.updateInvocation(o, &requests.Invocations[i])
		}
		for i := range requests.Guesses {
			c.updateGuess(o, &requests.Guesses[i])
		}
		for _, audits := range requests.Audits {
			c.dispatcher.Audit(audits.Offered, audits.Expires)
		}
		for _, id := range requests.Followed {
			c.follow(o, id)
		}
		for _, question := range requests.Questions {
			c.takeQuestion(o, question)
		}
	}
	return o.inbox.Ready(c.applied)
}

// join has an owner get a build's answers.
func (c *Cell) join(b *build, o *Owner) {
	if slices.Contains(b.owners, o) {
		return
	}
	b.owners = append(b.owners, o)
	if c.dispatcher.Retell(b.id); b.unclaimed != nil {
		o.outbox().Deliveries = append(o.outbox().Deliveries, message.Delivery{Build: b.id, Answers: b.unclaimed})
		b.unclaimed = nil
	}
}

func (c *Cell) leave(b *build, o *Owner, spared bool) {
	b.owners = slices.DeleteFunc(b.owners, func(other *Owner) bool { return other == o })
	if b.record == nil && len(b.owners) == 0 && spared {
		c.builds.deserted[b] = 0
	} else if b.record == nil && len(b.owners) == 0 {
		c.drop(b)
	}
}

// desertedFor is how long an invocation waits for a new leader's owner to speak for it. Its gateway calls the
// new leader within a second or two.
const desertedFor = 10 * time.Second

func (c *Cell) dropDeserted() {
	byID := func(a, b *build) int { return strings.Compare(a.id, b.id) }
	for _, b := range slices.SortedFunc(maps.Keys(c.builds.deserted), byID) {
		if len(b.owners) > 0 {
			delete(c.builds.deserted, b)
		} else if c.builds.deserted[b] += TickInterval; !c.hasLeader() {
			c.builds.deserted[b] = 0
		} else if c.builds.deserted[b] >= desertedFor {
			c.drop(b)
		}
	}
}

// answer comes after the dispatcher's Flush, so that the replies agree with the deliveries that they go with.
func (c *Cell) answer(o *Owner) {
	o.questions = slices.DeleteFunc(o.questions, func(question message.Numbered[message.BuildQuestion]) bool {
		reply := c.Inspect(question.Body)
		if question.Body.Topic == message.Location && reply.Lease == nil && c.mayYetLocate(question.Body.Build) {
			return false
		}
		o.reply(question.Serial, reply)
		return true
	})
	if o.answers != nil {
		o.answers.Applied = c.applied
		o.stream.Send(o.answers)
		o.answers = nil
	}
}
