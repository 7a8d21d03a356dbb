package cache

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// errOutdated ends a round that has met trouble while there is a newer view.
var errOutdated = errors.New("the list of cache nodes has changed")

// A view is one list of cache nodes, ready for use. It never changes.
type view struct {
	members cluster.Members
	all     group
	serving group // without those that are leaving
}

// A group is the nodes that one round may ask.
type group struct {
	nodes  []*node
	listed []cluster.Member // the same
	table  placement.Table
}

// groupFor leaves a draining node out of all but reads: it may hold a blob, but its receipts do not count.
func (v *view) groupFor(goal quorum.Goal) group {
	if goal == quorum.Find {
		return v.all
	}
	return v.serving
}

// copies returns how many nodes a write reaches.
func (v *view) copies() int { return min(placement.Quorum, len(v.serving.nodes)) }

// view returns the view of the roster's list.
func (c *Client) view() (*view, error) {
	if v := c.latest.Load(); v != nil && !c.outdates(v) {
		return v, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.alive.Err(); err != nil {
		return nil, errClosed
	}
	if v := c.latest.Load(); v != nil && !c.outdates(v) {
		return v, nil
	}
	members := c.roster.Members()
	holding := members.HoldingCaches()
	var all, serving []*node
	for _, member := range holding {
		n, err := c.connect(member)
		if err != nil {
			return nil, err
		}
		if all = append(all, n); member.State != cluster.Leaving {
			serving = append(serving, n)
		}
	}
	if len(serving) == 0 {
		return nil, errors.New("the cluster has no cache nodes")
	}
	v := &view{
		members: members,
		// Writes keep to two zones as soon as there are enough. A miss may rest on that only once old blobs do too.
		all:     group{all, holding, placement.New(holding, members.Spread)},
		serving: group{serving, members.ServingCaches(), placement.New(members.ServingCaches(), members.Zoned())},
	}
	c.latest.Store(v)
	c.disconnectAllBut(all)
	return v, nil
}

// outdates reports whether there is a newer view than v.
func (c *Client) outdates(v *view) bool {
	members := c.roster.Members()
	return v.members.Spread != members.Spread || !slices.Equal(v.members.Caches, members.Caches)
}

func (c *Client) connect(member cluster.Member) (*node, error) {
	if n := c.connected[member.Name]; n != nil && n.address == member.Address {
		return n, nil
	} else if n != nil {
		go n.connection.Close()
	}
	connection, err := rpc.DialIdle(c.credential, member, trust.RoleCache)
	if err != nil {
		return nil, err
	}
	connection.Connect() // the handshake overlaps the caller's hashing
	n := &node{CacheClient: wire.NewCacheClient(connection), name: member.Name, address: member.Address, connection: connection, made: time.Now(), streams: make(chan struct{}, streamsPerNode)}
	c.connected[member.Name] = n
	return n, nil
}

func (c *Client) disconnectAllBut(kept []*node) {
	for name, n := range c.connected {
		if !slices.Contains(kept, n) {
			delete(c.connected, name)
			go n.connection.Close() // gRPC waits seconds to take leave of a paused node
		}
	}
}

// pursue puts the question to the nodes of the newest list. It calls a blob missing only if
// the list was still the cluster's after the last no, since an older one may lack the holders.
func (q question[T]) pursue(ctx context.Context, c *Client) ([]outcome[T], error) {
	for {
		v, err := c.view()
		if err != nil {
			return make([]outcome[T], len(q.refs)), err
		}
		outcomes, err := q.pursueIn(ctx, c, v)
		if errors.Is(err, errOutdated) {
			continue
		}
		if err != nil || q.goal != quorum.Find || !slices.ContainsFunc(outcomes, func(o outcome[T]) bool { return !o.held }) {
			return outcomes, err
		}
		if err := c.refresh(ctx); err != nil || !c.outdates(v) {
			return outcomes, err
		}
	}
}

// suspects returns the nodes that a new round should not count on. If most
// nodes look bad, going round them would only add to their load.
func (g group) suspects() (indexes []int) {
	for i, n := range g.nodes {
		if n.suspect.Load() {
			indexes = append(indexes, i)
		}
	}
	if len(indexes) > max(len(g.nodes)/2, placement.Owners-1) {
		return nil
	}
	return indexes
}

// domains counts the failure domains in which a node passes a test.
func (g group) domains(test func(node int) bool) int {
	passed := map[int]bool{}
	for node := range g.nodes {
		if test(node) {
			passed[g.table.Domain(node)] = true
		}
	}
	return len(passed)
}

// nearest returns the nodes of a zone, or all if it has none.
func (g group) nearest(zone string) (near []*node) {
	for i, member := range g.listed {
		if zone != "" && member.Zone == zone {
			near = append(near, g.nodes[i])
		}
	}
	if near == nil {
		return g.nodes
	}
	return near
}
