package cell

import (
	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file holds the stream to the leader, with which the epoch ends.

// A LeaderStream is the cell's end of that stream. Send must not block.
type LeaderStream interface {
	Send(report *message.Report)
}

type leader struct {
	stream     LeaderStream
	inbox      message.Inbox[*message.Orders]
	replies    []message.Numbered[message.FarmReply]
	summaryDue bool
	images     uint64 // the fleet's revision of them, at the last summary
}

// HearLeader takes the stream's next message. Flush deals with it.
func (c *Cell) HearLeader(orders *message.Orders) { c.leader.inbox.Put(orders) }

func (c *Cell) takeOrders() {
	for l := &c.leader; l.inbox.Ready(c.applied); {
		for _, question := range l.inbox.Take().Questions {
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
	var summary *message.Summary
	if l.summaryDue || l.images != fleet.ImagesRevision() {
		summary = &message.Summary{
			Queues: c.dispatcher.Lines(), ImagesSettled: fleet.ImagesSettled(), CanaryImages: fleet.CanaryImages(),
			Running: c.dispatcher.AllRunning(), Ready: c.dispatcher.Ready(), Routed: c.dispatcher.Routed(),
		}
		l.summaryDue, l.images = false, fleet.ImagesRevision()
	}
	if len(facts) > 0 || summary != nil || len(l.replies) > 0 {
		l.stream.Send(&message.Report{Facts: facts, Summary: summary, Replies: l.replies})
		l.replies = nil
	}
}
