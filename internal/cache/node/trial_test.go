package node_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// tryWriting sends so many bytes in a trial, however long that takes. It returns io.EOF if the connection has passed.
func tryWriting(ctx context.Context, client wire.CacheClient, bytes int) error {
	call, err := client.TryLink(ctx, grpc.WaitForReady(true))
	if err == nil {
		err = errors.Join(call.Send(&wire.TryLinkRequest{Padding: make([]byte, bytes)}), call.CloseSend())
	}
	if err == nil {
		_, err = call.Recv()
	}
	return err
}

// crowdKeptRoom fills the room that is kept for quick links with writes whose bytes never come.
func crowdKeptRoom(ctx context.Context, t *testing.T, f *farm) {
	for range node.KeptBytes / node.MaxRequestBytes {
		connection := f.Dial(f.Credential("quick", trust.RoleUser), f.Caches[0], trust.RoleCache)
		eventually(t, "a trial is passed", func() bool {
			return errors.Is(tryWriting(ctx, wire.NewCacheClient(connection), chunk.Bytes), io.EOF)
		})
		_ = crowdOn(ctx, t, connection, node.MaxRequestBytes)
	}
}

func TestALargeWritePassesSlowUploadersThatHaveEverySlot(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 1), newTree(noise(2, chunk.Bytes+1))
	dawdle(t, f, node.MaxStreams/2, 2)
	eventually(t, "every slot is taken", func() bool { return f.nodes[0].largeBegun.Load() >= node.MaxStreams })
	ctx, cancel := context.WithTimeout(t.Context(), patient)
	defer cancel()
	_, err := f.client(patient).Upload(ctx, tr.bundle, []content.Ref{tr.root})
	check(t, err)
}

func TestAReadPassesSlowReadersThatHaveAllTheRoom(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 1), newTree(noise(1, chunk.Bytes), noise(2, 3*chunk.Bytes))
	tr.upload(t, f.client(patient))
	// Each of these takes the room of a largest answer, and little memory, since only its first blob is there.
	absent := content.Ref{Digest: content.Sum([]byte("absent")), Size: chunk.Bytes}
	refs := slices.Repeat([]content.Ref{absent}, node.MaxReadBytes/chunk.Bytes)
	refs[0] = tr.refs[0]
	digests, sizes := wire.PackRefs(refs)
	const readers = node.MaxTransitBytes / node.MaxReadBytes
	m := f.nodes[0]
	m.trickles.Store(true)
	for range readers {
		slow := wire.NewCacheClient(f.Dial(f.Credential("slow", trust.RoleUser), f.Caches[0], trust.RoleCache))
		go func() {
			_, _ = slow.Read(t.Context(), &wire.ReadRequest{Digests: digests, Sizes: sizes}, grpc.WaitForReady(true))
		}()
	}
	eventually(t, "all the room is taken", func() bool { return m.trickling.Load() >= readers })
	m.trickles.Store(false)

	viewer, err := cache.NewClient(f.Credential("eve", trust.RoleViewer), f.Caches, patient)
	check(t, err)
	defer viewer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patient)
	defer cancel()
	check(t, viewer.Copy(ctx, tr.refs[1], io.Discard))
}

func TestASlowLinkOrAShortTrialDoesNotPass(t *testing.T) {
	t.Parallel()
	m := newFarm(t, 1).nodes[0]
	if err := tryWriting(t.Context(), m.direct, chunk.Bytes-1); status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("less than a chunk gave %v", err)
	}
	m.slow.Store(true)
	if err := tryWriting(t.Context(), m.direct, chunk.Bytes); status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("a slow link gave %v", err)
	}
}
