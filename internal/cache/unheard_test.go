package cache

import (
	"context"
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
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if err := client.Reachable(ctx); err != nil {
				t.Fatal(err)
			}
			c.fault(link)
			blob, bundle := content.BytesBlob(make([]byte, 10_000)), new(content.Bundle)
			bundle.Add(blob)
			if _, err := client.Upload(content.InHaste(ctx), bundle, []content.Ref{blob.Ref}); !errors.Is(err, c.want) || ctx.Err() != nil {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}
