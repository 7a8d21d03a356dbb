package failover_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A crowding is a listing that holds up the leader's standings on the direct way, as it does on a narrow link.
type crowding struct {
	begun   atomic.Bool
	relayed atomic.Int32 // standings
}

type crowdedScheduler struct {
	wire.UnimplementedSchedulerServer
	*crowding
	follows string // empty for the leader
}

func (s crowdedScheduler) WatchLeader(request *wire.WatchLeaderRequest, stream grpc.ServerStreamingServer[wire.Standing]) (err error) {
	for ; err == nil && stream.Context().Err() == nil; time.Sleep(brief) {
		switch leads := s.follows == ""; {
		case request.GetRelayed():
			s.relayed.Add(1)
			fallthrough
		case leads && !s.begun.Load(), !leads && s.begun.Load():
			err = stream.Send(&wire.Standing{Term: 1, Leading: leads, Leader: s.follows})
		}
	}
	return err
}

// Steps sends until a detour has long been open.
func (s crowdedScheduler) Steps(_ *wire.BuildName, stream grpc.ServerStreamingServer[wire.StepsBatch]) (err error) {
	for s.begun.Store(true); err == nil && s.relayed.Load() < 400; time.Sleep(brief) {
		err = stream.Send(&wire.StepsBatch{Steps: []*wire.StepLine{{Name: make([]byte, 1000)}}})
	}
	return err
}

func TestDetourEndsNoCallThatMoves(t *testing.T) {
	t.Parallel()
	members, shared := rpctest.NewCluster(t, 2, 1), &crowding{}
	policy := rpc.Policy{wire.Scheduler_ServiceDesc.ServiceName: {trust.RoleUser}, wire.Relay_ServiceDesc.ServiceName: {trust.RoleUser}}
	for i, follows := range []string{"", members.Schedulers[0].Name} {
		members.Serve(members.Schedulers[i], trust.RoleScheduler, policy, func(server *grpc.Server) {
			wire.RegisterSchedulerServer(server, crowdedScheduler{crowding: shared, follows: follows})
			wire.RegisterRelayServer(server, rpc.NewRelay(cluster.NewRoster(members.Members)))
		})
	}
	link, err := failover.Follow(members.Credential("ada", trust.RoleUser), members.Schedulers)
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	err = link.Do(t.Context(), time.Minute, func(ctx context.Context, conn *grpc.ClientConn) error {
		stream, err := wire.NewSchedulerClient(conn).Steps(ctx, &wire.BuildName{})
		for err == nil {
			_, err = stream.Recv()
		}
		if !errors.Is(err, io.EOF) {
			t.Errorf("the call was cut off: %v", err)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
