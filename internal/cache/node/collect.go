package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/content"
)

// collectionRest is the pause after a collection that failed, or left the disk full.
const collectionRest = 30 * time.Second

// restFactor bounds the share of the time that goes into freeing the room of surplus copies.
const restFactor = 100

func (n *node) calendar() (period, horizon content.Period) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.state.Period, n.state.Horizon
}

// noteCopied asks for another collection if the horizon passed some of the blobs while repair was copying them.
func (n *node) noteCopied(refs []content.Ref, stamps content.StampSet) {
	_, horizon := n.calendar()
	if slices.ContainsFunc(refs, func(ref content.Ref) bool { return stamps[ref.Digest] < horizon }) {
		n.revived.Store(true)
	}
}

// mayCollect makes a node that is catching up wait, unless it needs the room: its peers may have later stamps, and it
// would only copy those blobs back. A lone node has nobody to give it back a stamp that has rotted.
func (n *node) mayCollect(horizon content.Period) bool {
	if n.bucket != nil { // which may be past its quota, and unusable until then
		return n.tenancy.mayCollect()
	}
	if len(n.roster.Members().Caches) == 1 && horizon < n.store.UnsureBefore() {
		return false
	}
	return n.hasAllBlobs() || n.nearlyFull() || n.cramped.Load()
}

// lacksRoom reports whether repair has lately been refused room. It tries again sooner than that.
func (n *node) lacksRoom() bool {
	at := n.crampedAt.Load()
	return at != nil && time.Since(*at) < collectionRest
}

// collect deletes what each new horizon has passed, from a time on.
func (n *node) collect(ctx context.Context, from time.Time, arrived *arrival) {
	var collected content.Period
	var again time.Time  // zero unless the same horizon needs another try
	var rested time.Time // before which surplus copies are no reason for one
	for sleep(ctx, beat.Until(repair.Interval)) {
		select {
		case asked := <-n.sparings:
			if time.Now().Before(from) || !n.mayCollect(asked.horizon) || n.trusted(asked.horizon, arrived) == 0 ||
				n.ledgers.servesStranger() {
				asked.done <- errMayNotCollect
			} else {
				asked.done <- n.bucket.CollectAround(ctx, asked.horizon, asked.pinned)
			}
		default:
		}
		_, horizon := n.calendar()
		horizon = n.trusted(horizon, arrived)
		due := horizon > collected || n.revived.Load() || !again.IsZero() && time.Now().After(again)
		due = due || n.hasShed.Load() && time.Now().After(rested)
		if !due || time.Now().Before(from) || !n.mayCollect(horizon) {
			continue
		}
		n.cramped.Store(false)
		n.revived.Store(false)
		n.hasShed.Store(false)
		began := time.Now()
		err := n.blobs.Collect(ctx, horizon)
		if err == nil {
			err = n.accounts.sweep(horizon, n.stillHolds)
		}
		rested = time.Now().Add(max(shedRest, restFactor*time.Since(began)))
		if collected, again = horizon, (time.Time{}); err != nil || n.nearlyFull() {
			again = time.Now().Add(collectionRest)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("collection is held up", "error", err)
		}
	}
}

// stillHolds is for a blob that was added before the horizon. In a bucket, its object has gone with its generation.
func (n *node) stillHolds(digest content.Digest) bool {
	return n.store != nil && n.store.ReadableSizes([]content.Stamp{{Digest: digest}}, false)[0] >= 0
}
