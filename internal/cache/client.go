// Package cache is the client of the cache nodes: the cluster's content.Store.
//
// A blob is sent to two nodes, of two zones if the cluster is zoned, and is durable once both have synced it.
// Repair adds a third copy. Another node stands in for one that is dead, paused or much slower
// than the blob's other owners; when all are busy, the client waits. Every byte is
// checked against its digest, and nothing is remembered about blobs: only how fast
// the nodes have been, and the period that each last named.
//
// Where the nodes are gateways to one bucket, a blob is sent to one of them.
//
// The decisions are in package quorum. This package carries them out.
package cache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

var errClosed = fmt.Errorf("%w: the client is closed", content.ErrUnavailable)

// A Client is safe for concurrent use.
type Client struct {
	credential trust.Credential
	roster     *cluster.Roster
	refresh    func(context.Context) error
	patience   time.Duration
	partial    bool            // the roster leaves one out, so an intact node's no proves less
	spread     int             // so that the readers of a popular blob start at different owners
	alive      context.Context // ends at Close
	close      context.CancelFunc
	site       *site         // or nil
	far        time.Duration // see farRoundTrip

	gateways  atomic.Bool             // a node has said that they share a bucket
	quickest  atomic.Pointer[[]*node] // to answer Reachable
	reading   atomic.Int64            // large blobs
	spares    spares
	latest    atomic.Pointer[view]
	mu        sync.Mutex // for making a view
	connected map[string]*node
}

var _ content.Store = (*Client)(nil)

type node struct {
	wire.CacheClient
	name       string
	address    string
	named      atomic.Pointer[namedPeriod] // in its last receipt
	connection *rpc.Path
	made       time.Time
	pulse      pulse
	suspect    atomic.Bool  // its last request was late, or failed
	abandoned  atomic.Int64 // the weight of its requests that nobody waits for any more
	paces      [quorum.Find + 1]pace
	streams    chan struct{} // a slot for each large blob being sent

	writingTrial, readingTrial trial

	failedToRenew atomic.Pointer[time.Time] // when it last did
	added         atomic.Pointer[wire.AddedResponse]
}

// Follow starts to connect to a roster's cache nodes, and keeps to its newest list. Its calls
// give up with content.ErrUnavailable after patience without progress, or never if that is 0.
//
// refresh must return nil only once the roster has every change that was made before it was
// called. The client calls it before it reports a blob as missing.
func Follow(credential trust.Credential, roster *cluster.Roster, refresh func(context.Context) error, patience time.Duration) (*Client, error) {
	c := &Client{credential: credential, roster: roster, refresh: refresh, patience: patience, spread: int(rand.Int32()), connected: map[string]*node{}}
	c.far = farRoundTrip
	c.alive, c.close = context.WithCancel(context.Background())
	if _, err := c.view(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// NewClient is Follow for a list that never changes.
func NewClient(credential trust.Credential, caches []cluster.Member, patience time.Duration) (*Client, error) {
	return Follow(credential, cluster.NewRoster(cluster.Members{Caches: caches}), func(context.Context) error { return nil }, patience)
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

// periodLife is how long a receipt has a say in the period.
const periodLife = 20 * time.Second

type namedPeriod struct {
	period content.Period
	at     time.Time
}

// hearPeriod takes the period of a node's receipt, and returns the latest that any node has lately named, however
// slow that node is. It keeps no maximum, since a cluster that has lost all its disks counts from 0 again.
func (c *Client) hearPeriod(from *node, period content.Period) content.Period {
	from.named.Store(&namedPeriod{period, time.Now()})
	for _, n := range c.latest.Load().serving.nodes {
		if named := n.named.Load(); named != nil && time.Since(named.at) < periodLife {
			period = max(period, named.period)
		}
	}
	return period
}

// Close ends every call.
func (c *Client) Close() {
	c.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disconnectAllBut(nil)
}
