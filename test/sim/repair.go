package sim

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors the repairer of package cache/node.

const (
	listPatience = 2 * time.Second
	copyPatience = 5 * time.Second
	censusTime   = time.Second

	checkpointTurns = 4
)

// A repairer is one task of a cache node, with a client of the other nodes.
type repairer struct {
	*cacheLife
	peers *store
	plan  int
}

func (r repairer) current() bool { return r.plan == r.plans }

func (l *cacheLife) startRepair() {
	c, plan, followers := l.self.cluster, l.plans, l.state.Followers
	peers := l.state.Plan.Peers
	start := func(body func(repairer)) {
		l.Go(func(t *kernel.Task) {
			s := &store{cluster: c, task: t, patience: copyPatience, partial: true}
			s.use(peers, false)
			body(repairer{l, s, plan})
		})
	}
	for i, peer := range peers {
		start(func(r repairer) { r.follow(&followers[i], c.caches[c.cacheIndex(peer.Name)]) })
	}
	if !l.state.Plan.Serving {
		start(repairer.vacate)
	}
	start(repairer.tend)
	start(repairer.collect)
	start(repairer.shed)
}

func (r repairer) follow(follower *repair.Follower, peer *cacheNode) {
	for t := r.peers.task; r.current(); {
		task := follower.Next()
		if task.At.After(r.Monotonic()) {
			t.Sleep(task.At.Sub(r.Monotonic()))
		}
		if task.Page == nil {
			target := peer.life
			if page, ok := kernel.Ask(t, target.Process, listPatience, func(reply func(*repair.Page)) { reply(target.list(task.Query, r.state.Horizon)) }); ok {
				r.state.Hear(target.state.Period, 0)
				follower.Listed(r.Monotonic(), page)
			} else {
				follower.ListFailed(r.Monotonic())
			}
		} else if r.pull(task) == nil {
			follower.Pulled(r.Monotonic())
		} else {
			follower.PullFailed(r.Monotonic())
		}
	}
}

func (r repairer) pull(task repair.Task) error {
	stamps := task.Page.Stamps
	lacking := func(refs []content.Ref) []content.Ref {
		return repair.Lacking(refs, r.store.Sizes(stamps.Of(refs), false))
	}
	wanted, doubtful := r.state.Plan.Sort(task, lacking(task.Page.Refs))
	if len(doubtful) > 0 {
		holders, _ := r.census(r.state.Plan.Heirs(), doubtful, stamps)
		wanted = append(wanted, r.state.Plan.Endangered(doubtful, holders)...)
	}
	err := r.store.Keep(stamps.Of(wanted))
	if err == nil {
		err = r.copyIn(lacking(wanted), stamps)
	}
	r.store.Mark(task.Page.Marked)
	return err
}

func (r repairer) copyIn(refs []content.Ref, stamps content.StampSet) error {
	if len(refs) == 0 {
		return nil
	}
	if r.store.Full() {
		return disk.ErrFull
	}
	var blobs []storage.Blob
	err := r.peers.Fetch(context.Background(), refs, func(ref content.Ref, data []byte) error {
		blobs = append(blobs, storage.Blob{Digest: ref.Digest, Data: data, Stamp: stamps[ref.Digest]})
		return nil
	})
	r.peers.task.Sleep(r.self.diskTime())
	return errors.Join(err, r.store.Put(blobs, storage.Background))
}

func (r repairer) census(
	peers []config.Member, refs []content.Ref, stamps content.StampSet,
) (holders []placement.Holders, complete bool) {
	holders, complete = make([]placement.Holders, len(refs)), true
	for node, peer := range r.self.cluster.group(peers) {
		target := peer.life
		sizes, ok := kernel.Ask(r.peers.task, target.Process, censusTime, func(reply func([]int64)) { reply(target.store.Sizes(stamps.Of(refs), false)) })
		complete = complete && ok
		for i, size := range sizes {
			if size == refs[i].Size {
				holders[i].Add(peers[node].Zone)
			}
		}
	}
	return holders, complete
}

// tend saves marks, replaces damaged blobs, and writes off those that no peer has.
func (r repairer) tend() {
	for turn := 1; r.current(); turn++ {
		r.peers.task.Sleep(repair.Interval)
		if r.store.Tend(); turn%checkpointTurns == 0 {
			r.store.Remember(r.state.Note())
			_, _ = r.store.Checkpoint() // a full disk goes without
		}
		damaged := r.store.Damaged()
		if len(damaged) == 0 {
			continue
		}
		holders, complete := r.census(r.state.Plan.Peers, damaged, nil)
		var available []content.Ref
		for i, ref := range damaged {
			if holders[i].Nodes > 0 {
				available = append(available, ref)
			} else if complete {
				r.store.WriteOff(ref.Digest)
			}
		}
		_ = r.copyIn(available, nil) // what fails is still damaged at the next turn
	}
}

const tallyCollected = "blobs collected"

// collect deletes what each new horizon has passed.
func (r repairer) collect() {
	checker := r.self.cluster.checker
	held := func() int { return len(r.store.List(0, math.MaxInt).Refs) }
	for collected := content.Period(0); r.current(); r.peers.task.Sleep(repair.Interval) {
		if horizon := r.state.Horizon; horizon > collected && (r.hasAllBlobs() || r.store.Full()) {
			before := held()
			if r.store.Collect(context.Background(), horizon) == nil {
				collected = horizon
			}
			if gone := before - held(); gone > 0 {
				r.Notef("%s collects %d blobs before period %d", r.Name, gone, horizon)
				checker.tally[tallyCollected] += gone
				checker.diskChanged()
			}
		}
	}
}

const tallyShed = "surplus copies shed"

// shed gives up the copies that all their owners have.
func (r repairer) shed() {
	c := r.self.cluster
	for position := uint64(0); r.current(); r.peers.task.Sleep(repair.Interval) {
		if !r.state.MayShed() {
			continue
		}
		revision, listing := r.members.Revision, r.store.List(position, pageBlobs)
		page := repair.NewPage(listing.Refs, listing.Stamps, listing.Marked, r.state.Horizon)
		surplus, all := r.state.Plan.Surplus(page.Refs, func(name string, refs []content.Ref) []int64 {
			owner, asked := c.caches[c.cacheIndex(name)].life, page.Stamps.Of(refs)
			sizes, _ := kernel.Ask(r.peers.task, owner.Process, censusTime, func(reply func([]int64)) {
				sure := owner.intact() && owner.members.Revision == revision
				reply(owner.state.Plan.Vouch(sure, asked, owner.store.Sizes(asked, false)))
			})
			return sizes
		})
		if len(surplus) > 0 && r.current() {
			r.Notef("%s sheds %d blobs", r.Name, len(surplus))
			r.store.Remember(r.state.Note())
			r.store.Shed(page.Stamps.Of(surplus))
			_ = r.store.Collect(context.Background(), 0) // or else a later one frees the room
			c.checker.tally[tallyShed] += len(surplus)
			c.checker.diskChanged()
		}
		if all {
			position = listing.Next
		}
	}
}
