// Package gateway is the node that serves the Remote Execution API, which Bazel and its like speak.
//
// A gateway holds nothing that cannot be asked for again, so any number may run, and any can finish another's
// operation. Blobs pass through to the cache nodes, and actions to the leader, as wants. Three rules keep a hit right:
//
//   - Only a builder's run makes an entry, and its identity covers the platform's image.
//   - No call is served without a recent outlook from the leader, which has the images, the revocations and an epoch.
//   - What is remembered of entries and blobs counts only in the epoch that was current before it was asked for.
//
// See journal/gateway.md.
package gateway

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/bazelbuild/remote-apis/build/bazel/semver"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// patience is how long a call is held for a leader, or for the cache. Bazel retries for only 3 s.
	patience = 60 * time.Second
	// maxBatchBytes leaves room for the digests in the 4 MiB that clients take in one message.
	maxBatchBytes   = 3 << 20
	maxMessageBytes = 16 << 20
	// streamWorkers spare calls the growth of a new stack. Most calls wait, for a round or for an action.
	streamWorkers = 2048
	// Windows that adapt would cost a ping for nearly every call.
	streamWindow, connectionWindow = 8 << 20, 32 << 20
	// ballastBytes are never touched. Each call leaves 5 KB of garbage, and each collection scans all those stacks.
	ballastBytes = 256 << 20
)

type gateway struct {
	repb.UnimplementedActionCacheServer
	repb.UnimplementedCapabilitiesServer
	repb.UnimplementedContentAddressableStorageServer
	repb.UnimplementedExecutionServer

	config      *cluster.NodeConfig
	link        *failover.Link
	lookout     *lookout
	blobs       *blobs
	results     *results
	invocations *invocations
	operations  *operations
	door        door
	decoders    chan *zstd.Decoder // that are idle
	streams     streams
	budget      *budget
	uploads     uploads
	hits, runs  atomic.Int64
}

// Run serves until ctx ends.
func Run(ctx context.Context, config *cluster.NodeConfig) error {
	watched, err := monitor.Start(config)
	if err != nil {
		return err
	}
	defer watched.Close()
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	listener, err := cluster.Listen(config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	g := &gateway{
		config: config, lookout: newLookout(), invocations: newInvocations(), operations: newOperations(),
		decoders: newDecoders(), budget: newBudget(),
	}
	if g.link, err = failover.FollowRoster(config.Credential, cluster.OpenRoster(config)); err != nil {
		return err
	}
	defer g.link.Close()
	refresh := func(ctx context.Context) error {
		if isCasual(ctx) {
			return nil
		}
		return g.link.Refresh(ctx, patience)
	}
	caches, err := cache.Follow(g.link.Credential(), g.link.Roster(), refresh, patience)
	if err != nil {
		return err
	}
	defer caches.Close()
	if err := g.certify(ctx); err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	if config.SiteListen != "" {
		if err := caches.ReadThrough(cluster.SiteCache{Name: config.Name, Address: config.SiteListen}); err != nil {
			return err
		}
		group.Go(func() error { return g.serveSite(ctx, refresh) })
	}
	g.remember(ctx, &store{caches, g.stale})
	server := g.newServer()
	watched.Watch(g)
	group.Go(func() error { return server.Serve(listener) })
	group.Go(func() error { return g.keepCertified(ctx) })
	group.Go(func() error { return g.lookout.follow(ctx, g.link, config.Address) })
	<-ctx.Done()
	server.Stop()
	return group.Wait()
}

// remember sets up the gateway's memory of blobs and results, which is emptied at the end of each epoch.
func (g *gateway) remember(ctx context.Context, store *store) {
	g.blobs = newBlobs(ctx, store, g.lookout)
	g.results = newResults(ctx, g.blobs, g.findActions)
	g.lookout.forget = func() {
		g.blobs.stamped.Clear()
		g.blobs.whole.Clear()
		g.blobs.recent.Clear()
		g.results.hits.Clear()
	}
}

// serveSite has its own way to the cache nodes, since the gateway's leads through it.
func (g *gateway) serveSite(ctx context.Context, refresh func(context.Context) error) error {
	caches, err := cache.Follow(g.link.Credential(), g.link.Roster(), refresh, patience)
	if err != nil {
		return err
	}
	defer caches.Close()
	return node.ServeSite(ctx, g.config, g.link, caches)
}

func (g *gateway) newServer() *grpc.Server {
	server := grpc.NewServer(
		grpc.Creds(g.door.credentials(g.budget)), grpc.UnaryInterceptor(g.unary), grpc.StreamInterceptor(g.stream),
		grpc.ForceServerCodecV2(holdingCodec{chunk.NewCodec()}),
		grpc.NumStreamWorkers(streamWorkers), grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindow), grpc.StaticConnWindowSize(connectionWindow),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: patience, Timeout: patience}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	repb.RegisterCapabilitiesServer(server, g)
	repb.RegisterActionCacheServer(server, g)
	server.RegisterService(g.storageService(), g)
	repb.RegisterExecutionServer(server, g)
	bytestream.RegisterByteStreamServer(server, g)
	wire.RegisterGoCacheServer(server, newGoCache(g.blobs))
	return server
}

