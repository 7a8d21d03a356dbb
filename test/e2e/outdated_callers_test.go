package e2e_test

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

// countCalls serves at an address with the credential in a node's file.
func countCalls(t *testing.T, file, address string) *atomic.Int64 {
	calls := new(atomic.Int64)
	config := &cluster.NodeConfig{Dir: t.TempDir(), Credential: credentialIn(t, file)}
	counting := grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		calls.Add(1)
		return status.Error(codes.Unavailable, "it only counts")
	})
	server, err := rpc.OpenGate(config, cluster.NewRoster(cluster.Members{})).
		NewServer([]grpc.ServerOption{counting}, rpc.Policy{wire.Cache_ServiceDesc.ServiceName: {trust.RoleUser}})
	harness.Check(t, err)
	var listener net.Listener
	harness.Await(t, "the address to be free", func() bool {
		listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", address)
		return err == nil
	})
	go func() { _ = server.Serve(listener) }() // It fails only once it is stopped.
	t.Cleanup(server.Stop)
	return calls
}

func TestAnOutdatedFileLeadsToNoNodeThatWasShutOut(t *testing.T) {
	c, admin := onOwn(t, "--schedulers=1", "--caches=4", "--builders=0")
	user, site := joinAs(t, admin, "ada", "user"), cluster.SiteCache{Name: "office", Address: unusedAddress(t)}
	harness.Check(t, cluster.EditFile(user, func(config *cluster.ClientConfig) error {
		config.SiteCache = site
		return nil
	}))
	atSite := countCalls(t, joinAs(t, admin, site.Name, "gateway", "--address", unusedAddress(t)), site.Address)
	admin.Quarry("cluster", "revoke", site.Name).Expect(t, 0)
	node := c.Role("cache")[3]
	equal(t, "remove", change(t, admin, "remove", node.Name), "removed")
	atNode := countCalls(t, node.Argv[len(node.Argv)-1], node.Listen[0])

	ada := admin.With(user)
	for range 5 {
		before := atNode.Load() + atSite.Load()
		ada.Shell("mkdir -p files && for i in $(seq 20); do head -c 99 /dev/urandom >files/$i; done")
		ada.Quarry("put", "files").Expect(t, 0)
		ada.Quarry("cat", "sha256:"+strings.Fields(ada.Shell("sha256sum files/1"))[0]).Expect(t, 0)
		if atNode.Load()+atSite.Load() > before {
			t.Fatalf("the removed node had %d calls, and the revoked site %d", atNode.Load(), atSite.Load())
		}
	}
}

func TestABuilderThatWasAwayForItsLifetimeNeedsANewCredential(t *testing.T) {
	t.Parallel()
	w := harness.NewWorkspace(t)
	w.Quarry("cluster", "init", "--dir=farm", "--builders=1", "--lifetime=3s",
		"--schedulers", unusedAddress(t), "--caches", unusedAddress(t)).Expect(t, 0)
	const schedulerFile, builderFile = "farm/config/scheduler-1.json", "farm/config/builder-1.json"
	w.Start("node", schedulerFile)
	expiry := credentialIn(t, w.Path(builderFile)).Validity().Expires
	harness.Await(t, "the scheduler to have run for a lifetime", func() bool {
		renewed, err := credentialIn(t, w.Path(schedulerFile)).Renewable()
		return err == nil && renewed.Proof().Counted.After(expiry.Add(time.Second))
	})
	builder := w.Start("node", builderFile)
	harness.Await(t, "a refusal", func() bool { return strings.Contains(builder.Stderr(), "expired at") })
}
