package rpc_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestRelayCarriesTheCallersOwnCredentialToSchedulersOnly(t *testing.T) {
	c := rpctest.NewCluster(t, 2, 1)
	c.Serve(c.Schedulers[0], trust.RoleScheduler, usersOnly, func(s *grpc.Server) { wire.RegisterSchedulerServer(s, mirror{}) })
	c.Serve(c.Schedulers[1], trust.RoleScheduler, rpc.RelayPolicy, func(s *grpc.Server) {
		wire.RegisterRelayServer(s, rpc.NewRelay(cluster.NewRoster(c.Members)))
	})
	for role, want := range map[trust.Role]codes.Code{trust.RoleUser: codes.OK, trust.RoleBuilder: codes.PermissionDenied} {
		credential := c.Credential("ada", role)
		relay := c.Dial(credential, c.Schedulers[1], trust.RoleScheduler)
		conn, err := rpc.DialThrough(credential, c.Schedulers[0].Name, relay)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		reply, err := wire.NewSchedulerClient(conn).Status(t.Context(), &wire.StatusRequest{})
		if status.Code(err) != want || err == nil && reply.GetLeader() != "ada" {
			t.Errorf("%s: got %v, %v; want %v", role, reply, err, want)
		}
		for _, name := range []string{c.Caches[0].Name, c.Schedulers[0].Address} {
			tunnel, err := wire.NewRelayClient(relay).Tunnel(t.Context())
			if err == nil {
				_ = tunnel.Send(&wire.Segment{Scheduler: name}) // Recv has the reason
				_, err = tunnel.Recv()
			}
			if status.Code(err) != codes.InvalidArgument {
				t.Errorf("a tunnel to %s: got %v", name, err)
			}
		}
	}
}

func TestPathKnowsItsRoundTripWhileItIsConnected(t *testing.T) {
	c := serve(t, usersOnly)
	path, err := rpc.DialPath(c.Credential("ada", trust.RoleUser), c.Schedulers[0], trust.RoleScheduler)
	if err != nil {
		t.Fatal(err)
	}
	defer path.Close()
	before := path.RoundTrip()
	if _, err := wire.NewSchedulerClient(path).Status(t.Context(), &wire.StatusRequest{}); err != nil || before != 0 || path.RoundTrip() <= 0 {
		t.Errorf("got %v before a call and %v after it, with error %v", before, path.RoundTrip(), err)
	}
}
