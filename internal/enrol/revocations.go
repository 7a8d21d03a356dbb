package enrol

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	rewatchPause   = time.Second
	remindInterval = 250 * time.Millisecond
	remindPatience = 2 * time.Second
)

// FollowRevocations tells a gate of the ledger's revocations, and the schedulers of the gate's, until ctx ends.
func FollowRevocations(ctx context.Context, link *failover.Link, gate *rpc.Gate) {
	var reminding sync.WaitGroup
	defer reminding.Wait()
	reminding.Go(func() { remindWhileLeaderless(ctx, link, gate) })
	for {
		err := link.Do(ctx, 0, func(ctx context.Context, conn *grpc.ClientConn) error { return watch(ctx, conn, gate) })
		select {
		case <-time.After(rewatchPause):
			slog.Warn("cannot hear of revocations", "error", err)
		case <-ctx.Done():
			return
		}
	}
}

func watch(ctx context.Context, conn *grpc.ClientConn, gate *rpc.Gate) error {
	stream, err := wire.NewCredentialsClient(conn).WatchRevocations(ctx, &wire.WatchRevocationsRequest{Heard: gate.Revocations()})
	for err == nil {
		var list *wire.RevocationList
		list, err = stream.Recv()
		gate.Learn(list.GetGenerations())
	}
	return err
}

// remindWhileLeaderless reaches schedulers that have lost their disks before a revoked admin can overrule their wait.
func remindWhileLeaderless(ctx context.Context, link *failover.Link, gate *rpc.Gate) {
	for {
		select {
		case <-time.After(remindInterval):
		case <-ctx.Done():
			return
		}
		if link.Named() || len(gate.Revocations()) == 0 {
			continue
		}
		round, cancel := context.WithTimeout(ctx, remindPatience)
		var calls sync.WaitGroup
		for _, conn := range link.Conns() {
			calls.Go(func() { _ = watch(round, conn, gate) }) // it listens, and then says that it does not lead
		}
		calls.Wait()
		cancel()
	}
}
