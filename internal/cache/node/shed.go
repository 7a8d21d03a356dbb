package node

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/content"
)

// Surplus copies cost only room, so the search for them takes its time.
const shedRest, shedPause = 3 * time.Second, 50 * time.Millisecond

// shed follows the node's own log, and gives up the copies that all their owners have, until ctx ends.
func (r *repairer) shed(ctx context.Context) {
	for position, rest := uint64(0), shedRest; sleep(ctx, rest); {
		may := false
		r.update(func(state *repair.State) { may = state.MayShed() })
		if rest = shedRest; !may || r.ledgers.servesStranger() {
			continue
		}
		revision, _ := r.standing()
		_, horizon := r.calendar()
		listing := r.store.List(position, pageBlobs)
		page := repair.NewPage(listing.Refs, listing.Stamps, listing.Marked, horizon)
		surplus, all := r.plan.Surplus(page.Refs, func(owner string, refs []content.Ref) []int64 {
			return r.peers.Owned(ctx, owner, revision, page.Stamps.Of(refs))
		})
		if len(surplus) > 0 {
			r.remember() // first, or a checkpoint might still say that the node has an earlier share
			r.store.Shed(page.Stamps.Of(surplus))
			r.hasShed.Store(true)
		}
		if all {
			if position = listing.Next; position < listing.End {
				rest = shedPause
			}
		}
	}
}
