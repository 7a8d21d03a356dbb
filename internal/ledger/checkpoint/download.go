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

	sink  *Sink
	from  uint64
	moved bool // a chunk has arrived since the offer was last repeated
}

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
		d.sink, d.from, d.moved = sink, from, false
		d.ask()
	case d.moved:
		d.moved = false
	default:
		d.ask()
	}
}

func (d *Download) ask() {
	if want := d.sink.Want(); want != nil {
		d.Send(d.from, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Want{Want: want}})
	}
}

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
	d.moved = true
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
