package node

import (
	"cmp"
	"context"
	"fmt"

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
// Neither would repair the other, and both would claim to be synced.
func (n *node) compareStores(ctx context.Context, config *cluster.NodeConfig) error {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	questions, ctx := errgroup.WithContext(ctx)
	for _, peer := range n.roster.Members().Caches {
		if peer.Name == config.Name {
			continue
		}
		questions.Go(func() error {
			connection, err := rpc.Dial(config.Credential, peer, trust.RoleCache)
			if err != nil {
				return err
			}
			defer func() { go connection.Close() }() // gRPC waits seconds to take leave of a paused node
			theirs, _ := wire.NewCachePeerClient(connection).Locate(ctx, &wire.LocateRequest{}, grpc.WaitForReady(true))
			if theirs == nil || theirs.GetBucket() == n.bucketPath() {
				return nil
			}
			return cluster.BadBucket(fmt.Errorf("all cache nodes need the same, but %s has %s and this one has %s",
				peer.Name, cmp.Or(theirs.GetBucket(), "none"), cmp.Or(n.bucketPath(), "none")))
		})
	}
	return questions.Wait()
}
