package checkpoint

import (
	"log/slog"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Download is a follower's side of the copy. It fetches one checkpoint at a time.
type Download struct {
	Disk *disk.Disk
	Send func(to uint64, message *wire.LedgerMessage)

	sink     *Sink
	from, id uint64 // the leader, and its offer
	size     int64  // of the chunk to ask for
	// The offer is repeated at intervals, which serve as a clock.
	waited, patience int
}

// A chunk that is asked for again may only be late, and both copies then fill the link. So the size
// of chunks follows what arrives in an interval, and each repeat waits twice as long as the last.
const (
	leastChunkBytes = 4 << 10
	firstChunkBytes = 64 << 10
	leastPatience   = 2
	mostPatience    = 32
)

// Accept begins to fetch what a leader offers. A repeated offer makes up for a lost chunk.
func (d *Download) Accept(from uint64, offer *wire.CheckpointOffer) {
	switch {
	case d.sink == nil || d.sink.Offer.GetId() != offer.GetId():
		d.Drop()
		sink, err := NewSink(d.Disk, offer)
		if err != nil {
			slog.Warn("cannot receive a checkpoint", "error", err)
			return
		}
		slog.Info("fetching the ledger from the leader", "files", len(offer.GetFiles()))
		d.sink, d.from, d.id, d.size, d.patience = sink, from, offer.GetId(), firstChunkBytes, leastPatience
		d.ask()
	case d.waited+1 < d.patience:
		d.waited++
	default:
		d.size, d.patience = max(d.size/2, leastChunkBytes), min(2*d.patience, mostPatience)
		d.ask()
	}
}

func (d *Download) ask() {
	if want := d.sink.Want(); want != nil {
		want.Size, d.waited = d.size, 0
		d.send(want)
	}
}

func (d *Download) send(want *wire.CheckpointChunk) {
	d.Send(d.from, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Want{Want: want}})
}

// Refuse has the leader withdraw the checkpoint that Take last gave.
func (d *Download) Refuse() { d.send(&wire.CheckpointChunk{Id: d.id, Refused: true}) }

// Receive takes a chunk, and asks for the next.
func (d *Download) Receive(chunk *wire.CheckpointChunk) {
	if d.sink == nil || !d.sink.Wants(chunk) {
		return
	}
	if err := d.sink.Write(chunk.GetData()); err != nil {
		slog.Warn("cannot receive a checkpoint", "error", err)
		d.Drop()
		return
	}
	if d.waited == 0 && d.patience == leastPatience && int64(len(chunk.GetData())) == d.size {
		d.size = min(2*d.size, chunkBytes)
	}
	d.patience = leastPatience
	d.ask()
}

// Take returns a checkpoint that has arrived whole, and who sent it, or nil.
func (d *Download) Take() (whole *Sink, from uint64) {
	if d.sink == nil || d.sink.Want() != nil {
		return nil, 0
	}
	whole, d.sink = d.sink, nil
	return whole, d.from
}

// Drop stops fetching. The files that are whole stay for a later attempt.
func (d *Download) Drop() {
	if d.sink != nil {
		_ = d.sink.Close() // the partial file is not used again
		d.sink = nil
	}
}

// Clean deletes all that was received and not used, unless more is being fetched.
func (d *Download) Clean() {
	if d.sink != nil {
		return
	}
	if err := removeSinks(d.Disk); err != nil {
		slog.Warn("cannot remove an unused checkpoint", "error", err)
	}
}
