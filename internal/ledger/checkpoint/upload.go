package checkpoint

import (
	"log/slog"

	"go.etcd.io/raft/v3"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An Upload is a leader's side of the copy, for one follower.
type Upload struct {
	Send func(*wire.LedgerMessage)
	// Report tells Raft that the follower is getting no checkpoint. That has no effect if it has caught up.
	Report func(raft.SnapshotStatus)

	source *Source
}

// Last returns the end of the log in the checkpoint on offer, if there is one.
func (u *Upload) Last() (last raftlog.Position, offered bool) {
	if u.source == nil {
		return last, false
	}
	return raftlog.PositionOf(u.source.Offer.GetLast()), true
}

// Start offers a checkpoint of a disk whose log ends at last, or the one that is on offer. It reports whether it took a new one.
func (u *Upload) Start(d *disk.Disk, id uint64, last raftlog.Position) (taken bool) {
	if u.source == nil {
		var err error
		if u.source, err = NewSource(d, id, last); err != nil {
			slog.Warn("cannot take a checkpoint of the ledger", "error", err)
			u.Report(raft.SnapshotFailure)
			return false
		}
		taken = true
	}
	u.Offer()
	return taken
}

// Offer repeats the offer.
func (u *Upload) Offer() {
	u.Send(&wire.LedgerMessage{Kind: &wire.LedgerMessage_Offer{Offer: u.source.Offer}})
}

// Serve sends the chunk that the follower wants.
func (u *Upload) Serve(want *wire.CheckpointChunk) {
	if u.source == nil || u.source.Offer.GetId() != want.GetId() {
		return
	}
	chunk, err := u.source.Read(want)
	if err != nil {
		slog.Warn("withdrawing a checkpoint", "error", err)
		u.Drop()
		return
	}
	u.Send(&wire.LedgerMessage{Kind: &wire.LedgerMessage_Chunk{Chunk: chunk}})
}

// Drop withdraws the offer, if there is one.
func (u *Upload) Drop() {
	if u.source == nil {
		return
	}
	if err := u.source.Remove(); err != nil {
		slog.Warn("cannot remove a checkpoint", "error", err)
	}
	u.source = nil
	u.Report(raft.SnapshotFailure)
}
