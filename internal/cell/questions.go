package cell

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file answers the owners' questions about their builds.

// excerptWait is how long a builder has to say what a step has printed. A reader asks again, so it is short.
const excerptWait = 2 * time.Second

// takeoverWait is how long a new epoch may keep a question about where a step runs. It is as long as the epoch waits
// for the other cells.
const takeoverWait = 10 * time.Second

// An excerptQuestion waits for a builder's answer.
type excerptQuestion struct {
	builder string
	asked   time.Duration
	owner   *Owner
	serial  uint64 // the owner's
}

func (o *Owner) reply(serial uint64, reply message.BuildReply) {
	o.outbox().Replies = append(o.outbox().Replies, message.Numbered[message.BuildReply]{Serial: serial, Body: reply})
}

func (c *Cell) takeQuestion(o *Owner, question message.Numbered[message.BuildQuestion]) {
	switch asked := question.Body; {
	case asked.Topic == message.Account:
		account, known := c.builds.accounts[asked.Build]
		account.Unsure = account.Unsure || !known
		o.reply(question.Serial, account.BuildReply)
	case asked.Topic == message.Excerpt && c.dispatcher.Fleet.Named(asked.Builder) != nil:
		// A builder may still answer a question of an earlier epoch.
		number := xxhash.Sum64(fmt.Append(nil, c.config.Epoch, c.builders.nextSerial()))
		c.builders.excerpts[number] = excerptQuestion{asked.Builder, c.now, o, question.Serial}
		excerpt := &wire.LogExcerpt{Question: number, Lease: asked.Lease, Offset: asked.Offset}
		if asked.Lease == nil {
			excerpt.Step = asked.Step[:]
		}
		c.dispatcher.AskForLog(asked.Builder, excerpt)
	default:
		o.questions = append(o.questions, question)
	}
}

// Inspect replies to a question that changes nothing, and for which no builder is asked.
func (c *Cell) Inspect(question message.BuildQuestion) (reply message.BuildReply) {
	d, id := c.dispatcher, question.Build
	switch question.Topic {
	case message.Obstacles:
		reply.Obstacles = d.Obstacles(id)
		fallthrough
	case message.Steps:
		reply.Steps = d.OnBuilders(id)
		reply.Running, reply.Storing = d.Running(id), d.Storing(id)
	case message.Location:
		reply.Builder, reply.Lease = d.Locate(id, question.Step)
	default:
	}
	return reply
}

// mayYetLocate reports whether a step that the epoch has not found on a builder may be running all the same.
func (c *Cell) mayYetLocate(id string) bool {
	b := c.builds.byID[id]
	return b != nil && c.now < takeoverWait && (b.wantsPending || !c.dispatcher.Ready())
}

func (c *Cell) hearExcerpts(builder string, excerpts []*wire.LogExcerpt) {
	for _, excerpt := range excerpts {
		if question := c.builders.excerpts[excerpt.GetQuestion()]; question.builder == builder {
			delete(c.builders.excerpts, excerpt.GetQuestion())
			question.owner.reply(question.serial, message.BuildReply{Excerpt: excerpt})
		}
	}
}

func (c *Cell) expireExcerpts() {
	for _, number := range slices.Sorted(maps.Keys(c.builders.excerpts)) {
		if question := c.builders.excerpts[number]; c.now-question.asked > excerptWait {
			delete(c.builders.excerpts, number)
			question.owner.reply(question.serial, message.BuildReply{})
		}
	}
}
