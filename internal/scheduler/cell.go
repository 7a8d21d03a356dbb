package scheduler

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/owner"
)

// This file hosts cells, each on a loop of its own, and carries their messages within the process.

// A cellHost is one epoch of a cell. Only its loop may call the Cell; others reach that through post and ask.
type cellHost struct {
	*cell.Cell
	name   cellName
	ctx    context.Context // ends with the epoch
	end    context.CancelFunc
	events *mailbox[func()]
}

func (c *cellHost) post(event func()) { c.events.put(event) }

// Send implements leader.CellStream.
func (c *cellHost) Send(orders *message.Orders) { c.post(func() { c.HearLeader(orders) }) }

// HangUp implements leader.CellStream.
func (c *cellHost) HangUp() { c.end() }

// hostedCells are those of one scheduler.
type hostedCells struct {
	mu  sync.Mutex
	all []*cellHost // replaced, never changed. Some may have ended
}

// add returns the others that have not ended.
func (h *hostedCells) add(c *cellHost) (others []*cellHost) {
	h.mu.Lock()
	defer h.mu.Unlock()
	others = slices.DeleteFunc(slices.Clone(h.all), func(other *cellHost) bool { return other.ctx.Err() != nil })
	h.all = append(slices.Clip(others), c)
	context.AfterFunc(c.ctx, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.all = slices.DeleteFunc(slices.Clone(h.all), func(other *cellHost) bool { return other == c })
	})
	return others
}

func (h *hostedCells) list() []*cellHost {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.all
}

// find returns the cell that is in an epoch, or nil.
func (h *hostedCells) find(epoch message.Epoch) *cellHost {
	for _, c := range h.list() {
		if c.name.epoch == epoch && c.ctx.Err() == nil {
			return c
		}
	}
	return nil
}

func (h *hostedCells) applied(outcomes []ledger.Outcome) {
	for _, c := range h.list() {
		c.post(func() { c.Applied(outcomes) })
	}
}

// A streamFunc is one end of a stream within this process, which encodes nothing.
type streamFunc[M any] struct{ send func(M) }

func (s *streamFunc[M]) Send(message M) { s.send(message) }

// startCell is the leader's Starter.
func (t *term) startCell(appointment leader.Appointment) (leader.CellStream, owner.Stream) {
	noBuilderAfter, _ := t.config.NoBuilderAfter.Duration() // it has been validated
	epoch := appointment.Epoch
	c := &cellHost{name: cellName{appointment.Cell, epoch}, events: newMailbox[func()]()}
	c.ctx, c.end = context.WithCancel(t.ctx)
	others := t.cells.add(c) // first, so that it misses no fact
	c.Cell = cell.New(cell.Config{
		Epoch: epoch, Number: appointment.Cell, Routes: appointment.Routes,
		Ledger: t.ledger.State(), Caches: t.caches, Likes: &t.likes, LeaseKey: t.config.LeaseKey,
		NoBuilderAfter: noBuilderAfter, Now: time.Now, Calling: t.builders.calling, Departed: t.builders.departed(),
	}, &streamFunc[*message.Report]{func(report *message.Report) {
		if t.leader.Record(epoch, report.Facts); report.Summary != nil || len(report.Replies) > 0 {
			t.post(func() { t.leader.HearCell(epoch, report) })
		}
	}})
	requests := new(streamFunc[*message.Requests])
	requests.send = c.join(c.ctx, func(answers *message.Answers) {
		t.post(func() { t.leader.Owner.Hear(requests, answers) })
	})
	for _, other := range others { // a division ends all epochs before it begins any, so these have the same routes
		joinPeers(c, other)
	}

	go c.watchLoad(c.ctx)
	go runLoop(c.ctx, fmt.Sprint("cell-", appointment.Cell+1), c.events, c.Tick, func() {
		if c.Flush() {
			c.events.ready.raise()
		}
		t.tallies.cellWorked(c.TakeCounts())
	})
	return c, requests
}

// joinPeers gives a cell whose loop has yet to run a stream to another.
func joinPeers(fresh, other *cellHost) {
	var toOther func(*message.Loans)
	toFresh := fresh.meet(other.ctx, other.name.number, func(loans *message.Loans) { toOther(loans) })
	toOther = other.meet(fresh.ctx, fresh.name.number, toFresh)
}

// meet gives the cell a new stream to another, and returns the function that takes that one's messages.
// The cell's loop calls send. The stream ends with ctx.
func (c *cellHost) meet(ctx context.Context, number int, send func(*message.Loans)) (hear func(*message.Loans)) {
	var peer *cell.Peer // the loop's own
	c.post(func() { peer = c.ConnectPeer(number, &streamFunc[*message.Loans]{send}) })
	stop := context.AfterFunc(ctx, func() { c.post(func() { c.DisconnectPeer(peer) }) })
	context.AfterFunc(c.ctx, func() { stop() })
	return func(loans *message.Loans) { c.post(func() { c.HearPeer(peer, loans) }) }
}

// hostedCell is for cellsServer.
func (s *scheduler) hostedCell(name cellName) (*cellHost, context.Context) {
	if c := s.cells.find(name.epoch); c != nil && c.name == name {
		return c, c.ctx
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

// askFarm has the leader put a question to the cells.
func (t *term) askFarm(ctx context.Context, question message.FarmQuestion) (message.FarmReply, error) {
	return await(ctx, t, func(reply func(message.FarmReply)) { t.leader.AskCells(question, reply) })
}

// askAbout has the owner put a question to the cells.
func (t *term) askAbout(ctx context.Context, question message.BuildQuestion) (message.BuildReply, error) {
	return await(ctx, t, func(reply func(message.BuildReply)) { t.leader.Owner.Ask(question, reply) })
}
