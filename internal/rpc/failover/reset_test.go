package failover_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/rpc/failover/failovertest"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAConnectionThatDropsLargePacketsIsReset(t *testing.T) {
	t.Parallel()
	c := failovertest.Start(t, wire.UnimplementedSchedulerServer{})
	leader := &c.Config.Schedulers[0]
	path := rpctest.NewWire(t, leader.Address)
	leader.Address = path.Address
	link := follow(t, c, c.Config.Credential)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			c.Lead(0, 1)
			link.ResetIfStuck(500 * time.Millisecond)
		}
	}()
	sendLarge := func() (outcome error) {
		if err := link.Do(t.Context(), 0, func(_ context.Context, conn *grpc.ClientConn) error {
			_, outcome = wire.NewSchedulerClient(conn).Cancel(t.Context(), &wire.BuildName{Id: strings.Repeat("x", wire.PacketBytes)})
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		return outcome
	}
	if err := sendLarge(); status.Code(err) != codes.Unimplemented {
		t.Fatalf("on a sound link: %v", err)
	}
	path.Caller.DropOver(1400)
	if err := sendLarge(); !strings.Contains(status.Convert(err).Message(), net.ErrClosed.Error()) {
		t.Errorf("the connection was left to end with %v", err)
	}
	<-path.Caller.Ended // the leader's machine hears of it
}
