package cell

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file holds the stream to the leader. An epoch ends with that, unless it is lasting. A lasting one keeps each
// fact until it is applied, and gives the next leader those that the last has lost.

// leaderPatience is how long a lasting epoch goes on without a leader. That covers several elections, and
// bounds the results that pile up unrecorded in a cell that has been replaced without knowing it.
const leaderPatience = 15 * time.Second

// A LeaderStream is the cell's end of that stream. Send must not block.
type LeaderStream interface {
	Send(report *message.Report)
}

type leader struct {
	stream     LeaderStream                          // nil between leaders
	alone      time.Duration                         // since the last stream ended
	inbox      message.Inbox[*message.Orders]        // orders that wait for this copy of the ledger to catch up
	replies    []message.Numbered[message.FarmReply] // to send at the next Flush
	summaryDue bool
	images     uint64 // the fleet's revision of them, at the last summary

	unapplied []*wire.Fact // the facts that it has sent, for the next leader if this one loses them
	// A new leader hears nothing until the cell has heard of all facts before its term, and so knows which were lost.
	resuming bool
	resumeAt uint64 // the index of the last of those facts
}

// ConnectLeader takes a lasting epoch's stream to a later leader, whose term began after the fact with an index.
func (c *Cell) ConnectLeader(stream LeaderStream, index uint64) {
	c.leader = leader{stream: stream, summaryDue: true, unapplied: c.leader.unapplied, resuming: true, resumeAt: index}
}

// DisconnectLeader says that a stream has ended. It passes over one that has been replaced.
func (c *Cell) DisconnectLeader(stream LeaderStream) {
	if c.leader.stream == stream {
		c.leader, c.over = leader{unapplied: c.leader.unapplied}, c.over || !c.config.Lasting
	}
}

func (c *Cell) hasLeader() bool { return c.leader.stream != nil && c.applied >= c.leader.resumeAt }

func (c *Cell) tickLeader() {
	l := &c.leader
	if l.summaryDue = true; l.stream == nil {
		l.alone += TickInterval
		c.over = c.over || l.alone >= leaderPatience
	}
}

// noteApplied seldom searches far, since only a large fact is applied after later ones.
func (l *leader) noteApplied(fact *wire.Fact) {
	if len(l.unapplied) == 0 || message.ProposerOf(fact) != message.ProposerOf(l.unapplied[0]) {
		return
	}
	at := slices.IndexFunc(l.unapplied, func(own *wire.Fact) bool { return own.GetProposal() == fact.GetProposal() })
	if at >= 0 {
		copy(l.unapplied[1:at+1], l.unapplied[:at])
		l.unapplied[0], l.unapplied = nil, l.unapplied[1:]
	}
}

// HearLeader takes a stream's next message. Flush deals with it. It reports false if the stream has been replaced.
func (c *Cell) HearLeader(from LeaderStream, orders *message.Orders) bool {
	if c.leader.stream == from {
		c.leader.inbox.Put(orders)
	}
	return c.leader.stream == from
}

func (c *Cell) takeOrders() {
	for l := &c.leader; l.inbox.Ready(c.applied); {
		orders := l.inbox.Take()
		for _, move := range orders.Moves {
			c.dispatcher.Fleet.Move(move)
		}
		for _, question := range orders.Questions {
			reply := c.replyToLeader(question.Body)
			l.replies = append(l.replies, message.Numbered[message.FarmReply]{Serial: question.Serial, Body: reply})
		}
	}
}

func (c *Cell) replyToLeader(question message.FarmQuestion) (reply message.FarmReply) {
	switch question.Topic {
	case message.Builders:
		reply.Builders = c.dispatcher.Fleet.Builders()
	case message.Snapshot:
		reply.Snapshot, reply.Loads = c.dispatcher.Queues(), c.dispatcher.Loads()
	case message.Change:
		reply.Change = c.changeBuilder(question.Change)
	case message.Name:
		reply.NameTaken = c.isTaken(question.Builder, question.Group)
	}
	return reply
}

func (c *Cell) changeBuilder(request *wire.ChangeRequest) (change message.BuilderChange) {
	fleet, name := c.dispatcher.Fleet, request.GetName()
	switch change.Known = fleet.Named(name) != nil; {
	case !change.Known:
	case fleet.Moving(name):
		change.WaitingFor = name + " to move to another cell"
	case request.GetAction() == wire.ChangeRequest_ACTION_UNDRAIN:
		fleet.Undrain(name)
	case fleet.Undecided(name) != "" && !request.GetForce():
		change.WaitingFor = fleet.Undecided(name)
	case fleet.IsLast(name) && !request.GetForce():
		change.Last = true
	case request.GetAction() == wire.ChangeRequest_ACTION_DRAIN:
		change.WaitingFor = fleet.Drain(name)
	default:
		change.WaitingFor = fleet.Remove(name)
	}
	return change
}

func (c *Cell) report(facts []*wire.Fact) {
	l, fleet := &c.leader, c.dispatcher.Fleet
	for _, fact := range facts {
		if rule := fact.GetQuarantined(); rule != nil { // from which its Since counts, however late it is proposed
			rule.Time = c.config.Now().UnixMicro()
		}
	}
	if c.config.Lasting {
		l.unapplied = append(l.unapplied, facts...)
	}
	if !c.hasLeader() {
		return
	}
	if l.resuming {
		l.resuming, facts = false, nil
		for _, fact := range l.unapplied {
			facts = append(facts, proto.CloneOf(fact)) // the last leader may still be reading it
		}
	}
	var summary *message.Summary
	if l.summaryDue || l.images != fleet.ImagesRevision() {
		summary, l.summaryDue, l.images = c.summary(), false, fleet.ImagesRevision()
	}
	if len(facts) > 0 || summary != nil || len(l.replies) > 0 {
		l.stream.Send(&message.Report{Facts: facts, Summary: summary, Replies: l.replies})
		l.replies = nil
	}
}

func (c *Cell) summary() *message.Summary {
	d := c.dispatcher
	summary := &message.Summary{
		Queues: d.Lines(), Running: d.AllRunning(), Ready: d.Ready(), Hot: d.Hot(),
		Applied: c.applied, CacheDown: d.Fleet.CacheDown(),
		ImagesSettled: d.Fleet.ImagesSettled(), CanaryImages: d.Fleet.CanaryImages(),
	}
	if c.config.Lasting && c.config.Unheard != nil {
		summary.Unheard = c.config.Unheard()
	}
	for _, p := range c.peers {
		if p != nil {
			summary.Peers++
		}
	}
	return summary
}
