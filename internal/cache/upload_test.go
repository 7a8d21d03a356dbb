package cache

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A loneNode is a whole cache, in which all trees are marked. It notes its calls.
type loneNode struct {
	wire.UnimplementedCacheServer
	held *content.Bundle

	mu    sync.Mutex
	calls []string
}

func (n *loneNode) note(call string, blobs int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.calls = append(n.calls, fmt.Sprint(call, blobs))
}

func (n *loneNode) Has(_ context.Context, request *wire.HasRequest) (*wire.HasResponse, error) {
	response := &wire.HasResponse{Incarnation: 1}
	digests, _ := wire.UnpackDigests(request.GetDigests())
	for _, digest := range digests {
		size, _, held := n.held.Peek(digest)
		if !held {
			size = -1
		}
		response.Sizes = append(response.Sizes, size)
	}
	if request.GetMarked() {
		n.note("marks ", len(digests))
	} else if request.GetUploading() {
		n.note("has ", len(digests))
	}
	return response, nil
}

func (n *loneNode) Write(_ context.Context, request *wire.WriteRequest) (*wire.WriteResponse, error) {
	n.note("write ", len(request.GetBlobs()))
	digests, _ := wire.UnpackDigests(request.GetDigests())
	for i, digest := range digests {
		n.held.Add(&content.Blob{Ref: content.Ref{Digest: digest, Size: request.GetSizes()[i]}})
	}
	return &wire.WriteResponse{Incarnation: 1}, nil
}

// checkout has three levels of directories: 1, 10 and 100. Each of the last has 100 files, and the first file an edit.
func checkout(edit string) (*content.Bundle, content.Ref) {
	bundle, level := new(content.Bundle), []content.Node(nil)
	for i := range 10_000 {
		blob := content.BytesBlob(fmt.Append(nil, i, edit))
		bundle.Add(blob)
		level, edit = append(level, content.File(blob.Ref, false)), ""
	}
	for _, width := range []int{100, 10, 10} {
		var above []content.Node
		for ; len(level) > 0; level = level[width:] {
			entries := make([]content.Entry, width)
			for i := range entries {
				entries[i] = content.Entry{Name: fmt.Sprintf("%03d", i), Node: level[i]}
			}
			directory := content.NewDirectory(entries)
			bundle.Add(directory.Blob())
			above = append(above, directory.Node())
		}
		level = above
	}
	return bundle, level[0].Ref
}

// The round trip is that of loopback, which says nothing of how much a link carries.
func TestAnUploadAsksOnlyAboutWhatIsNearItsChanges(t *testing.T) {
	for edit, calls := range map[string]string{"": "[marks 11]", "an edit": "[marks 11 marks 10 has 103 write 4]"} {
		farm, node := rpctest.NewCluster(t, 1, 1), new(loneNode)
		node.held, _ = checkout("")
		farm.Serve(farm.Caches[0], trust.RoleCache, rpc.Policy{wire.Cache_ServiceDesc.ServiceName: {trust.RoleUser}},
			func(s *grpc.Server) { wire.RegisterCacheServer(s, node) })
		client, err := NewClient(farm.Credential("ada", trust.RoleUser), farm.Caches, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		if err := client.Reachable(t.Context()); err != nil {
			t.Fatal(err)
		}
		bundle, root := checkout(edit)
		if _, err := client.Upload(content.Urgently(t.Context()), bundle, []content.Ref{root}); err != nil {
			t.Fatal(err)
		}
		if fmt.Sprint(node.calls) != calls {
			t.Errorf("with %q, the calls were %v", edit, node.calls)
		}
	}
}
