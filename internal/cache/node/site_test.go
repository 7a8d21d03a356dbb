package node_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A stuckSite keeps its connections alive, and answers no read.
type stuckSite struct{ wire.UnimplementedCacheServer }

func (stuckSite) Read(ctx context.Context, _ *wire.ReadRequest) (*wire.ReadResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestReadersGoPastASiteCacheThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 1), newTree(noise(1, 3*chunk.Bytes), noise(2, 100))
	policy := rpc.Policy{wire.Cache_Read_FullMethodName: {trust.RoleUser}}
	reservation, err := cluster.Reserve("")
	check(t, err)
	t.Cleanup(reservation.Release)
	site := cluster.Member{Name: "gateway-1", Address: reservation.Address()}
	f.Serve(site, trust.RoleGateway, policy, func(server *grpc.Server) { wire.RegisterCacheServer(server, stuckSite{}) })

	client := f.client(patient)
	check(t, client.ReadThrough(cluster.SiteCache{Name: site.Name, Address: site.Address}))
	tr.upload(t, client)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, client.Fetch(ctx, tr.refs, func(content.Ref, []byte) error { return nil }))
}
