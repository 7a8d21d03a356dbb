package rpc_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAGateLearnsWhileItsDiskHangs(t *testing.T) {
	t.Parallel()
	config := rpctest.NewCluster(t, 1, 1).NodeConfig(trust.RoleCache, 0)
	config.Dir = testkit.HangingDir(t)
	gate := rpc.OpenGate(config, cluster.NewRoster(config.Members))
	testkit.Returns(t, func() {
		gate.Learn(trust.Revocations{"ada": 1})
		gate.Learn(trust.Revocations{"bob": 1})
	})
	if revoked := gate.Revocations(); len(revoked) != 2 {
		t.Errorf("it enforces %v", revoked)
	}
}
