package failover_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A seatingScheduler leads, and seats builders with a host, unless it is that host.
type seatingScheduler struct {
	wire.UnimplementedSchedulerServer
	wire.UnimplementedDispatchServer
	host  string
	leads bool
	delay time.Duration // of its first standing
}

func (s seatingScheduler) WatchLeader(_ *wire.WatchLeaderRequest, stream wire.Scheduler_WatchLeaderServer) (err error) {
	for time.Sleep(s.delay); err == nil; time.Sleep(100 * time.Millisecond) {
		err = stream.Send(&wire.Standing{Term: 1, Leading: s.leads})
	}
	return err
}

func (s seatingScheduler) Seat(_ *wire.SeatRequest, stream wire.Dispatch_SeatServer) error {
	err := stream.Send(&wire.BuilderSeat{Host: s.host, Epoch: "1"})
	<-stream.Context().Done()
	return err
}

// On crowded processors every answer is slow, and one by a relay slower still.
func TestABuilderReachesAHostThatIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	members := rpctest.NewCluster(t, 2, 1)
	policy := rpc.Policy{
		wire.Scheduler_ServiceDesc.ServiceName: {trust.RoleBuilder},
		wire.Dispatch_ServiceDesc.ServiceName:  {trust.RoleBuilder},
	}
	host := members.Schedulers[1].Name
	for i, s := range []seatingScheduler{{host: host, leads: true}, {delay: 1200 * time.Millisecond}} {
		members.Serve(members.Schedulers[i], trust.RoleScheduler, policy, func(server *grpc.Server) {
			wire.RegisterSchedulerServer(server, s)
			wire.RegisterDispatchServer(server, s)
		})
	}
	link, err := failover.Follow(members.Credential("builder", trust.RoleBuilder), members.Schedulers)
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	state := func() *wire.BuilderState { return nil }
	if err := link.Attend(ctx, state, func(context.Context, *grpc.ClientConn) error { return nil }); err != nil {
		t.Fatal(err)
	}
}
