package cache

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A laggard answers late, as a node does that is short of processors.
type laggard struct{ wire.UnimplementedCacheServer }

func (laggard) Has(context.Context, *wire.HasRequest) (*wire.HasResponse, error) {
	time.Sleep(600 * time.Millisecond)
	return &wire.HasResponse{Incarnation: 1}, nil
}

func (laggard) Pulse(stream grpc.BidiStreamingServer[wire.PulseRequest, wire.PulseResponse]) (err error) {
	for ; err == nil; time.Sleep(100 * time.Millisecond) {
		err = stream.Send(&wire.PulseResponse{})
	}
	return err
}

func TestAProofWaitsForNodesThatAreBusy(t *testing.T) {
	farm := rpctest.NewCluster(t, 1, 2)
	var receipts []content.Receipt
	for _, member := range farm.Caches {
		farm.Serve(member, trust.RoleCache, rpc.Policy{wire.Cache_ServiceDesc.ServiceName: {trust.RoleUser}},
			func(s *grpc.Server) { wire.RegisterCacheServer(s, laggard{}) })
		receipts = append(receipts, content.Receipt{Node: member.Name, Incarnation: 1})
	}
	client, err := NewClient(farm.Credential("ada", trust.RoleUser), farm.Caches, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if err := client.Reachable(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := confirm(t.Context(), client.latest.Load().serving.nodes, receipts); err != nil {
		t.Error(err)
	}
}
