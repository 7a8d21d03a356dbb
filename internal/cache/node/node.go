// Package node is a cache node: it serves a disk.Store, keeps it whole by
// following its peers, and hosts the ledger's witness. With a bucket in the
// disk's place it is a gateway, which has nothing to repair.
//
// Every start is a new incarnation, so an old disk is the same case as an empty
// one. A node serves reads at once. It gives receipts, and begins to repair, only
// after a scheduler's probe shows that the ledger has this incarnation.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/bucket"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

// peerPatience is how long a proof or a relayed read goes on without progress. It outlasts the restart of a peer.
const peerPatience = 30 * time.Second

var policy = rpc.Policy{
	wire.Cache_ServiceDesc.ServiceName: {
		trust.RoleUser, trust.RoleAdmin, trust.RoleBuilder, trust.RoleGateway, trust.RoleScheduler, trust.RoleCache,
	},
	wire.CacheKeeper_ServiceDesc.ServiceName: {trust.RoleScheduler},
	wire.CachePeer_ServiceDesc.ServiceName:   {trust.RoleCache},
}

type node struct {
	revived   atomic.Bool               // see noteCopied
	hasShed   atomic.Bool               // since the last collection
	cramped   atomic.Bool               // repair has lacked room since the last collection
	crampedAt atomic.Pointer[time.Time] // when it last did
	unnoted   atomic.Bool               // see noteUnharmed
	tallied   atomic.Bool               // see checkTally
	lacked    atomic.Uint64             // the tally that the disk started behind
	unshared  atomic.Bool               // see shareArrival
	daysLeft  atomic.Int32              // see forecastRoom

	wire.UnimplementedCacheServer
	wire.UnimplementedCacheKeeperServer
	wire.UnimplementedCachePeerServer

	roster        *cluster.Roster
	blobs         storage.Store // one of the next two
	store         *disk.Store
	bucket        *bucket.Store
	tenancy       *tenancy       // of bucket
	lister        *repair.Lister // of store
	ledgers       *ledgers
	accounts      *accounts
	harms         chan struct{} // see harm
	sparings      chan sparing  // for collect
	cache         *cache.Client // of all cache nodes, this one too
	held, relayed *sharedChunks // from its own disk, and from other nodes
	name          string
	witness       *witness.Server
	vouches       atomic.Bool // the witness has said so, and need not be asked again while it syncs
	diskUsage     func() (vfs.DiskUsage, error)
	incarnation   uint64
	recorded      chan struct{} // closed once the ledger has incarnation
	anchors       []string      // the ledger's, from then on
	streams       *streams
	uploads       uploads
	suggestions   chan *content.Upload // of trees to mark

	mu       sync.Mutex
	state    repair.State
	revision uint64 // of the list that state.Plan is for
}

// Run serves until ctx ends. If the disk's index breaks, it begins again as a new incarnation.
func Run(ctx context.Context, config *cluster.NodeConfig) error {
	for {
		listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", config.Listen)
		if err != nil {
			return err
		}
		if err := Serve(ctx, config, vfs.Default, listener); !errors.Is(err, disk.ErrBroken) || !sleep(ctx, time.Second) {
			return err
		}
	}
}

