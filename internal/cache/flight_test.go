package cache

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A sink confirms every write, or none if it is stuck.
type sink struct {
	wire.UnimplementedCacheServer
	stuck  bool
	period func() uint32
}

func (s sink) Write(ctx context.Context, _ *wire.WriteRequest) (*wire.WriteResponse, error) {
	if s.stuck {
		<-ctx.Done()
	}
	response := &wire.WriteResponse{Incarnation: 1}
	if s.period != nil {
		response.Period = s.period()
	}
	return response, ctx.Err()
}

func TestAStuckNodeHoldsBoundedMemory(t *testing.T) {
	farm := rpctest.NewCluster(t, 1, 3)
	for i, member := range farm.Caches {
		farm.Serve(member, trust.RoleCache, rpc.Policy{wire.Cache_ServiceDesc.ServiceName: {trust.RoleUser}},
			func(s *grpc.Server) { wire.RegisterCacheServer(s, sink{stuck: i == 0}) })
	}
	client, err := NewClient(farm.Credential("ada", trust.RoleUser), farm.Caches, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for i := range maxAbandoned / baseWeight * 5 / 4 {
		var bundle content.Bundle
		blob := content.BytesBlob(fmt.Append(nil, i))
		bundle.Add(blob)
		if _, err := client.Upload(t.Context(), &bundle, []content.Ref{blob.Ref}); err != nil {
			t.Fatal(err)
		}
	}
	if held := client.latest.Load().all.nodes[0].abandoned.Load(); held == 0 || held > maxAbandoned+maxAbandoned/8 {
		t.Errorf("the stuck node holds %d bytes, and the bound is %d", held, maxAbandoned)
	}
}

func TestANodeThatHasLostTouchIsPassedOver(t *testing.T) {
	var running atomic.Uint32 // 0 once all disks are lost
	running.Store(1)
	c := rpctest.NewCluster(t, 1, 3)
	for i, member := range c.Caches {
		policy := rpc.Policy{wire.Cache_ServiceDesc.ServiceName: {trust.RoleUser}}
		c.Serve(member, trust.RoleCache, policy, func(s *grpc.Server) {
			wire.RegisterCacheServer(s, sink{period: func() uint32 { return []uint32{5, 7, 7}[i] * running.Load() }})
		})
	}
	client, err := NewClient(c.Credential("ada", trust.RoleUser), c.Caches, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for i := range 20 {
		var bundle content.Bundle
		blob := content.BytesBlob(fmt.Append(nil, i))
		bundle.Add(blob)
		upload, err := client.Upload(t.Context(), &bundle, []content.Ref{blob.Ref})
		if err != nil {
			t.Fatal(err)
		}
		if i > 0 && upload.Period() != 7 { // the first may hear that node before any other
			t.Errorf("upload %d has the receipts %v", i, upload.Receipts)
		}
	}
	running.Store(0)
	var bundle content.Bundle
	blob := content.BytesBlob([]byte("afresh"))
	bundle.Add(blob)
	if _, err := client.Upload(t.Context(), &bundle, []content.Ref{blob.Ref}); err != nil {
		t.Errorf("once the periods count from 0 again: %v", err)
	}
}

func TestALateNodeHasASayInThePeriod(t *testing.T) {
	c := rpctest.NewCluster(t, 1, 3)
	client, err := NewClient(c.Credential("ada", trust.RoleUser), c.Caches, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	nodes := client.latest.Load().serving.nodes
	stale, late := nodes[0], nodes[1]
	client.hearPeriod(late, 7)
	late.suspect.Store(true)
	if got := client.hearPeriod(stale, 5); got != 7 {
		t.Errorf("beside a late node of period 7, the period is %d", got)
	}
	late.named.Store(&namedPeriod{7, time.Now().Add(-periodLife)})
	if got := client.hearPeriod(stale, 0); got != 0 {
		t.Errorf("a node that has long been silent keeps the period at %d", got)
	}
}
