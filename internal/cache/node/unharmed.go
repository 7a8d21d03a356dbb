package node

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file keeps repair.State.Unharmed, which tells a plain restart from the loss of a disk.

// recall reads the store's note. The witness must be open, since it may have seen that the disk is an old one.
func (n *node) recall(fs vfs.FS, nodeDir string, machine provenance.Machine) {
	dir := fs.PathJoin(nodeDir, witness.Dir)
	n.state.Recall(n.store.Note(), machine.Identify(dir))
	origin, err := provenance.Open(fs, dir, machine) // one that is no witness stays Empty
	if err != nil || origin.Doubt() != provenance.None && origin.Doubt() != provenance.Empty {
		n.state.Unharmed = false
	}
	n.harms = make(chan struct{}, 1)
	if !n.state.Unharmed {
		n.harm()
	}
}

// checkTally finds out whether the disk was rolled back. Once the ledger has this incarnation, it takes no receipt of
// an earlier one. And until the node has heard of that, it gives none. So that probe has all of the past, and no more.
func (n *node) checkTally(request *wire.ProbeRequest) {
	if request.GetRecordedIncarnation() != n.incarnation || n.tallied.Load() {
		return
	}
	if n.store.StartedBehind(request.GetTally()) {
		n.lacked.Store(request.GetTally())
		n.harm()
	}
	n.tallied.Store(true)
}

// tally is 0 for a bucket.
func (n *node) tally() uint64 {
	if n.store == nil {
		return 0
	}
	return n.store.Tally()
}

func (n *node) harm() {
	n.update(func(state *repair.State) { state.Unharmed = false })
	n.unnoted.Store(true)
	select {
	case n.harms <- struct{}{}:
	default:
	}
}

// mendHarms follows each harm, until ctx ends.
func (n *node) mendHarms(ctx context.Context) {
	for {
		select {
		case <-n.harms:
			n.noteUnharmed(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// noteUnharmed saves the note once a new or harmed disk is intact. Only then is the node synced, and may it restart.
func (n *node) noteUnharmed(ctx context.Context) {
	save := func() {
		n.remember()
		_, _ = n.store.Checkpoint() // or else the next one does
	}
	save()
	for pause := 5 * time.Millisecond; !n.intact(); pause = min(pause+time.Millisecond, repair.Interval) {
		if !sleep(ctx, pause) {
			return
		}
	}
	if lacked := n.lacked.Load(); lacked > 0 {
		n.store.Overtake(lacked)
	}
	n.update(func(state *repair.State) { state.Unharmed = true })
	save()
	n.unnoted.Store(false)
}

// unharmed reports whether the disk shows no sign of having lost any of these packed digests.
func (n *node) unharmed(digests []byte) (so bool) {
	if n.update(func(state *repair.State) { so = state.Unharmed && n.tallied.Load() }); so {
		for digest := range slices.Chunk(digests, len(content.Digest{})) {
			so = so && !n.store.MayHaveLost(content.Digest(digest))
		}
	}
	return so
}
