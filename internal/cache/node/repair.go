package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Both bound a lull, not a transfer.
const (
	listPatience = repair.ListPatience
	copyPatience = 5 * time.Second
)

// A repairer carries out the decisions of package repair.
type repairer struct {
	*node
	plan  repair.Plan
	peers *cache.Client // nil in a cluster of one
	heirs *cache.Client // of the peers that are not draining
	// pulling keeps two peers' logs from bringing in the same blob twice.
	pulling sync.Mutex
}

// repair keeps the store whole under one plan, until ctx ends.
func (n *node) repair(ctx context.Context, credential trust.Credential, plan repair.Plan) (err error) {
	r, peers := &repairer{node: n, plan: plan}, plan.Peers
	if len(peers) > 0 {
		if r.peers, err = cache.NewPeerClient(credential, peers, copyPatience); err != nil {
			return err
		}
		defer r.peers.Close()
	}
	if r.heirs = r.peers; len(plan.Heirs()) < len(peers) {
		if r.heirs, err = cache.NewPeerClient(credential, plan.Heirs(), copyPatience); err != nil {
			return err
		}
		defer r.heirs.Close()
	}
	select {
	case <-n.recorded:
	case <-ctx.Done():
		return nil
	}
	var followers sync.WaitGroup
	for i := range peers {
		followers.Go(func() { r.follow(ctx, i) })
	}
	followers.Go(func() { r.shed(ctx) })
	for sleep(ctx, beat.Until(repair.Interval)) {
		for damaged := range slices.Chunk(n.store.Damaged(), pageBlobs) {
			r.mend(ctx, damaged)
		}
	}
	followers.Wait()
	return nil
}

func (r *repairer) follow(ctx context.Context, peer int) {
	var task repair.Task
	r.update(func(state *repair.State) { task = state.Followers[peer].Next() })
	report := func(event func(*repair.Follower, time.Time)) {
		r.update(func(state *repair.State) {
			event(&state.Followers[peer], time.Now())
			task = state.Followers[peer].Next()
		})
	}
	for failing := false; sleep(ctx, time.Until(task.At)); {
		if task.Page == nil {
			if page, ok := r.list(ctx, r.plan.Peers[peer].Name, task); ok {
				report(func(f *repair.Follower, now time.Time) { f.Listed(now, page) })
			} else {
				report((*repair.Follower).ListFailed)
			}
			continue
		}
		err := r.pull(ctx, task)
		if err == nil {
			report((*repair.Follower).Pulled)
		} else {
			report((*repair.Follower).PullFailed)
		}
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("repair is held up", "error", err)
		}
		failing = err != nil
	}
}

func (r *repairer) list(ctx context.Context, peer string, task repair.Task) (*repair.Page, bool) {
	request := &wire.ListRequest{
		Present: fromCoverage(task.Coverage), Known: fromCoverage(task.Known),
		FirstScan: task.FirstScan, Recovering: task.Recovering,
	}
	response, err := r.peers.List(ctx, peer, request, listPatience)
	refs, ok := wire.UnpackRefs(response.GetDigests(), response.GetSizes())
	stamps, stamped := wire.UnpackStamps(response.GetDigests(), response.GetStamps())
	if err != nil || !ok || !stamped || len(response.GetMarked()) != len(refs) {
		return nil, false
	}
	for i, number := range response.GetAddedBy() {
		if users := response.GetUsers(); i < len(refs) && number > 0 && int(number) <= len(users) {
			r.accounts.remember(refs[i].Digest, string(users[number-1]))
		}
	}
	// So a node that no scheduler can reach still gives receipts that count.
	r.update(func(state *repair.State) { state.Hear(content.Period(response.GetPeriod()), 0) })
	_, horizon := r.calendar()
	page := repair.NewPage(refs, stamps, response.GetMarked(), horizon)
	page.Next, page.More = storage.Cursor{Epoch: response.GetEpoch(), Position: response.GetNext()}, response.GetMore()
	page.Intact, page.Revision = response.GetIntact(), response.GetRevision()
	return page, true
}

func fromCoverage(c repair.Coverage) *wire.Coverage {
	return &wire.Coverage{Share: []byte(c.Share), Epoch: c.Cursor.Epoch, Position: c.Cursor.Position}
}

func toCoverage(c *wire.Coverage) repair.Coverage {
	cursor := storage.Cursor{Epoch: c.GetEpoch(), Position: c.GetPosition()}
	return repair.Coverage{Share: placement.Share(c.GetShare()), Cursor: cursor}
}

// pull brings in all that the node should hold of a page. A mark is a fact about
// the whole cluster, whoever holds it, so it is safe to copy.
func (r *repairer) pull(ctx context.Context, task repair.Task) error {
	defer r.store.Mark(task.Page.Marked)
	stamps := task.Page.Stamps
	wanted, doubtful := r.plan.Sort(task, r.lacking(task.Page.Refs, stamps))
	if len(doubtful) > 0 {
		holders, _ := r.heirs.Census(ctx, doubtful, stamps)
		wanted = append(wanted, r.plan.Endangered(doubtful, holders)...)
	}
	if len(wanted) == 0 {
		return nil
	}
	if err := r.store.Keep(stamps.Of(wanted)); err != nil {
		return err
	}
	r.pulling.Lock()
	defer r.pulling.Unlock()
	taken, all := r.affordable(ctx, r.lacking(wanted, stamps), stamps)
	if err := r.copyIn(ctx, taken, stamps); err != nil || all {
		return err
	}
	return r.noteRoom(disk.ErrFull)
}

// affordable leaves out the blobs that would take the room of accepted builds, unless they have too few copies.
func (r *repairer) affordable(
	ctx context.Context, refs []content.Ref, stamps content.StampSet,
) (taken []content.Ref, all bool) {
	usage, err := r.diskUsage()
	if err != nil {
		return refs, true
	}
	var beyond []content.Ref
	spare := disk.Spare(usage)
	for _, ref := range refs {
		if ref.Size <= spare {
			taken, spare = append(taken, ref), spare-ref.Size
		} else {
			beyond = append(beyond, ref)
		}
	}
	if len(beyond) > 0 {
		holders, _ := r.heirs.Census(ctx, beyond, stamps)
		taken = append(taken, r.plan.Endangered(beyond, holders)...)
	}
	return taken, len(taken) == len(refs)
}

func (r *repairer) lacking(refs []content.Ref, stamps content.StampSet) []content.Ref {
	return repair.Lacking(refs, r.store.Sizes(stamps.Of(refs), false))
}

// mend replaces damaged blobs, and writes off those that no peer has.
func (r *repairer) mend(ctx context.Context, damaged []content.Ref) {
	holders, complete := make([]placement.Holders, len(damaged)), true
	if r.peers != nil {
		holders, complete = r.peers.Census(ctx, damaged, nil)
	}
	reader := r.store.NewReader()
	defer reader.Close()
	var available []content.Ref
	for i, ref := range damaged {
		if holders[i].Nodes > 0 {
			available = append(available, ref)
		} else if !reader.Recheck(ref.Digest) && complete {
			slog.Error("a blob is lost: no cache node has a good copy", "digest", ref.Digest)
			r.store.WriteOff(ref.Digest)
		}
	}
	if len(available) == 0 {
		return
	}
	if err := r.copyIn(ctx, available, nil); err != nil && ctx.Err() == nil && !errors.Is(err, disk.ErrFull) {
		slog.Warn("could not yet replace damaged blobs", "error", err)
	}
}
