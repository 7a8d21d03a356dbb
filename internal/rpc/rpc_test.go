package rpc_test

import (
	"context"
	"strings"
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

// mirror answers Status with the caller's name, and leaves the rest unimplemented.
type mirror struct {
	wire.UnimplementedSchedulerServer
}

func (mirror) Status(ctx context.Context, _ *wire.StatusRequest) (*wire.ClusterStatus, error) {
	return &wire.ClusterStatus{Leader: rpc.Caller(ctx).Name}, nil
}

func serve(t testing.TB, policy rpc.Policy) *rpctest.Cluster {
	c := rpctest.NewCluster(t, 1, 1)
	c.Serve(c.Schedulers[0], trust.RoleScheduler, policy, func(s *grpc.Server) { wire.RegisterSchedulerServer(s, mirror{}) })
	return c
}

var usersOnly = rpc.Policy{wire.Scheduler_Status_FullMethodName: {trust.RoleUser}}

func TestPolicyDecidesByRole(t *testing.T) {
	c := serve(t, usersOnly)
	for role, want := range map[trust.Role]codes.Code{
		trust.RoleUser: codes.OK, trust.RoleAdmin: codes.OK,
		trust.RoleBuilder: codes.PermissionDenied, trust.RoleScheduler: codes.PermissionDenied,
	} {
		client := wire.NewSchedulerClient(c.Dial(c.Credential("ada", role), c.Schedulers[0], trust.RoleScheduler))
		reply, err := client.Status(t.Context(), &wire.StatusRequest{})
		if status.Code(err) != want || err == nil && reply.GetLeader() != "ada" {
			t.Errorf("%s: got %v, %v; want %v", role, reply, err, want)
		}
		stream, err := client.WatchLeader(t.Context(), &wire.WatchLeaderRequest{})
		if err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("%s: an unlisted stream gave %v", role, err)
		}
	}
}

func TestTrafficCountsBothEndsOfACall(t *testing.T) {
	const size = 1 << 20
	c := serve(t, rpc.Policy{wire.Scheduler_Cancel_FullMethodName: {trust.RoleUser}})
	client := wire.NewSchedulerClient(c.Dial(c.Credential("ada", trust.RoleUser), c.Schedulers[0], trust.RoleScheduler))
	before := rpc.Traffic()
	_, err := client.Cancel(t.Context(), &wire.BuildName{Id: strings.Repeat("a", size)})
	// The sender may not have counted its last write yet.
	if moved := rpc.Traffic() - before; status.Code(err) != codes.Unimplemented || moved < size*3/2 {
		t.Errorf("counted %d bytes: %v", moved, err)
	}
}

func TestMethodOverridesItsService(t *testing.T) {
	c := serve(t, rpc.Policy{"/quarry.v1.Scheduler/": {trust.RoleUser}, wire.Scheduler_Cancel_FullMethodName: {trust.RoleAdmin}})
	client := wire.NewSchedulerClient(c.Dial(c.Credential("ada", trust.RoleUser), c.Schedulers[0], trust.RoleScheduler))
	if _, err := client.Status(t.Context(), &wire.StatusRequest{}); err != nil {
		t.Errorf("Status: %v", err)
	}
	if _, err := client.Cancel(t.Context(), &wire.BuildName{}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("Cancel: %v", err)
	}
}

func callStatus(ctx context.Context, credential trust.Credential, member cluster.Member, role trust.Role) error {
	connection, err := rpc.Dial(credential, member, role)
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = wire.NewSchedulerClient(connection).Status(ctx, &wire.StatusRequest{})
	return err
}

func TestRefusedIsToldFromUnreachable(t *testing.T) {
	c := serve(t, usersOnly)
	own := c.Credential("ada", trust.RoleUser)
	foreign := rpctest.NewCluster(t, 1, 1).Credential("ada", trust.RoleUser)
	mixed := foreign
	mixed.Authority = own.Authority
	scheduler := c.Schedulers[0]
	for _, test := range []struct {
		name       string
		credential trust.Credential
		member     cluster.Member
		role       trust.Role
		refused    bool
	}{
		{"another cluster's credential", foreign, scheduler, trust.RoleScheduler, true},
		{"another cluster's certificate", mixed, scheduler, trust.RoleScheduler, true},
		{"no credential", trust.Credential{}, scheduler, trust.RoleScheduler, true},
		{"nothing listens", own, c.Caches[0], trust.RoleCache, false},
		{"another node answers", own, cluster.Member{Name: "scheduler-2", Address: scheduler.Address}, trust.RoleScheduler, false},
		{"another role answers", own, scheduler, trust.RoleCache, false},
	} {
		err := callStatus(t.Context(), test.credential, test.member, test.role)
		if err == nil || rpc.IsRefusedCredential(err) != test.refused {
			t.Errorf("%s: got %v; want a failure with refused=%v", test.name, err, test.refused)
		}
	}
}

func BenchmarkConnectAndCall(b *testing.B) {
	c := serve(b, usersOnly)
	credential := c.Credential("ada", trust.RoleUser)
	for b.Loop() {
		if err := callStatus(b.Context(), credential, c.Schedulers[0], trust.RoleScheduler); err != nil {
			b.Fatal(err)
		}
	}
}
