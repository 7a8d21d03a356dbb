package scheduler

import (
	"context"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
)

// This file hosts the owner of a shard's builds, on a loop of its own.

// A link is the leader's side of its stream to a shard, as the next part of that stream sees it.
type link struct {
	term, index uint64 // for shard.Connect
	orders      *mailbox[*shard.Orders]
	// hear waits until the report is taken, so that the shard chooses what goes next as late as it can.
	hear     func(context.Context, *shard.Report) error
	underWay func() // part of a large report has come
	hangUp   context.CancelFunc
}

// An ownerHost runs one ShardOwner. Only its loop may call that; others reach it through post and ask.
type ownerHost struct {
	*scheduler
	ctx    context.Context
	owner  *owner.ShardOwner
	events *mailbox[func()]
}

func (h *ownerHost) post(event func()) { h.events.put(event) }

// hostedOwners are those of one scheduler, by the numbers that their leaders gave them.
type hostedOwners struct{ byNumber sync.Map }

// find returns nil if there is none.
func (o *hostedOwners) find(number uint64) *ownerHost {
	found, _ := o.byNumber.Load(number)
	host, _ := found.(*ownerHost)
	return host
}

// carryToOwner joins a link to this scheduler's shard through a new owner, until that fails or ctx ends.
func (s *scheduler) carryToOwner(ctx context.Context, from link, number uint64) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	h := &ownerHost{scheduler: s, ctx: ctx, events: newMailbox[func()]()}
	reports, orders := newMailbox[*shard.Report](), newMailbox[*shard.Orders]()
	h.owner = owner.NewShardOwner(owner.ShardConfig{
		ToLeader: reports.put, ToShard: orders.put, Dial: h.dial, Now: time.Now, AtWork: s.box.Note,
		AuditsUntil: func() content.Period { return leader.AuditsUntil(s.ledger.State()) },
	})
	s.owners.byNumber.Store(number, h)
	defer s.owners.byNumber.Delete(number)
	go runLoop(ctx, "owner", h.events, h.owner.Tick, h.owner.Flush)
	go from.orders.drain(ctx, func(orders *shard.Orders) error {
		h.post(func() { h.owner.HearLeader(orders) })
		return nil
	})
	go func() {
		defer stop()
		reports.drain(ctx, func(report *shard.Report) error { return from.hear(ctx, report) })
	}()
	onward := from
	onward.orders, onward.hear = orders, func(ctx context.Context, report *shard.Report) error {
		return do(ctx, h, func() { h.owner.HearShard(report) })
	}
	s.carryToShard(ctx, onward)
}

// A cellStream is an owner's end of its stream to a cell.
type cellStream struct {
	outbox *mailbox[*message.Requests]
	hangUp context.CancelFunc
}

func (c *cellStream) Send(requests *message.Requests) { c.outbox.put(requests) }
func (c *cellStream) HangUp()                         { c.hangUp() }

func (h *ownerHost) dial(number int, post message.Post) owner.CellStream {
	ctx, hangUp := context.WithCancel(h.ctx)
	stream, name := &cellStream{newMailbox[*message.Requests](), hangUp}, cellName{number, post.Epoch}
	hear := func(answers *message.Answers) { h.post(func() { h.owner.HearCell(stream, answers) }) }
	go func() {
		defer h.post(func() { h.owner.Lost(stream) })
		defer hangUp()
		if post.Host == h.config.Name {
			h.callOwnCell(ctx, name, stream, hear)
		} else if connection, err := h.colleagues.dial(post.Host); err == nil {
			callCell(ctx, connection, name, stream.outbox, hear)
		}
	}()
	return stream
}

// callOwnCell is callCell within this process, and encodes nothing.
func (h *ownerHost) callOwnCell(ctx context.Context, name cellName, stream *cellStream, hear func(*message.Answers)) {
	host, epoch := h.hostedCell(name)
	if host == nil {
		return
	}
	defer context.AfterFunc(epoch, stream.hangUp)()
	request := host.join(ctx, hear)
	stream.outbox.drain(ctx, func(requests *message.Requests) error {
		request(requests)
		return nil
	})
}