func (g *gateway) unary(ctx context.Context, in any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if batch, uploads := in.(*repb.BatchUpdateBlobsRequest); uploads {
		held := holdingOf(ctx)
		held.set(int64(proto.Size(batch)))
		defer held.set(0)
	}
	if err := g.admit(ctx); err != nil {
		return nil, toStatus(err)
	}
	out, err := handle(ctx, in)
	return out, toStatus(err)
}

func (g *gateway) stream(
	srv any, call grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	if info.IsClientStream {
		upload := &meteredUpload{ServerStream: call, held: holdingOf(call.Context())}
		call = upload
		upload.held.set(streamWindow)
		defer upload.held.set(0)
	}
	if err := g.admit(call.Context()); err != nil {
		return toStatus(err)
	}
	user := trust.IdentityOf(callerOf(call.Context())).Name
	if err := g.streams.open(user); err != nil {
		return err
	}
	defer g.streams.close(user)
	return toStatus(handle(srv, guardedStream{call, g}))
}

// toStatus takes what has no code of its own for the cluster's trouble, after which a client tries again.
func toStatus(err error) error {
	if _, coded := status.FromError(err); coded {
		return err
	}
	code := codes.Unavailable
	if _, missing := errors.AsType[*content.MissingError](err); missing {
		code = codes.NotFound
	} else if errors.Is(err, cache.ErrFull) {
		return overloaded(err.Error())
	}
	return status.Error(code, err.Error())
}

func invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

// GetCapabilities implements repb.CapabilitiesServer.
func (*gateway) GetCapabilities(context.Context, *repb.GetCapabilitiesRequest) (*repb.ServerCapabilities, error) {
	functions := []repb.DigestFunction_Value{repb.DigestFunction_SHA256}
	compressors := []repb.Compressor_Value{repb.Compressor_ZSTD}
	anyPriority := &repb.PriorityCapabilities{
		Priorities: []*repb.PriorityCapabilities_PriorityRange{{MinPriority: math.MinInt32, MaxPriority: math.MaxInt32}},
	}
	return &repb.ServerCapabilities{
		CacheCapabilities: &repb.CacheCapabilities{
			DigestFunctions: functions, SupportedCompressors: compressors, SupportedBatchUpdateCompressors: compressors,
			ActionCacheUpdateCapabilities: &repb.ActionCacheUpdateCapabilities{},
			SymlinkAbsolutePathStrategy:   repb.SymlinkAbsolutePathStrategy_ALLOWED,
			MaxBatchTotalSizeBytes:        maxBatchBytes, MaxCasBlobSizeBytes: content.MaxBlobBytes,
			CachePriorityCapabilities: anyPriority,
		},
		ExecutionCapabilities: &repb.ExecutionCapabilities{
			DigestFunction: repb.DigestFunction_SHA256, DigestFunctions: functions, ExecEnabled: true,
			ExecutionPriorityCapabilities: anyPriority,
		},
		LowApiVersion: &semver.SemVer{Major: 2}, HighApiVersion: &semver.SemVer{Major: 2, Minor: 3},
	}, nil
}

// Unready implements monitor.Subject.
func (g *gateway) Unready() string {
	if time.Since(g.lookout.now().asked) > wire.OutlookLife {
		return "no leader answers"
	}
	return ""
}

// Report implements monitor.Subject.
func (g *gateway) Report(_ context.Context, scrape monitor.Scrape) {
	scrape.Counter("quarry_gateway_hits_total", "Results served from the trace.", float64(g.hits.Load()))
	scrape.Counter("quarry_gateway_wants_total", "Actions that the leader was asked to run.", float64(g.runs.Load()))
}