// Serve is Run on a given file system and listener, which it closes.
func Serve(ctx context.Context, config *cluster.NodeConfig, fs vfs.FS, listener net.Listener) error {
	defer listener.Close()
	watched, err := monitor.Start(config)
	if err != nil {
		return err
	}
	defer watched.Close()
	if config.Find(trust.RoleCache, config.Name) == nil {
		return fmt.Errorf("%s is not among the cluster's cache nodes", config.Name)
	}
	host := provenance.OpenHost(config.Credential, config.Dir)
	defer host.Close()
	owner, err := claimDirectory(fs, config, host)
	if err != nil {
		return err
	}
	arrived, err := readArrival(fs, config.Dir)
	if err != nil {
		return err
	}
	if owner.takenFrom != "" {
		arrived = arrived.again(fs, config.Dir, owner.takenFrom)
	}
	roster := cluster.OpenRoster(config)
	link, err := failover.FollowRoster(config.Credential, roster)
	if err != nil {
		return err
	}
	defer link.Close()
	n := &node{
		incarnation: max(rand.Uint64(), 1), recorded: make(chan struct{}), streams: newStreams(),
		roster: roster, name: config.Name,
		held: newSharedChunks(), relayed: newSharedChunks(), sparings: make(chan sparing),
		suggestions: make(chan *content.Upload, suggestionBacklog),
		diskUsage:   func() (vfs.DiskUsage, error) { return fs.GetDiskUsage(config.Dir) },
	}
	// An old list can only make a blob look missing, which costs a mark or a detour.
	if n.cache, err = cache.Follow(config.Credential, roster, func(context.Context) error { return nil }, peerPatience); err != nil {
		return err
	}
	defer n.cache.Close()
	var upkeep func(context.Context)
	if config.Bucket != (cluster.Bucket{}) {
		if n.bucket, err = openBucket(ctx, config, fs); err != nil {
			return cluster.BadBucket(err)
		}
		if n.tenancy, err = openTenancy(ctx, n.bucket, fs, config, host); err != nil {
			return cluster.BadBucket(err)
		}
		n.blobs, upkeep = n.bucket, n.tendBucket
		if n.state.Period, err = n.bucket.FirstPeriod(ctx); err != nil {
			return cluster.BadBucket(err)
		}
	} else {
		if n.store, err = disk.Open(fs, config.Dir); err != nil {
			return err
		}
		defer n.store.Close()
		n.lister = repair.NewLister(n.store, config.Name)
		n.blobs, upkeep, n.state.Period = &diskStore{n.store}, n.tendDisk, n.store.Period()
	}
	owner.save(fs, config.Dir)
	n.accounts = openAccounts(fs, config.Dir, n.room)
	defer n.accounts.log.Close()
	if n.ledgers, err = openLedgers(fs, config.Dir, owner.Cluster, owner.Bucket); err != nil {
		return err
	}
	n.witness, err = witness.Open(fs, fs.PathJoin(config.Dir, witness.Dir), host, n.incarnation)
	if err != nil {
		return err
	}
	defer n.witness.Close()
	if n.store != nil {
		n.recall(fs, config.Dir, host)
		n.unshared.Store(arrived != nil)
		defer n.remember()
	}
	calls, counting := countCalls()
	options := append(slices.Concat(boundTransit(), boundUnsent(newBudget()), watchCalls()),
		counting, rpc.PingSeldom(), grpc.ForceServerCodecV2(sharingCodec{chunk.NewCodec()}))
	gate := rpc.OpenGate(config, roster)
	server, err := gate.NewServer(options, policy, witness.Policy)
	if err != nil {
		return err
	}
	wire.RegisterCacheServer(server, n)
	wire.RegisterCacheKeeperServer(server, n)
	wire.RegisterCachePeerServer(server, n)
	n.witness.Members = roster.Members
	n.witness.Register(server)
	watched.Watch(n, calls)

	tasks, ctx := errgroup.WithContext(ctx)
	n.uploads.alive, n.uploads.byName = ctx, map[uploadName]*upload{}
	members, plan := n.adoptMembers()
	tasks.Go(func() error { return n.followMembers(ctx, config, members, plan) })
	tasks.Go(func() error { enrol.FollowRevocations(ctx, link, gate); return nil })
	tasks.Go(func() error { return n.compareStores(ctx, config) })
	tasks.Go(func() error { n.proveSuggestions(ctx); return nil })
	tasks.Go(func() error { upkeep(ctx); return nil })
	tasks.Go(func() error { n.accounts.keepSaved(ctx); return nil })
	if n.store != nil {
		tasks.Go(func() error { return n.watchIndex(ctx) })
	}
	tasks.Go(func() error { n.collect(ctx, owner.HeldUntil, arrived); return nil })
	tasks.Go(func() error {
		<-ctx.Done()
		server.Stop()
		server.GracefulStop() // waits for the handlers, which use the store
		n.uploads.writes.Wait()
		return nil
	})
	tasks.Go(func() error {
		if err := server.Serve(listener); ctx.Err() == nil {
			return err
		}
		return nil
	})
	if err = tasks.Wait(); errors.Is(err, errRemoved) {
		slog.Info("stopping, and its data may be deleted", "cause", err)
		return nil
	}
	return err
}

