package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// crowd has a new connection begin writes of that size, enough to fill a node, whose bytes never come.
// It returns what a small write on that connection then gives.
func crowd(ctx context.Context, t *testing.T, f *farm, size int64) error {
	return crowdOn(ctx, t, f.Dial(f.Credential("slow", trust.RoleUser), f.Caches[0], trust.RoleCache), size)
}

func crowdOn(ctx context.Context, t *testing.T, connection *grpc.ClientConn, size int64) error {
	for range node.MaxTransitBytes / size {
		_, err := connection.NewStream(chunk.Announce(ctx, []int64{size}), &grpc.StreamDesc{ClientStreams: true}, wire.Cache_Write_FullMethodName, grpc.WaitForReady(true))
		check(t, err)
	}
	_, err := wire.NewCacheClient(connection).Write(ctx, &wire.WriteRequest{})
	return err
}

func TestWaitingBehindSmallWritesInTransitIsProgress(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	slow, finish := context.WithCancel(t.Context())
	defer finish()
	for range 2 { // each gets half of the room
		if err := crowd(slow, t, f, chunk.UnannouncedBytes); !errors.Is(err, chunk.ErrTransitFull) {
			t.Fatalf("one more write gave %v", err)
		}
	}
	crowdKeptRoom(slow, t, f)
	if _, err := f.nodes[0].put([]byte("from a third")); !errors.Is(err, chunk.ErrTransitFull) {
		t.Fatalf("another connection's write gave %v", err)
	}
	defer time.AfterFunc(hasty+2*time.Second, finish).Stop()
	newTree(noise(1, 100)).upload(t, f.client(hasty))
}

func TestSlowUploadersLeaveRoomInTransitForOthers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		uploaders int
		tree      tree
	}{
		"a batch, behind dozens":   {32, newTree(files(1, 8, chunk.Bytes/8)...)},
		"a batch, behind hundreds": {node.MaxTransitBytes / node.MaxRequestBytes, newTree(files(1, 8, chunk.Bytes/8)...)},
		"a file, behind hundreds":  {node.MaxTransitBytes / node.MaxRequestBytes, newTree(noise(1, 100))},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 1)
			for range c.uploaders {
				_ = crowd(t.Context(), t, f, node.MaxRequestBytes)
			}
			ctx, cancel := context.WithTimeout(t.Context(), patient)
			defer cancel()
			_, err := f.client(patient).Upload(ctx, c.tree.bundle, []content.Ref{c.tree.root})
			check(t, err)
		})
	}
}
