package failover

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Refresh returns once the roster has every change that was made before the call. It gives up as Do does.
func (l *Link) Refresh(ctx context.Context, patience time.Duration) error {
	return l.Do(ctx, patience, func(ctx context.Context, conn *grpc.ClientConn) error {
		list, err := wire.NewChangesClient(conn).Members(ctx, &wire.MembersRequest{})
		l.roster.Learn(wire.ToMembers(list))
		return err
	})
}
