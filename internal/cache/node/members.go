package node

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

var errRemoved = errors.New("this node was removed from the cluster")

// adoptMembers plans for the present list of cache nodes. The first plan is made before the node serves, since a
// node with none would pass over the probe that records it.
func (n *node) adoptMembers() (cluster.Members, repair.Plan) {
	members := n.roster.Members()
	plan := repair.NewPlan(members, n.name)
	if n.bucket != nil {
		plan.Peers = nil // they have nothing that it lacks
	}
	n.update(func(state *repair.State) {
		state.Adopt(time.Now(), plan)
		state.Vacated = n.bucket != nil // a gateway holds nothing
		n.revision, state.Spread = members.Revision, members.Spread
	})
	return members, plan
}

// followMembers repairs under the adopted plan, and then under each later one, until ctx ends or the node is removed.
func (n *node) followMembers(ctx context.Context, config *cluster.NodeConfig, members cluster.Members, plan repair.Plan) error {
	for !slices.Contains(members.Retired, config.Name) {
		during, end := context.WithCancel(ctx)
		tasks, during := errgroup.WithContext(during)
		if n.store != nil {
			tasks.Go(func() error { return n.repair(during, config.Credential, plan) })
		}
		if n.store != nil && !plan.Serving {
			tasks.Go(func() error { return n.vacate(during, config, plan) })
		}
		if n.unshared.Load() {
			tasks.Go(func() error { n.shareArrival(during, plan); return nil })
		}
		n.awaitOtherCaches(during, members)
		end()
		if err := tasks.Wait(); err != nil || ctx.Err() != nil {
			return err
		}
		members, plan = n.adoptMembers()
	}
	return errRemoved
}

// awaitOtherCaches passes over the revisions that leave the cache nodes as they are.
func (n *node) awaitOtherCaches(ctx context.Context, last cluster.Members) {
	for {
		members, outdated := n.roster.Current()
		if !repair.SameCaches(last, members) {
			return
		}
		last = members
		n.update(func(state *repair.State) { n.revision, state.Spread = members.Revision, members.Spread })
		select {
		case <-outdated:
		case <-ctx.Done():
			return
		}
	}
}

// vacate follows a draining node's own log, and passes a page once a quorum of serving nodes has each
// blob. It moves nothing: the owners fetch by their own repair.
func (n *node) vacate(ctx context.Context, config *cluster.NodeConfig, plan repair.Plan) error {
	heirs, err := cache.NewPeerClient(config.Credential, plan.Heirs(), copyPatience)
	if err != nil {
		return err
	}
	defer heirs.Close()
	was := false
	for vacated := range n.followCopies(ctx, heirs, plan) {
		if vacated != was {
			was = vacated
			n.update(func(state *repair.State) { state.Vacated = vacated })
			slog.Info("draining", "done", vacated)
		}
	}
	return nil
}

// followCopies says again and again whether a quorum of some nodes has all that this one's log lists.
func (n *node) followCopies(ctx context.Context, heirs *cache.Client, plan repair.Plan) iter.Seq[bool] {
	return func(yield func(bool) bool) {
		for position := uint64(0); ctx.Err() == nil; {
			listing := n.store.List(position, pageBlobs)
			repair.AddUnread(n.store, &listing)
			_, horizon := n.calendar()
			page := repair.NewPage(listing.Refs, listing.Stamps, listing.Marked, horizon)
			endangered := page.Refs
			if len(endangered) > 0 {
				holders, _ := heirs.Census(ctx, endangered, page.Stamps)
				endangered = plan.Endangered(endangered, holders)
			}
			if len(endangered) == 0 {
				position = listing.Next
			}
			done := position == listing.End && len(endangered) == 0
			if !yield(done) {
				return
			}
			if done || len(endangered) > 0 {
				sleep(ctx, repair.Interval)
			}
		}
	}
}
