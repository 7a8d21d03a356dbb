package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/bucket"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

func openBucket(ctx context.Context, config *cluster.NodeConfig, fs vfs.FS) (*bucket.Store, error) {
	if disk.Exists(fs, config.Dir) {
		return nil, fmt.Errorf("%s was made without one, and its blobs cannot move to a bucket: if this node has never been a member, delete that directory", config.Dir)
	}
	return bucket.Open(ctx, config.Bucket, config.Credential.Authority)
}

func (n *node) cutOff() bool { return n.bucket != nil && !n.bucket.Healthy() }

func (n *node) bucketPath() string {
	if n.bucket == nil {
		return ""
	}
	return n.bucket.Path()
}

// Locate implements wire.CachePeerServer.
func (n *node) Locate(context.Context, *wire.LocateRequest) (*wire.LocateResponse, error) {
	return &wire.LocateResponse{Bucket: n.bucketPath()}, nil
}

// compareStores stops a node that has just started, if a running peer keeps blobs elsewhere.
// Neither would repair the other, and both would claim to be synced. It asks until a peer has agreed,
// and no longer, so that a wrong newcomer does not stop the nodes that are right.
func (n *node) compareStores(ctx context.Context, config *cluster.NodeConfig) error {
	for {
		peers := slices.DeleteFunc(slices.Clone(n.roster.Members().Caches), func(peer cluster.Member) bool { return peer.Name == config.Name })
		if agreed, err := n.askForStores(ctx, config, peers); agreed || err != nil || len(peers) == 0 || !sleep(ctx, listPatience) {
			return err
		}
	}
}

func (n *node) askForStores(ctx context.Context, config *cluster.NodeConfig, peers []cluster.Member) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	var agreed atomic.Bool
	questions, ctx := errgroup.WithContext(ctx)
	for _, peer := range peers {
		questions.Go(func() error {
			connection, err := rpc.Dial(config.Credential, peer, trust.RoleCache)
			if err != nil {
				return err
			}
			defer func() { go connection.Close() }() // gRPC waits seconds to take leave of a paused node
			theirs, _ := wire.NewCachePeerClient(connection).Locate(ctx, &wire.LocateRequest{}, grpc.WaitForReady(true))
			if theirs == nil {
				return nil
			}
			agreed.Store(true) // unless there is an error
			return cluster.CheckSameBucket(peer.Name, theirs.GetBucket(), "this one", n.bucketPath())
		})
	}
	err := questions.Wait()
	return agreed.Load(), err
}
