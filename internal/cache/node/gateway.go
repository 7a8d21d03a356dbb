package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/bucket"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

func openBucket(ctx context.Context, config *cluster.NodeConfig, fs vfs.FS) (*bucket.Store, error) {
	if disk.Exists(fs, config.Dir) {
		return nil, fmt.Errorf("%s was made without one, and its blobs cannot move to a bucket: "+
			"if this node has never been a member, give it an empty directory", config.Dir)
	}
	return bucket.Open(ctx, config.Bucket, config.Credential.Authority)
}

func (n *node) cutOff() bool {
	return n.bucket != nil && (!n.bucket.Healthy() || !n.tenancy.isConfirmed())
}

// awaitBucket returns nil once the node knows that it has the cluster's bucket, if it has any.
func (n *node) awaitBucket(ctx context.Context) error {
	if n.bucket == nil || n.tenancy.isConfirmed() {
		return nil
	}
	select {
	case <-n.tenancy.confirmed:
		return nil
	case <-ctx.Done():
	case <-time.After(recordingWait):
	}
	return status.Error(codes.Unavailable, "this cache node is new, and has yet to meet a peer with the same bucket")
}

// tendBucket does a gateway's background work, until ctx ends.
func (n *node) tendBucket(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { n.bucket.Run(ctx) })
	select {
	case <-n.tenancy.confirmed:
	case <-ctx.Done():
	}
	for known := false; ctx.Err() == nil; sleep(ctx, meetingRest) {
		n.tenancy.confirm() // again, since its anchor may have come late
		claims, members := n.cache.ExchangeClaims(ctx, n.bucket.ClaimName()), n.roster.Members()
		delete(claims, n.name)
		// Until a peer knows the new claim, the last one stays. Nobody would own it after the loss of this directory.
		if !known && (len(claims) > 0 || len(members.Caches) == 1) {
			known = true
			tasks.Go(func() { n.bucket.KeepClaim(ctx) })
		}
		if known {
			n.tenancy.meet(ctx, claims, members.Retired)
		}
	}
}

func (n *node) bucketPath() string {
	if n.bucket == nil {
		return ""
	}
	return n.bucket.Path()
}

// Locate implements wire.CachePeerServer.
func (n *node) Locate(ctx context.Context, request *wire.LocateRequest) (*wire.LocateResponse, error) {
	if n.bucket == nil {
		return &wire.LocateResponse{}, nil
	}
	if claim := request.GetClaim(); claim != "" {
		n.tenancy.hear(map[string]string{rpc.Caller(ctx).Name: claim})
	}
	response := &wire.LocateResponse{Bucket: n.bucket.Path(), Anchor: n.bucket.Anchor()}
	if n.tenancy.isConfirmed() { // until then it relies on nothing
		response.Claim = n.bucket.ClaimName()
	}
	return response, nil
}

// compareStores stops a node that has just started, if a running peer keeps blobs elsewhere.
// Neither would repair the other, and both would claim to be synced. It asks until a peer has agreed,
// and no longer, so that a wrong newcomer does not stop the nodes that are right.
func (n *node) compareStores(ctx context.Context, config *cluster.NodeConfig) error {
	for {
		peers := slices.DeleteFunc(slices.Clone(n.roster.Members().Caches), func(peer cluster.Member) bool { return peer.Name == config.Name })
		agreed, sure, err := n.askForStores(ctx, config, peers)
		if err != nil {
			return err
		}
		if agreed || len(peers) == 0 || n.bucket != nil && n.tenancy.veteran && n.bucket.HoldsOwnBlobs(ctx) {
			return n.confirmBucket(ctx, sure)
		}
		if !sleep(ctx, repair.Interval) {
			return nil
		}
	}
}

// confirmBucket follows the peers' consent. If none of them is sure, a node with an empty directory asks the ledger.
func (n *node) confirmBucket(ctx context.Context, sure bool) error {
	if n.bucket == nil || n.tenancy.isConfirmed() {
		return nil
	}
	for !sure && !n.tenancy.veteran {
		err := n.findLedgersAnchor(ctx)
		if errors.Is(err, bucket.ErrNoAnchor) {
			return cluster.BadBucket(n.tenancy.wrongBucket())
		} else if sure = err == nil; !sure && !sleep(ctx, repair.Interval) {
			return nil
		}
	}
	n.tenancy.confirm()
	return nil
}

// findLedgersAnchor returns bucket.ErrNoAnchor if the ledger has anchors, and the bucket none of them.
func (n *node) findLedgersAnchor(ctx context.Context) (err error) {
	select {
	case <-n.recorded:
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, anchor := range n.anchors {
		if err = n.bucket.FindAnchor(ctx, anchor); !errors.Is(err, bucket.ErrNoAnchor) {
			break
		}
	}
	return err
}

// askForStores reports whether enough peers agree. One will do if it is sure of its bucket, or if this node is new to
// the cluster or a veteran. Nodes that have lost their directories together may be wrong alike, so they need all.
func (n *node) askForStores(
	ctx context.Context, config *cluster.NodeConfig, peers []cluster.Member,
) (enough, sure bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	var isNew bool
	n.update(func(state *repair.State) { isNew = state.FirstStart })
	request := &wire.LocateRequest{}
	if n.bucket != nil { // so that a claim is known before it is written, and outlives this directory
		request.Claim, isNew = n.bucket.ClaimName(), isNew || n.tenancy.veteran
	}
	var agreed, vouched atomic.Bool
	var alike atomic.Int64
	questions, ctx := errgroup.WithContext(ctx)
	for _, peer := range peers {
		questions.Go(func() error {
			connection, err := rpc.Dial(config.Credential, peer, trust.RoleCache)
			if err != nil {
				return err
			}
			defer func() { go connection.Close() }() // gRPC waits seconds to take leave of a paused node
			theirs, _ := wire.NewCachePeerClient(connection).Locate(ctx, request, grpc.WaitForReady(true))
			if theirs == nil {
				return nil
			}
			if err := cluster.CheckSameBucket(peer.Name, theirs.GetBucket(), "this one", n.bucketPath()); err != nil {
				return err
			}
			if n.bucket != nil && !n.tenancy.isConfirmed() {
				err = n.bucket.FindAnchor(ctx, theirs.GetAnchor())
			}
			if errors.Is(err, bucket.ErrNoAnchor) {
				return cluster.BadBucket(fmt.Errorf("all cache nodes need the same, but %s has another of the name %s",
					peer.Name, n.bucketPath()))
			}
			if err == nil && (!cache.IsUnsure(theirs) || isNew || alike.Add(1) == int64(len(peers))) {
				agreed.Store(true)
				vouched.CompareAndSwap(false, !cache.IsUnsure(theirs))
			}
			return nil
		})
	}
	err := questions.Wait()
	return agreed.Load(), vouched.Load(), err
}
