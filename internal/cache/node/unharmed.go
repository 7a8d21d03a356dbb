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
	n.unnoted.Store(!n.state.Unharmed)
}

// noteUnharmed saves the note once a new or harmed disk is intact. Only then is the node synced, and may it restart.
func (n *node) noteUnharmed(ctx context.Context) {
	if !n.unnoted.Load() {
		return
	}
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
	n.update(func(state *repair.State) { state.Unharmed = true })
	save()
	n.unnoted.Store(false)
}

// unharmed reports whether the disk shows no sign of having lost any of these packed digests.
func (n *node) unharmed(digests []byte) (so bool) {
	if n.update(func(state *repair.State) { so = state.Unharmed }); so {
		for digest := range slices.Chunk(digests, len(content.Digest{})) {
			so = so && !n.store.MayHaveLost(content.Digest(digest))
		}
	}
	return so
}
