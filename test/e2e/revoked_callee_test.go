package e2e_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestARevokedNameBecomesNoScheduler(t *testing.T) {
	c, admin := onOwn(t, small("--builders=0")...)
	admin.Quarry("cluster", "revoke", "scheduler-2").Expect(t, 0)
	adding := admin.Start("cluster", "add-scheduler", "--dir", c.Dir, "scheduler-2")
	harness.Await(t, "a refusal", func() bool {
		if strings.Contains(admin.Quarry("cluster", "members").Stdout, "scheduler-2") {
			t.Fatal("it is a member")
		}
		return adding.Exited()
	})
	adding.Wait().Expect(t, 2, "revoked")
}

// The caller stands for one whose list of members is out of date, and that reaches no scheduler.
func TestAClientCallsNoRevokedNode(t *testing.T) {
	testkit.KnownLimit(t, "calls-to-a-revoked-node", "the revoked node was called")
	c := harness.Up(t, small("--builders=0")...)
	admin, node := c.Workspace(t), cluster.Member{Name: "cache-2", Address: unusedAddress(t)}
	file := joinAs(t, admin, node.Name, "cache", "--address", node.Address)
	admin.Quarry("cluster", "revoke", node.Name).Expect(t, 0)
	admin.Start("node", file)
	conn, err := rpc.Dial(credentialIn(t, c.Config()), node, trust.RoleCache)
	harness.Check(t, err)
	defer conn.Close()
	harness.Await(t, "an answer or a refusal", func() bool {
		err = callEmpty(t.Context(), conn, wire.Cache_Has_FullMethodName)
		return status.Code(err) != codes.Unavailable || strings.Contains(err.Error(), "revoked")
	})
	if err == nil {
		t.Error("the revoked node was called")
	}
}
