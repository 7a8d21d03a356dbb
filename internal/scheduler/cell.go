package scheduler

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/owner"
)

// This file hosts the cell, on a loop of its own in the leader's process, and carries its messages. No stream within
// a process breaks, so its epoch lasts as long as the term.

// A cellHost is one epoch of a cell. Only its loop may call the Cell; others reach that through post and ask.
type cellHost struct {
	*cell.Cell
	events *mailbox[func()]
}

func (c *cellHost) post(event func()) { c.events.put(event) }

// A streamFunc is one end of a stream within this process, which encodes nothing.
type streamFunc[M any] struct{ send func(M) }

func (s *streamFunc[M]) Send(message M) { s.send(message) }

// startCell runs on the ledger's goroutine, before that applies any fact of the term.
func (t *term) startCell(appointment leader.Appointment) (leader.CellStream, owner.Stream) {
	noBuilderAfter, _ := t.config.NoBuilderAfter.Duration() // it has been validated
	c, epoch := &cellHost{events: newMailbox[func()]()}, appointment.Epoch
	c.Cell = cell.New(cell.Config{
		Epoch: epoch, Ledger: t.ledger.State(), Caches: t.caches, Likes: &t.likes, LeaseKey: t.config.LeaseKey,
		NoBuilderAfter: noBuilderAfter, Now: time.Now, Calling: t.builders.calling, Departed: t.builders.departed(),
	}, &streamFunc[*message.Report]{func(report *message.Report) {
		if t.leader.Record(epoch, report.Facts); report.Summary != nil || len(report.Replies) > 0 {
			t.post(func() { t.leader.HearCell(epoch, report) })
		}
	}})
	orders := &streamFunc[*message.Orders]{func(orders *message.Orders) { c.post(func() { c.HearLeader(orders) }) }}
	requests := new(streamFunc[*message.Requests])
	requests.send = c.join(t.ctx, func(answers *message.Answers) {
		t.post(func() { t.leader.Owner.Hear(requests, answers) })
	})

	t.cell = c
	go c.watchLoad(t.ctx)
	go runLoop(t.ctx, "cell-1", c.events, c.Tick, func() {
		if c.Flush() {
			c.events.ready.raise()
		}
		t.tallies.cellWorked(c.TakeCounts())
	})
	c.events.ready.raise() // for its first summary
	return orders, requests
}

// hostedCell is for cellsServer.
func (s *scheduler) hostedCell(name cellName) (*cellHost, context.Context) {
	if t, _ := s.standing(); t != nil && name == (cellName{epoch: message.Epoch{Term: t.number}}) {
		return t.cell, t.ctx
	}
	return nil, nil
}

// starvingLoad is in runnable threads for each processor. It is more than the slots of a builder on the same machine
// can make.
const starvingLoad = 12

func (c *cellHost) watchLoad(ctx context.Context) {
	for sleep(ctx, time.Second) == nil {
		if monitor.RunQueue() > starvingLoad {
			c.post(c.Links.Starved)
		}
	}
}

// askFarm has the leader put a question to the cell.
func (t *term) askFarm(ctx context.Context, question message.FarmQuestion) (message.FarmReply, error) {
	return await(ctx, t, func(reply func(message.FarmReply)) { t.leader.AskCell(question, reply) })
}

// askAbout has the owner put a question to the cell.
func (t *term) askAbout(ctx context.Context, question message.BuildQuestion) (message.BuildReply, error) {
	return await(ctx, t, func(reply func(message.BuildReply)) { t.leader.Owner.Ask(question, reply) })
}