// Probe implements wire.CacheKeeperServer.
func (n *node) Probe(_ context.Context, request *wire.ProbeRequest) (*wire.ProbeResponse, error) {
	response := &wire.ProbeResponse{Incarnation: n.incarnation, Full: n.blobs.Full(), Bucket: n.bucket != nil, CutOff: n.cutOff(), WitnessWaits: n.witnessLacks(), Losses: n.blobs.Losses()}
	response.Protocol = version.Protocol
	horizon := content.Period(request.GetHorizon())
	if ledger := request.GetLedger(); ledger != 0 && !n.ledgers.admits(ledger) {
		horizon = 0
	}
	response.OtherLedger = n.ledgers.servesStranger()
	if n.store != nil {
		n.checkTally(request)
	} else if claim := request.GetClaim(); claim != "" && claim != n.bucket.ClaimName() {
		n.tenancy.tell(claim)
	}
	if n.store != nil && (request.GetHorizon() > 0 || request.GetRecordedIncarnation() != 0) { // a leader's word
		n.store.Date(content.Period(request.GetPeriod()))
	}
	n.update(func(state *repair.State) {
		state.Hear(content.Period(request.GetPeriod()), horizon)
		if n.bucket != nil {
			n.bucket.Hear(state.Period)
		}
		// Under an older list, the node would miss the peers that have its blobs' other copies.
		planned := n.revision >= request.GetRevision()
		if request.GetRecordedIncarnation() == n.incarnation && planned && !state.Recorded {
			state.Recorded, state.FirstStart = true, request.GetFirstStart()
			n.anchors = request.GetAnchors()
			close(n.recorded)
		}
		response.Period = uint32(state.Period)
		response.Revision, response.Settled, response.RecoveringPeers = n.revision, state.Settled(), state.RecoveringPeers()
	})
	if usage, err := n.diskUsage(); err == nil {
		response.DiskSize, response.DiskAvailable = int64(usage.TotalBytes), int64(usage.AvailBytes)
	}
	response.BucketPath, response.LacksRoom = n.bucketPath(), n.lacksRoom()
	response.NearlyFull, response.DaysLeft = n.nearlyFull(), n.daysLeft.Load()
	refused, takesOthers := n.accounts.refused()
	response.RefusedUsers, response.TakesOthers = wire.FromNames(refused), takesOthers
	response.WritesFail = n.store != nil && n.store.Failing()
	response.Synced, response.Intact = n.synced(), n.intact()
	if n.bucket != nil && n.tenancy.isConfirmed() {
		response.Anchor, response.Claim = n.bucket.Anchor(), n.bucket.ClaimName()
	}
	return response, nil
}

func (n *node) update(change func(*repair.State)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.state)
}

// witnessLacks reports whether the node is one of the ledger's witnesses, and has yet to be refilled.
func (n *node) witnessLacks() bool {
	if !n.vouches.Load() && n.witness.Vouches() {
		n.vouches.Store(true)
	}
	return !n.vouches.Load() && slices.Contains(n.roster.Members().Explicit().Witnesses, n.name)
}

func (n *node) synced() bool {
	return n.hasAllBlobs() && !n.witnessLacks() && !n.unnoted.Load() && !n.unshared.Load()
}

func (n *node) hasAllBlobs() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.bucket != nil {
		return n.state.Recorded && !n.cutOff()
	}
	return n.state.Synced(time.Now(), n.store.DamagedCount())
}

// intact reports whether a reader may rely on the node's no. A gateway has nothing to lose.
func (n *node) intact() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.bucket != nil || n.state.Intact(n.store.DamagedCount())
}

// sleep reports whether ctx is still alive after the wait.
func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
