package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestWaitingBehindSmallWritesInTransitIsProgress(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	connection := f.Dial(f.Credential("slow", trust.RoleUser), f.Caches[0], trust.RoleCache)
	slow, finish := context.WithCancel(chunk.Announce(t.Context(), []int64{node.MaxRequestBytes}))
	defer finish()
	eventually(t, "a write is turned away", func() bool {
		for range node.MaxTransitBytes / node.MaxRequestBytes {
			_, err := connection.NewStream(slow, &grpc.StreamDesc{ClientStreams: true}, wire.Cache_Write_FullMethodName)
			check(t, err)
		}
		_, err := wire.NewCacheClient(connection).Write(t.Context(), &wire.WriteRequest{})
		return errors.Is(err, chunk.ErrTransitFull)
	})
	defer time.AfterFunc(hasty+2*time.Second, finish).Stop()
	newTree(noise(1, 100)).upload(t, f.client(hasty))
}
