package cache

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A restarted node has nothing, and is not intact.
type restarted struct{ wire.UnimplementedCacheServer }

func (restarted) Has(context.Context, *wire.HasRequest) (*wire.HasResponse, error) {
	return &wire.HasResponse{Sizes: []int64{-1}}, nil
}

func TestAWaitForProofIncludesTheTimeThatANodeHasBeenDown(t *testing.T) {
	t.Parallel()
	c := rpctest.NewCluster(t, 1, 3)
	for _, member := range c.Caches[1:] {
		c.Serve(member, trust.RoleCache, rpc.Policy{wire.Cache_ServiceDesc.ServiceName: {trust.RoleUser}},
			func(s *grpc.Server) { wire.RegisterCacheServer(s, restarted{}) })
	}
	client, err := NewClient(c.Credential("ada", trust.RoleUser), c.Caches, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.latest.Load().all.nodes[0].made = time.Now().Add(-time.Hour)
	ctx, cancel := context.WithTimeout(content.AwaitingProof(t.Context()), 2*time.Minute)
	defer cancel()
	if _, err := client.Sizes(ctx, []content.Digest{{1}}); !errors.Is(err, content.ErrUnavailable) || !strings.Contains(err.Error(), c.Caches[0].Name) {
		t.Errorf("got %v", err)
	}
}
