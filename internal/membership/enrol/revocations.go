package enrol

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const rewatchPause = time.Second

// FollowRevocations tells a gate of the ledger's revocations until ctx ends.
func FollowRevocations(ctx context.Context, link *failover.Link, gate *rpc.Gate) {
	for {
		err := link.Do(ctx, 0, func(ctx context.Context, conn *grpc.ClientConn) error {
			stream, err := wire.NewCredentialsClient(conn).WatchRevocations(ctx, &wire.WatchRevocationsRequest{})
			for err == nil {
				var list *wire.RevocationList
				list, err = stream.Recv()
				gate.Learn(list.GetGenerations())
			}
			return err
		})
		select {
		case <-time.After(rewatchPause):
			slog.Warn("cannot hear of revocations", "error", err)
		case <-ctx.Done():
			return
		}
	}
}
