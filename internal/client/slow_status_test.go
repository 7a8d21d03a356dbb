package client_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A slowlyLed scheduler is a leader whose status takes 2 s, or its follower.
type slowlyLed struct {
	wire.UnimplementedSchedulerServer
	follows string
}

func (s slowlyLed) WatchLeader(_ *wire.WatchLeaderRequest, stream grpc.ServerStreamingServer[wire.Standing]) error {
	err := stream.Send(&wire.Standing{Term: 1, Leading: s.follows == "", Leader: s.follows})
	<-stream.Context().Done()
	return err
}

func (s slowlyLed) Status(context.Context, *wire.StatusRequest) (*wire.ClusterStatus, error) {
	if s.follows != "" {
		return &wire.ClusterStatus{Follows: s.follows}, nil
	}
	time.Sleep(2 * time.Second)
	return &wire.ClusterStatus{Leader: "scheduler-1", Term: 1}, nil
}

func TestStatusWaitsForASlowLeaderThatOthersStillFollow(t *testing.T) {
	farm := rpctest.NewCluster(t, 2, 1)
	policy := rpc.Policy{wire.Scheduler_ServiceDesc.ServiceName: {trust.RoleUser}}
	for i, follows := range []string{"", "scheduler-1"} {
		farm.Serve(farm.Schedulers[i], trust.RoleScheduler, policy, func(server *grpc.Server) {
			wire.RegisterSchedulerServer(server, slowlyLed{follows: follows})
		})
	}
	ada := farm.Credential("ada", trust.RoleUser)
	c, err := client.Connect(&cluster.ClientConfig{Members: farm.Members, Credential: ada})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if status, err := c.Status(t.Context()); status.GetLeader() == "" {
		t.Errorf("it shows no leader: %v", err)
	}
}
