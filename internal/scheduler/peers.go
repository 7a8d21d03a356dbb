package scheduler

import (
	"context"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file keeps a stream open between every two cells. The one with the lower number calls. A division ends all
// epochs before it begins any, so the posts that a cell hears of have its own routes.

// knowsOf reports whether an epoch is the present one of its cell, as far as the leader has said.
// One that has ended may not know it, and call on.
func (c *cellHost) knowsOf(name cellName) bool {
	posts := c.latestPosts.Load()
	return posts != nil && name.number < len(*posts) && (*posts)[name.number].Epoch == name.epoch
}

// keepPeers follows the leader's posts until the epoch ends.
func (s *scheduler) keepPeers(c *cellHost) {
	type call struct {
		post message.Post
		end  context.CancelFunc
	}
	calls := map[int]call{}
	c.posts.drain(c.ctx, func(posts []message.Post) error {
		c.latestPosts.Store(&posts)
		s.cells.changed.raise()
		for number := c.name.number + 1; number < len(posts); number++ {
			last, post := calls[number], posts[number]
			if last.post == post {
				continue
			}
			if last.end != nil {
				last.end()
			}
			ctx, end := context.WithCancel(c.ctx)
			if calls[number] = (call{post, end}); post.Host != "" {
				go s.keepPeer(ctx, c, post.Host, cellName{number, post.Epoch})
			}
		}
		return nil
	})
}

func (s *scheduler) keepPeer(ctx context.Context, c *cellHost, host string, other cellName) {
	for ; ctx.Err() == nil; _ = sleep(ctx, reopenPause) {
		ctx, hangUp := context.WithCancel(ctx)
		if host == s.config.Name {
			s.meetLocally(ctx, c, other)
		} else if conn, err := s.colleagues.dial(host); err == nil {
			callPeer(ctx, conn, c, other)
		}
		hangUp()
	}
}

// A peerEnd is a cell's end of its stream to another.
type peerEnd struct {
	host   *cellHost
	number int // of the other
	send   func(*message.Loans)
	peer   *cell.Peer // the loop's own
}

func (e *peerEnd) Send(loans *message.Loans) { e.send(loans) }

// open has the stream last until ctx ends.
func (e *peerEnd) open(ctx context.Context) {
	e.host.post(e.connect)
	context.AfterFunc(ctx, func() { e.host.post(func() { e.host.DisconnectPeer(e.peer) }) })
}

// connect may be repeated, since the other end may speak before this one is open.
func (e *peerEnd) connect() {
	if e.peer == nil {
		e.peer = e.host.ConnectPeer(e.number, e)
	}
}

func (e *peerEnd) hear(loans *message.Loans) {
	e.host.post(func() {
		e.connect()
		e.host.HearPeer(e.peer, loans)
	})
}

func (s *scheduler) awaitPeer(ctx context.Context, caller, callee cellName) *cellHost {
	return s.cells.await(ctx, func(c *cellHost) bool { return c.name == callee && c.knowsOf(caller) })
}

func (s *scheduler) meetLocally(ctx context.Context, c *cellHost, name cellName) {
	other := s.awaitPeer(ctx, c.name, name)
	if other == nil {
		return
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	defer context.AfterFunc(other.ctx, hangUp)()
	near, far := &peerEnd{host: c, number: name.number}, &peerEnd{host: other, number: c.name.number}
	near.send, far.send = far.hear, near.hear
	near.open(ctx)
	far.open(ctx)
	<-ctx.Done()
}

func (name cellName) wire() *wire.CellPost { return message.Post{Epoch: name.epoch}.Wire(name.number) }

func toCellName(post *wire.CellPost) cellName {
	return cellName{int(post.GetCell()), message.ToPost(post).Epoch}
}

func callPeer(ctx context.Context, host grpc.ClientConnInterface, c *cellHost, other cellName) {
	call, err := wire.NewHostingClient(host).Meet(ctx, grpc.WaitForReady(true))
	if err != nil || wire.SendInPieces(call, &wire.CellMeeting{Caller: c.name.wire(), Callee: other.wire()}) != nil {
		return
	}
	// A new stream makes builders restate their leases, so it counts only once the other cell is known to be there.
	if header, _ := call.Header(); header != nil {
		c.lend(ctx, other.number, call)
	}
}

// Meet implements wire.HostingServer.
func (s hosting) Meet(call wire.Hosting_MeetServer) error {
	hello := new(wire.CellMeeting)
	if err := wire.ReceivePieces(call, hello, func() {}); err != nil {
		return err
	}
	caller := toCellName(hello.GetCaller())
	c := s.awaitPeer(call.Context(), caller, toCellName(hello.GetCallee()))
	if c != nil && call.SendHeader(nil) == nil {
		ctx, hangUp := context.WithCancel(call.Context())
		defer hangUp()
		defer context.AfterFunc(c.ctx, hangUp)()
		c.lend(ctx, caller.number, call)
	}
	return errNotHosted
}

// lend carries the cell's stream to another, until that fails or ctx ends.
func (c *cellHost) lend(ctx context.Context, number int, stream pieceStream) {
	outbox := newMailbox[*message.Loans]()
	end := &peerEnd{host: c, number: number, send: outbox.put}
	end.open(ctx)
	hear := func(loans *wire.CellLoans) { end.hear(message.ToLoans(loans)) }
	if refused := exchange(ctx, stream, outbox, (*message.Loans).Wire, hear); refused != nil {
		c.post(func() { c.Undeliverable(end.peer, refused.item, refused.err) })
	}
}
