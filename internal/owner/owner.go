// Package owner stands between builds and the cells that run their steps. It sends each want to the cell of its
// command, and brings the answers back. It keeps what clients ask about meanwhile: each build's timings and events.
// It does the same for the actions of tools such as Bazel, and for guesses.
//
// It knows cells only by the messages of package message, and has no I/O, clock or goroutine. Each shard's builds
// have an Owner on that shard's scheduler: see ShardOwner. The leader has one more, for actions and for its questions.
package owner

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
)

// TickInterval is the time that one Tick stands for.
const TickInterval = 100 * time.Millisecond

// Config describes an Owner's means.
type Config struct {
	Routes       route.Table
	Applied      uint64 // the index of the last fact before it began
	ActionsBytes int64  // the memory for actions that wait
	Now          func() time.Time
}

// A Stream is the owner's end of its stream to a cell. Send must not block.
type Stream interface {
	Send(requests *message.Requests)
}

// An Owner belongs to one loop, which calls Flush after each batch of other calls.
type Owner struct {
	divisions uint64 // counts the calls of Reroute
	config    Config
	now       time.Duration // since it began, in ticks
	applied   uint64        // the index of the last fact that its loop has acted on
	cells     []cell        // by number

	builds      map[string]*Build           // the unfinished, by id
	recorded    int                         // wants in the recordings of unfinished builds
	groupCells  map[*step.Group][]step.Mask // the members that belong to each cell
	guesses     guesses
	invocations invocations
}

// A cell is the owner's side of one.
type cell struct {
	stream         Stream // nil between streams
	inbox          message.Inbox[*message.Answers]
	requests       *message.Requests // to send at the next Flush
	released       []*step.Task      // they go with the next message, or at the next Tick
	releasedGroups []*step.Group
	questions      message.Questions[message.BuildQuestion, message.BuildReply]
}

// New returns an Owner that has no build, and no stream.
func New(config Config) *Owner {
	return &Owner{
		config: config, applied: config.Applied, cells: make([]cell, config.Routes.Cells()), builds: map[string]*Build{},
		guesses: guesses{byNumber: map[uint64]*Guess{}}, invocations: newInvocations(),
	}
}

// Connect takes a new stream to a cell, in place of any other. The cell may be in another epoch, and know no want.
// The Owner states its actions and its questions again. The caller must have every build state its wants again.
func (o *Owner) Connect(number int, stream Stream) {
	o.Disconnect(number)
	c := &o.cells[number]
	c.stream = stream
	c.questions.Repeat()
	o.restateActions(number)
	o.restateFollowed(number)
	for _, b := range o.builds {
		if b.heldBack, b.restedIn = 0, nil; number < len(b.inCells) {
			b.inCells[number] = Counts{}
		}
	}
}

// Disconnect says that the stream to a cell has ended. Until there is another, questions wait, and all else is dropped.
func (o *Owner) Disconnect(number int) {
	c := &o.cells[number]
	c.stream, c.inbox, c.requests = nil, message.Inbox[*message.Answers]{}, nil
}

// Hear takes the next message of a stream. It passes over one that has been replaced.
func (o *Owner) Hear(from Stream, answers *message.Answers) {
	for i := range o.cells {
		if c := &o.cells[i]; c.stream == from {
			c.inbox.Put(answers)
			o.takeAnswers(i)
		}
	}
}

// Applied says that the loop has acted on all facts up to an index.
func (o *Owner) Applied(index uint64) {
	o.applied = index
	for i := range o.cells {
		o.takeAnswers(i)
	}
}

func (o *Owner) takeAnswers(number int) {
	for c := &o.cells[number]; c.inbox.Ready(o.applied); {
		answers, now := c.inbox.Take(), o.config.Now()
		for _, preview := range answers.Previews {
			if b := o.builds[preview.Build]; b != nil && b.preview != nil {
				b.preview(preview.Preview)
			}
		}
		for _, delivery := range answers.Deliveries {
			if b := o.builds[delivery.Build]; b != nil {
				b.answer(delivery.Answers, now)
			} else if in := o.invocations.byID[delivery.Build]; in != nil {
				o.answerActions(in, delivery.Answers)
			}
		}
		for _, delivery := range answers.Guessed {
			if g := o.guesses.byNumber[delivery.Guess]; g != nil {
				g.deliver(delivery.Answers)
			}
		}
		for _, activity := range answers.Activities {
			if b := o.builds[activity.Build]; b != nil {
				b.hearActivity(number, activity)
			}
		}
		c.questions.Hear(answers.Replies)
	}
}

// Tick lets time pass.
func (o *Owner) Tick() {
	for i := range o.cells {
		if c := &o.cells[i]; len(c.released)+len(c.releasedGroups) > 0 {
			c.outbox()
		}
	}
	if o.now += TickInterval; o.now%time.Second == 0 {
		o.stopAwaitingRest()
		o.sweepActions()
	}
}

// Flush sends each cell its news.
func (o *Owner) Flush() {
	for i := range o.cells {
		c := &o.cells[i]
		if questions := c.questions.Unsent(); questions != nil {
			c.outbox().Questions = questions
		}
		if c.requests != nil && c.stream != nil {
			c.requests.Applied, c.requests.Released, c.requests.ReleasedGroups = o.applied, c.released, c.releasedGroups
			c.stream.Send(c.requests)
		}
		if c.requests != nil {
			c.requests, c.released, c.releasedGroups = nil, nil, nil
		}
	}
}

func (c *cell) outbox() *message.Requests {
	if c.requests == nil {
		c.requests = &message.Requests{}
	}
	return c.requests
}

// Ask puts a question to every cell, and replies with what they say together. If the farm is divided anew meanwhile,
// it asks the new cells.
func (o *Owner) Ask(question message.BuildQuestion, reply func(message.BuildReply)) {
	var sum message.BuildReply
	left, divisions := len(o.cells), o.divisions
	for i := range o.cells {
		o.cells[i].questions.Ask(question, func(part message.BuildReply) {
			sum.Add(part)
			if left--; left == 0 && divisions != o.divisions {
				o.Ask(question, reply)
			} else if left == 0 {
				reply(sum)
			}
		})
	}
}

// WhenTaken calls done once the cells have dealt with all that the Owner has had for them so far.
func (o *Owner) WhenTaken(done func()) {
	o.Ask(message.BuildQuestion{Topic: message.Nothing}, func(message.BuildReply) { done() })
}

// Audit offers reruns for spare slots, until a period begins.
func (o *Owner) Audit(offered []step.Audit, expires content.Period) {
	parts := route.Split(o.config.Routes, offered, func(a step.Audit) *step.Task { return a.Task })
	for number, part := range parts {
		if c := &o.cells[number]; len(part) > 0 {
			c.outbox().Audits = append(c.outbox().Audits, message.Audits{Offered: part, Expires: expires})
		}
	}
}

// Release says that no build wants some tasks and groups any longer, so that the streams to the cells can forget them.
func (o *Owner) Release(tasks []*step.Task, groups []*step.Group) {
	for i := range o.cells {
		c := &o.cells[i]
		c.released, c.releasedGroups = append(c.released, tasks...), append(c.releasedGroups, groups...)
	}
	for _, group := range groups {
		delete(o.groupCells, group)
	}
}
