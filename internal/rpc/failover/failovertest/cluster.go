// Package failovertest runs schedulers whose standing and answers a test decides.
package failovertest

import (
	"sync"
	"testing"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Cluster is a set of running schedulers. At first none leads.
type Cluster struct {
	Config  *cluster.ClientConfig // a user's; its cache node is not running
	Servers []*grpc.Server

	mu        sync.Mutex
	standings []*wire.Standing
	changed   chan struct{}
}

// Start runs a scheduler for each service, which answers all but WatchLeader.
func Start(t testing.TB, services ...wire.SchedulerServer) *Cluster {
	members := rpctest.NewCluster(t, len(services), 1)
	c := &Cluster{
		Config:    &cluster.ClientConfig{Version: cluster.Version, Members: members.Members, Credential: members.Credential("ada", trust.RoleUser)},
		standings: make([]*wire.Standing, len(services)),
		changed:   make(chan struct{}),
	}
	policy := rpc.Policy{wire.Scheduler_ServiceDesc.ServiceName: {trust.RoleUser}}
	for i, service := range services {
		c.Servers = append(c.Servers, members.Serve(members.Schedulers[i], trust.RoleScheduler, policy, func(server *grpc.Server) {
			wire.RegisterSchedulerServer(server, scheduler{service, c, i})
		}))
	}
	return c
}

// Lead makes a scheduler claim a term. The others keep their claims, as paused nodes do.
func (c *Cluster) Lead(index int, term uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.standings[index] = &wire.Standing{Term: term, Leading: true}
	close(c.changed)
	c.changed = make(chan struct{})
}

type scheduler struct {
	wire.SchedulerServer
	cluster *Cluster
	index   int
}

func (s scheduler) WatchLeader(_ *wire.WatchLeaderRequest, stream grpc.ServerStreamingServer[wire.Standing]) error {
	for {
		s.cluster.mu.Lock()
		standing, changed := s.cluster.standings[s.index], s.cluster.changed
		s.cluster.mu.Unlock()
		if err := stream.Send(&wire.Standing{Term: standing.GetTerm(), Leading: standing.GetLeading()}); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-stream.Context().Done():
			return nil
		}
	}
}
