package scheduler

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file keeps the leader's stream to each scheduler's shard open.

// reopenPause keeps a stream that fails at once from spinning, and adds little to a failover.
const reopenPause = 20 * time.Millisecond

// An evaluatorStream is the leader's end.
type evaluatorStream struct {
	ctx       context.Context // ends with the stream
	outbox    *mailbox[*shard.Orders]
	hangUp    context.CancelFunc
	evaluator *leader.Evaluator // the loop's own
	// The owner in the stream has this number on its scheduler.
	owners owners
	owner  uint64
}

func (e *evaluatorStream) Send(orders *shard.Orders) { e.outbox.put(orders) }
func (e *evaluatorStream) HangUp()                   { e.hangUp() }

// atOwner makes a call about a build to the owner that has had it last. Its context ends with that owner's stream.
func (t *term) atOwner(
	ctx context.Context, b *leader.Build, call func(context.Context, owners, *wire.OwnedBuild) error,
) error {
	name := new(wire.OwnedBuild)
	stream, _ := ask(ctx, t, func() *evaluatorStream {
		last, sole := b.Owner()
		name.Handle, name.Sole = b.Record.GetAcceptedIndex(), sole
		stream, _ := last.(*evaluatorStream)
		return stream
	})
	if stream == nil {
		return errNotOwned
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(stream.ctx, cancel)()
	name.Owner = stream.owner
	return call(ctx, stream.owners, name)
}

func (t *term) employEvaluators() {
	go t.employ(t.ctx, t.config.Name, &t.owners, t.carryToOwner)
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

// employ keeps one stream open. carry takes each to a new owner with that number, which is then among owners.
func (t *term) employ(ctx context.Context, name string, owners owners, carry func(context.Context, link, uint64)) {
	for ; ctx.Err() == nil; _ = sleep(ctx, reopenPause) {
		ctx, hangUp := context.WithCancel(ctx)
		stream := &evaluatorStream{
			ctx: ctx, outbox: newMailbox[*shard.Orders](), hangUp: hangUp, owners: owners, owner: rand.Uint64() | 1,
		}
		from := link{
			term: t.number, orders: stream.outbox, hangUp: hangUp,
			hear: func(ctx context.Context, report *shard.Report) error {
				return do(ctx, t, func() { t.leader.Report(stream.evaluator, stream, report) })
			},
			underWay: func() { t.post(func() { t.leader.ReportUnderWay(stream.evaluator, stream) }) },
		}
		err := do(ctx, t, func() { stream.evaluator, from.index = t.leader.ConnectEvaluator(name, stream) })
		if err == nil {
			carry(ctx, from, stream.owner)
		}
		hangUp()
		t.post(func() { t.leader.DisconnectEvaluator(stream.evaluator, stream) })
	}
}

func (t *term) employPeer(ctx context.Context, member cluster.Member) {
	connection, err := rpc.Dial(t.config.Credential, member, trust.RoleScheduler)
	if err != nil {
		slog.Error("cannot give builds to a scheduler", "scheduler", member.Name, "error", err)
		return
	}
	defer connection.Close()
	client, owners := wire.NewEvaluationClient(connection), peerOwners{wire.NewOwnersClient(connection)}
	t.employ(ctx, member.Name, owners, func(ctx context.Context, from link, owner uint64) {
		_ = callShard(ctx, client, from, owner) // the next stream is opened whatever has ended this one
	})
}

// callShard carries a link to another scheduler, and returns why that has ended.
func callShard(ctx context.Context, client wire.EvaluationClient, from link, owner uint64) error {
	ctx, cancel := whileWide(ctx) // its reports would take a quarter of a narrow link
	defer cancel()
	call, err := client.Own(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	// If a Send fails, so does the next Recv, which has the reason.
	_ = wire.SendInPieces(call, &wire.EvaluatorOrders{Term: from.term, Index: from.index, Owner: owner})
	go from.orders.drain(ctx, func(orders *shard.Orders) error { return wire.SendInPieces(call, orders.Wire()) })
	for decoder := new(shard.Decoder); ; {
		message := &wire.EvaluatorReport{}
		if err := wire.ReceivePieces(call, message, from.underWay); err != nil {
			return err
		}
		report, err := decoder.Decode(message)
		if err == nil {
			err = from.hear(ctx, report)
		}
		if err != nil {
			return err
		}
	}
}
