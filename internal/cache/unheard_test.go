package cache

import (
	"context"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A sluggish node says that it gets no further, for longer than a call in haste waits for a silent one.
type sluggish struct{ restarted }

func (sluggish) Write(context.Context, *wire.WriteRequest) (*wire.WriteResponse, error) {
	time.Sleep(2 * hastyPatience)
	return &wire.WriteResponse{}, nil
}

func (sluggish) Pulse(stream grpc.BidiStreamingServer[wire.PulseRequest, wire.PulseResponse]) (err error) {
	for ; err == nil; time.Sleep(chunk.PulseInterval) {
		err = stream.Send(&wire.PulseResponse{Stalled: time.Hour.Microseconds()})
	}
	return err
}

func reachSluggish(ctx context.Context, t *testing.T) (*Client, *rpctest.Wire) {
	cluster := rpctest.NewCluster(t, 1, 1)
	member := cluster.Caches[0]
	cluster.Serve(member, trust.RoleCache, rpc.Policy{wire.Cache_ServiceDesc.ServiceName: {trust.RoleUser}},
		func(s *grpc.Server) { wire.RegisterCacheServer(s, sluggish{}) })
	link := rpctest.NewWire(t, member.Address)
	cluster.Caches[0].Address = link.Address
	client, err := NewClient(cluster.Credential("ada", trust.RoleUser), cluster.Caches, 0) // which never gives up
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	if err := client.Reachable(ctx); err != nil {
		t.Fatal(err)
	}
	return client, link
}

func TestACallInHasteWaitsForASlowNodeButNotForOneOutOfReach(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault func(*rpctest.Wire)
		want  error
	}{
		"slow":               {func(*rpctest.Wire) {}, nil},
		"cut off":            {func(w *rpctest.Wire) { w.Caller.DropOver(0) }, content.ErrUnavailable},
		"only small packets": {func(w *rpctest.Wire) { w.Caller.DropOver(1400) }, content.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			client, link := reachSluggish(ctx, t)
			c.fault(link)
			noise := make([]byte, 10_000)
			_, _ = rand.Read(noise)
			blob, bundle := content.BytesBlob(noise), new(content.Bundle)
			bundle.Add(blob)
			if _, err := client.Upload(content.InHaste(ctx), bundle, []content.Ref{blob.Ref}); !errors.Is(err, c.want) || ctx.Err() != nil {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestALinkThatDropsPacketsIsBad(t *testing.T) {
	t.Parallel()
	// The kernel's word lasts only until the connection is dropped, so a test that was starved meanwhile tries again.
	for range 10 {
		client, link := reachSluggish(t.Context(), t)
		link.Caller.DropOver(0)
		go func() { _ = client.Reachable(t.Context()) }()
		for range 100 {
			if time.Sleep(100 * time.Millisecond); client.HasBadLink() {
				return
			}
		}
	}
	t.Error("the link never counted as bad")
}
