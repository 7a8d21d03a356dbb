package scheduler

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/shard"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file keeps the leader's stream to each scheduler's shard open.

const reopenPause = 20 * time.Millisecond

// An evaluatorStream is the leader's end.
type evaluatorStream struct {
	term      *term
	outbox    *mailbox[*shard.Orders]
	hangUp    context.CancelFunc
	evaluator *leader.Evaluator // the loop's own
}

func (e *evaluatorStream) Send(orders *shard.Orders) { e.outbox.put(orders) }
func (e *evaluatorStream) HangUp()                   { e.hangUp() }

// hear waits for the loop to take a report, so that a storm of wants cannot hold up builders' messages.
func (e *evaluatorStream) hear(ctx context.Context, report *shard.Report) error {
	_, err := ask(ctx, e.term, func() bool {
		e.term.leader.Report(e.evaluator, e, report)
		return true
	})
	return err
}

// A carrier joins the two ends of a stream until it fails, or ctx ends. index is for shard.Connect.
type carrier func(ctx context.Context, stream *evaluatorStream, index uint64)

func (t *term) employEvaluators() {
	go t.employ(t.ctx, t.config.Name, t.carryLocally)
	dismiss := map[string]context.CancelFunc{}
	for {
		members, outdated := t.roster.Current()
		for _, member := range members.Schedulers {
			if dismiss[member.Name] == nil && member.Name != t.config.Name { // names are never used twice
				var ctx context.Context
				ctx, dismiss[member.Name] = context.WithCancel(t.ctx)
				go t.employPeer(ctx, member)
			}
		}
		for name, stop := range dismiss {
			if members.Find(trust.RoleScheduler, name) == nil {
				stop()
			}
		}
		if _, err := receive(t.ctx, outdated); err != nil {
			return
		}
	}
}

func (t *term) employ(ctx context.Context, name string, carry carrier) {
	for ; ctx.Err() == nil; _ = sleep(ctx, reopenPause) {
		ctx, hangUp := context.WithCancel(ctx)
		stream := &evaluatorStream{term: t, outbox: newMailbox[*shard.Orders](), hangUp: hangUp}
		index, err := ask(ctx, t, func() (index uint64) {
			stream.evaluator, index = t.leader.ConnectEvaluator(name, stream)
			return index
		})
		if err == nil {
			carry(ctx, stream, index)
		}
		hangUp()
		t.post(func() { t.leader.DisconnectEvaluator(stream.evaluator, stream) })
	}
}

// carryLocally encodes nothing.
func (t *term) carryLocally(ctx context.Context, leaders *evaluatorStream, index uint64) {
	own := &shardStream{newSignal(), leaders.hangUp}
	t.shard.Connect(own, t.number, index)
	defer t.shard.Disconnect(own)
	go leaders.outbox.drain(ctx, func(orders *shard.Orders) error {
		t.shard.Receive(own, orders)
		return nil
	})
	_ = t.report(ctx, own, func(report *shard.Report) error { return leaders.hear(ctx, report) }) // only ctx ends it
}

func (t *term) employPeer(ctx context.Context, member cluster.Member) {
	connection, err := rpc.Dial(t.config.Credential, member, trust.RoleScheduler)
	if err != nil {
		slog.Error("cannot give builds to a scheduler", "scheduler", member.Name, "error", err)
		return
	}
	defer connection.Close()
	t.employ(ctx, member.Name, func(ctx context.Context, stream *evaluatorStream, index uint64) {
		ctx, cancel := whileWide(ctx) // its reports would take a quarter of a narrow link
		defer cancel()
		call, err := wire.NewEvaluationClient(connection).Evaluate(ctx, grpc.WaitForReady(true))
		if err != nil || wire.SendInPieces(call, &wire.EvaluatorOrders{Term: t.number, Index: index}) != nil {
			return
		}
		// If a Send fails, so does the next Recv.
		go stream.outbox.drain(ctx, func(orders *shard.Orders) error { return wire.SendInPieces(call, orders.Wire()) })
		var decoder shard.Decoder
		underWay := func() { t.post(func() { t.leader.ReportUnderWay(stream.evaluator, stream) }) }
		for {
			message := &wire.EvaluatorReport{}
			if wire.ReceivePieces(call, message, underWay) != nil {
				return
			}
			if report, err := decoder.Decode(message); err != nil || stream.hear(ctx, report) != nil {
				return
			}
		}
	})
}
