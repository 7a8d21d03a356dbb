package faults

import (
	"context"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// recoveryTime is how long the cluster may take to use what has come back. An outage lasts that much longer than its faults.
const recoveryTime = 5 * time.Second

// recordOutages adds to the record each stretch in which the faults left too few cache nodes, or no builder.
// It goes by what was done to the cluster, and not by how the cluster fared.
func (b *bounds) recordOutages(ctx context.Context) {
	open := map[string]record.Event{}
	for ; ; time.Sleep(100 * time.Millisecond) {
		now, ended, lacks := time.Now(), ctx.Err() != nil, b.lacks()
		for _, role := range []string{cache, builder} {
			e, known := open[role]
			if !known {
				e = record.Event{Op: record.OpOutage, Subject: role, Start: now}
			}
			if slices.Contains(lacks, role) {
				e.End = now
				open[role] = e
			}
			if known && (ended || now.Sub(e.End) > recoveryTime) {
				e.End = e.End.Add(recoveryTime)
				b.client.Log.Add(e)
				delete(open, role)
			}
		}
		if ended {
			return
		}
	}
}

// lacks is empty if the faults are within the bounds: some scheduler reaches a majority, and it and a builder reach
// all cache nodes but one, or but one zone's.
// Otherwise it has the role that is short, or both if neither alone is to blame.
func (b *bounds) lacks() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	usable := func(from *Node, nodes []*Node) []*Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool {
			_, lost := b.lost[n]
			return !n.running() || n.drained.Load() || lost && n.Role != builder ||
				b.cluster.network != nil && !b.cluster.network.Linked(from.host, n.host)
		})
	}
	var stored, staffed bool
	for _, leader := range b.cluster.withRole(scheduler) {
		voters := usable(leader, b.cluster.withRole(scheduler))
		if len(voters) < b.least[scheduler] || !slices.Contains(voters, leader) {
			continue
		}
		caches := usable(leader, b.cluster.withRole(cache))
		stored = stored || b.enough(caches)
		for _, n := range usable(leader, b.cluster.withRole(builder)) {
			if staffed = true; b.enough(usable(n, caches)) {
				return nil
			}
		}
	}
	switch {
	case stored == staffed:
		return []string{cache, builder}
	case stored:
		return []string{builder}
	default:
		return []string{cache}
	}
}

// enough reports whether the cache nodes that are not among these may all be lost.
func (b *bounds) enough(caches []*Node) bool {
	others := without(b.cluster.withRole(cache), caches...)
	return len(caches) >= b.least[cache] ||
		!slices.ContainsFunc(others, func(n *Node) bool { return n.Zone == "" || n.Zone != others[0].Zone })
}
