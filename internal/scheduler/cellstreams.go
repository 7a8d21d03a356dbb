package scheduler

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file carries the streams between the leader and its cells, within this process and to other schedulers.

// An orderStream is the leader's end.
type orderStream struct {
	send   func(*message.Orders)
	hangUp context.CancelFunc
}

func (s *orderStream) Send(orders *message.Orders) { s.send(orders) }
func (s *orderStream) HangUp()                     { s.hangUp() }

// cellHosts is the leader's Config.Hosts.
func (s *scheduler) cellHosts() (names []string) {
	if rpc.IsNarrow() {
		return nil
	}
	for _, peer := range s.ledger.Peers() {
		if peer.Name != s.config.Name && isFitToHost(peer) {
			names = append(names, peer.Name)
		}
	}
	return names
}

func isFitToHost(peer ledger.PeerStatus) bool {
	return peer.Up && peer.Synced && peer.SlowSync == 0 && !peer.Narrow
}

// unheardSchedulers is a cell's Config.Unheard.
func (s *scheduler) unheardSchedulers() (names []string) {
	for _, peer := range s.ledger.Peers() {
		if !peer.Up {
			names = append(names, peer.Name)
		}
	}
	return names
}

// startCell is the leader's Starter. The end of either stream ends both.
func (t *term) startCell(appointment leader.Appointment) (leader.CellStream, owner.Stream) {
	epoch := appointment.Epoch
	ctx, hangUp := context.WithCancel(t.ctx)
	t.epochs[epoch] = ctx
	t.strays.noteEpoch(appointment.Routes.Cells(), time.Now())
	context.AfterFunc(ctx, func() {
		t.post(func() {
			delete(t.epochs, epoch)
			t.leader.Replace(epoch)
		})
	})
	orders := &orderStream{func(*message.Orders) {}, hangUp}
	requests := &streamFunc[*message.Requests]{func(*message.Requests) {}}
	reports := &streamFunc[*message.Report]{func(report *message.Report) {
		if t.leader.Record(epoch, report.Facts); report.Summary != nil || len(report.Replies) > 0 {
			t.post(func() { t.leader.HearCell(epoch, report) })
		}
	}}
	answer := func(answers *message.Answers) { t.post(func() { t.leader.Owner.Hear(requests, answers) }) }

	if appointment.Host != t.config.Name {
		toCell, fromOwner := newMailbox[*message.Orders](), newMailbox[*message.Requests]()
		orders.send, requests.send = toCell.put, fromOwner.put
		host, err := t.colleagues.dial(appointment.Host)
		if err != nil {
			hangUp()
			return orders, requests
		}
		go func() { defer hangUp(); callHost(ctx, host, appointment, toCell, reports.send) }()
		go func() { defer hangUp(); callCell(ctx, host, cellName{appointment.Cell, epoch}, fromOwner, answer) }()
	} else if c := t.serveLeader(ctx, appointment, reports); c != nil {
		context.AfterFunc(c.ctx, hangUp)
		orders.send, requests.send = func(sent *message.Orders) { c.obey(reports, sent) }, c.join(ctx, answer)
	} else {
		hangUp()
	}
	return orders, requests
}

// serveLeader begins the epoch of an appointment, or goes on with it, and gives it a stream that ends with ctx.
// It returns nil if an earlier term's epoch has ended.
func (s *scheduler) serveLeader(
	ctx context.Context, appointment leader.Appointment, reports cell.LeaderStream,
) *cellHost {
	if !appointment.Lasting {
		return s.hostCell(ctx, appointment, reports)
	}
	c := s.cells.find(appointment.Epoch)
	switch {
	case appointment.Epoch.Term == appointment.Term:
		c = s.hostCell(s.ctx, appointment, reports)
	case c == nil:
		return nil
	default:
		c.post(func() {
			if c.term < appointment.Term {
				c.term = appointment.Term
				c.ConnectLeader(reports, appointment.Index)
			}
		})
	}
	context.AfterFunc(ctx, func() { c.post(func() { c.DisconnectLeader(reports) }) })
	return c
}

func (c *cellHost) obey(from cell.LeaderStream, orders *message.Orders) {
	c.post(func() {
		if c.HearLeader(from, orders) && orders.Posts != nil {
			c.posts.put(orders.Posts)
		}
	})
}

// callHost is the leader's end of Host. It returns when the stream fails, or ctx ends.
func callHost(
	ctx context.Context, host grpc.ClientConnInterface, appointment leader.Appointment,
	outbox *mailbox[*message.Orders], hear func(*message.Report),
) {
	call, err := wire.NewHostingClient(host).Host(ctx, grpc.WaitForReady(true))
	hello := &wire.CellAppointment{
		Post: appointment.Wire(appointment.Cell), Table: appointment.Routes.Wire(),
		Term: appointment.Term, Index: appointment.Index,
	}
	if err == nil && wire.SendInPieces(call, hello) == nil {
		exchange(ctx, call, outbox, (*message.Orders).Wire, func(report *wire.CellReport) { hear(message.ToReport(report)) })
	}
}

// hosting serves the leader, and the cells on other schedulers.
type hosting struct {
	wire.UnimplementedHostingServer
	*scheduler
}

// catchUpPoll is how often a host looks whether its copy of the ledger has the post of a cell that is to begin.
const catchUpPoll = time.Millisecond

// Host implements wire.HostingServer.
func (s hosting) Host(call wire.Hosting_HostServer) error {
	hello := new(wire.CellAppointment)
	if err := wire.ReceivePieces(call, hello, func() {}); err != nil {
		return err
	}
	appointment := leader.Appointment{
		Post: message.ToPost(hello.GetPost()), Cell: int(hello.GetPost().GetCell()), Routes: route.FromWire(hello.GetTable()),
		Lasting: true, Term: hello.GetTerm(), Index: hello.GetIndex(),
	}
	ctx, hangUp := context.WithCancel(call.Context())
	defer hangUp()
	for {
		if at := s.ledger.State().Position(); at.Term >= appointment.Term && at.Facts >= appointment.Index {
			break
		} else if err := sleep(ctx, catchUpPoll); err != nil {
			return err
		}
	}
	outbox := newMailbox[*message.Report]()
	reports := &streamFunc[*message.Report]{outbox.put}
	if c := s.serveLeader(ctx, appointment, reports); c != nil {
		defer context.AfterFunc(c.ctx, hangUp)()
		exchange(ctx, call, outbox, (*message.Report).Wire, func(orders *wire.CellOrders) {
			c.obey(reports, message.ToOrders(orders))
		})
	}
	return errNotHosted
}
