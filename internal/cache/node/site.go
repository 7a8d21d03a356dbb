package node

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/maypok86/otter/v2"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	defaultSiteBytes = 2 << 30
	siteEntryBytes   = 200
)

var sitePolicy = rpc.Policy{wire.Cache_Read_FullMethodName: {trust.RoleUser, trust.RoleBuilder, trust.RoleGateway}}

// A siteCache keeps packed chunks in memory for readers who are far from the cache nodes, and fetches each once.
type siteCache struct {
	wire.UnimplementedCacheServer
	store  *cache.Client
	chunks *otter.Cache[chunkName, []byte]
}

// ServeSite runs a gateway's cache for its site, until ctx ends.
func ServeSite(ctx context.Context, config *cluster.NodeConfig, link *failover.Link, store *cache.Client) error {
	gate := rpc.OpenGate(config, link.Roster())
	options := append(boundUnsent(newBudget()),
		grpc.MaxRecvMsgSize(MaxRequestBytes), grpc.ForceServerCodecV2(sharingCodec{chunk.NewCodec()}))
	server, err := gate.NewServer(options, sitePolicy)
	if err != nil {
		return err
	}
	wire.RegisterCacheServer(server, &siteCache{store: store, chunks: otter.Must(&otter.Options[chunkName, []byte]{
		MaximumWeight: uint64(cmp.Or(config.CacheBytes, defaultSiteBytes)),
		Weigher:       func(_ chunkName, data []byte) uint32 { return uint32(siteEntryBytes + cap(data)) },
	})})
	listener, err := cluster.Listen(config.SiteListen)
	if err != nil { // not wrapped, or it would pass for the setting "listen"
		return fmt.Errorf(`setting "site_listen": %s`, err.Error())
	}
	var following sync.WaitGroup
	defer following.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(serving, server.Stop)
	following.Go(func() { enrol.FollowRevocations(serving, link, gate) })
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// Read implements wire.CacheServer. An empty chunk proves nothing.
func (s *siteCache) Read(ctx context.Context, request *wire.ReadRequest) (*wire.ReadResponse, error) {
	refs, ok := wire.UnpackRefs(request.GetDigests(), request.GetSizes())
	names := make([]chunkName, len(refs))
	for i, ref := range refs {
		names[i] = chunkName{ref, request.GetChunk()}
		ok = ok && chunk.Length(ref.Size, request.GetChunk()) > 0 && (len(refs) == 1 || !chunk.Large(ref.Size))
	}
	if !ok {
		return nil, errMalformed
	}
	// Others may wait for this call's fetch. None waits for a silent node, since each can ask for itself.
	ctx = content.InHaste(content.WithPresumption(context.WithoutCancel(ctx), new(content.Presumption)))
	found, err := s.chunks.BulkGet(ctx, names, otter.BulkLoaderFunc[chunkName, []byte](s.fetch))
	if err != nil {
		return nil, toStatus(err)
	}
	response := &wire.ReadResponse{Chunks: make([][]byte, len(names))}
	for i, name := range names {
		response.Chunks[i] = found[name]
	}
	return response, nil
}

func (s *siteCache) fetch(ctx context.Context, names []chunkName) (map[chunkName][]byte, error) {
	refs := make([]content.Ref, len(names))
	for i, name := range names {
		refs[i] = name.Ref
	}
	chunks, err := s.store.Chunks(ctx, refs, names[0].index)
	found := map[chunkName][]byte{}
	for i, data := range chunks {
		if len(data) > 0 {
			found[names[i]] = data
		}
	}
	return found, err
}
