package cache

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A plodder serves one request at a time, or none if it is stuck. It holds every blob of one byte.
type plodder struct {
	wire.UnimplementedCacheServer
	stuck    bool
	delay    time.Duration
	requests *atomic.Int64
	turn     sync.Mutex
}

func (p *plodder) work(ctx context.Context) error {
	p.requests.Add(1)
	if p.stuck {
		<-ctx.Done()
	}
	p.turn.Lock()
	defer p.turn.Unlock()
	if ctx.Err() == nil {
		time.Sleep(p.delay)
	}
	return ctx.Err()
}

func (p *plodder) Write(ctx context.Context, _ *wire.WriteRequest) (*wire.WriteResponse, error) {
	return &wire.WriteResponse{Incarnation: 1}, p.work(ctx)
}

func (p *plodder) Read(ctx context.Context, request *wire.ReadRequest) (*wire.ReadResponse, error) {
	response := &wire.ReadResponse{Intact: true}
	for i := range 256 {
		if data := []byte{byte(i)}; content.Sum(data) == wire.ToDigest(request.GetDigests()) {
			response.Chunks = [][]byte{data}
		}
	}
	return response, p.work(ctx)
}

// plodders starts six nodes, of which the first few are stuck, and returns a maker of clients.
func plodders(t *testing.T, stuck int, delay time.Duration) (newClient func() *Client, requests *atomic.Int64) {
	farm, requests := rpctest.NewCluster(t, 1, 6), new(atomic.Int64)
	for i, member := range farm.Caches {
		farm.Serve(member, trust.RoleCache, rpc.Policy{wire.Cache_ServiceDesc.ServiceName: {trust.RoleUser}}, func(s *grpc.Server) {
			wire.RegisterCacheServer(s, &plodder{stuck: i < stuck, delay: delay, requests: requests})
		})
	}
	return func() *Client {
		client, err := NewClient(farm.Credential("ada", trust.RoleUser), farm.Caches, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(client.Close)
		return client
	}, requests
}

var operations = map[string]struct {
	requests int64 // that it needs
	do       func(context.Context, *Client, *content.Blob) error
}{
	"write": {2, func(ctx context.Context, c *Client, blob *content.Blob) error {
		var bundle content.Bundle
		bundle.Add(blob)
		_, err := c.Upload(ctx, &bundle, []content.Ref{blob.Ref})
		return err
	}},
	"read": {1, func(ctx context.Context, c *Client, blob *content.Blob) error {
		return c.Copy(ctx, blob.Ref, io.Discard)
	}},
}

func TestBusyNodesAreNotGivenMoreWork(t *testing.T) {
	const clients, each = 4, 64
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			newClient, requests := plodders(t, 0, 20*time.Millisecond)
			var calls errgroup.Group
			for c := range clients {
				client := newClient()
				for i := range each {
					calls.Go(func() error { return operation.do(t.Context(), client, content.BytesBlob([]byte{byte(c*each + i)})) })
				}
			}
			if err := calls.Wait(); err != nil {
				t.Fatal(err)
			}
			mean := float64(requests.Load()) / (clients * each)
			if t.Logf("%.2f requests a blob", mean); mean >= float64(operation.requests+1) {
				t.Errorf("%d would do", operation.requests)
			}
		})
	}
}

func TestTwoStuckNodesAreGotRound(t *testing.T) {
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			newClient, _ := plodders(t, 2, 0)
			client := newClient()
			for i := range 256 {
				if err := operation.do(t.Context(), client, content.BytesBlob([]byte{byte(i)})); err != nil {
					t.Fatal(err)
				}
			}
			if !client.latest.Load().all.nodes[0].suspect.Load() || !client.latest.Load().all.nodes[1].suspect.Load() {
				t.Error("later calls would wait for a stuck node again")
			}
		})
	}
}
