// Package cache is the client of the cache nodes: the cluster's content.Store.
//
// A blob is sent to two nodes and is durable once both have synced it; repair adds
// a third copy. Another node stands in for one that is dead, paused or much slower
// than the blob's other owners; when all are busy, the client waits. Every byte is
// checked against its digest, and nothing is remembered about blobs: only how fast
// the nodes have been.
//
// The decisions are in package quorum. This package carries them out.
package cache

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/placement"
	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/cluster"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Client is safe for concurrent use.
type Client struct {
	nodes    []*node
	table    placement.Table
	patience time.Duration
	partial  bool            // nodes leaves one out, so a synced node's no proves less
	spread   int             // so that the readers of a popular blob start at different owners
	alive    context.Context // ends at Close
	close    context.CancelFunc
}

var _ content.Store = (*Client)(nil)

type node struct {
	wire.CacheClient
	name       string
	connection *grpc.ClientConn
	suspect    atomic.Bool  // its last request was late, or failed
	abandoned  atomic.Int64 // the weight of its requests that nobody waits for any more
	paces      [quorum.Find + 1]pace
	streams    chan struct{} // a slot for each large blob being sent
}

// NewClient starts to connect to the cache nodes. Its calls give up with
// content.ErrUnavailable after patience without progress, or never if that is 0.
func NewClient(credential trust.Credential, caches []cluster.Member, patience time.Duration) (*Client, error) {
	if len(caches) == 0 {
		return nil, errors.New("the cluster has no cache nodes")
	}
	c := &Client{patience: patience, spread: int(rand.Int32())}
	c.alive, c.close = context.WithCancel(context.Background())
	names := make([]string, len(caches))
	for i, member := range caches {
		connection, err := rpc.Dial(credential, member, trust.RoleCache)
		if err != nil {
			c.Close()
			return nil, err
		}
		connection.Connect() // the handshake overlaps the caller's hashing
		names[i] = member.Name
		c.nodes = append(c.nodes, &node{
			CacheClient: wire.NewCacheClient(connection), name: member.Name, connection: connection,
			streams: make(chan struct{}, streamsPerNode),
		})
	}
	c.table = placement.New(names)
	return c, nil
}

// NewPeerClient is NewClient for a cache node that reads from all the others. It
// waits for the last of them, which may hold the only copy that is left.
func NewPeerClient(credential trust.Credential, peers []cluster.Member, patience time.Duration) (*Client, error) {
	c, err := NewClient(credential, peers, patience)
	if err == nil {
		c.partial = true
	}
	return c, err
}

// suspects returns the nodes that a new round should not count on. If most
// nodes look bad, going round them would only add to their load.
func (c *Client) suspects() (indexes []int) {
	for i, n := range c.nodes {
		if n.suspect.Load() {
			indexes = append(indexes, i)
		}
	}
	if len(indexes) > max(len(c.nodes)/2, placement.Owners-1) {
		return nil
	}
	return indexes
}

// Close ends every call.
func (c *Client) Close() {
	c.close()
	for _, n := range c.nodes {
		go n.connection.Close() // gRPC waits seconds to take leave of a paused node
	}
}
