package replica

import (
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrylabs/quarry/internal/ledger/checkpoint"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A follower that needs entries which the leader has discarded gets a checkpoint of the
// leader's whole store, log included. To Raft that is one long append: it ends with an
// acknowledgement of the checkpoint's last entry.
const (
	// uploadTicks is how long a checkpoint waits for a follower that has gone silent.
	uploadTicks tick = 1200
	// maxPinnedBytes bounds the log that is kept for followers that are catching up.
	maxPinnedBytes = 8 << 30
)

// A download is a checkpoint that this node is fetching.
type download struct {
	*checkpoint.Sink
	from  uint64
	moved bool // a chunk has arrived since the offer was last repeated
}

// neededByFollowers returns the index after which the log is pinned.
func (r *Replica) neededByFollowers() uint64 {
	needed := uint64(math.MaxUint64)
	if r.log.Size() > maxPinnedBytes {
		return needed
	}
	for _, p := range r.peers {
		if progress := r.progress(p.id); p.upload != nil {
			needed = min(needed, p.upload.Offer.GetLast().GetIndex())
		} else if progress.State == tracker.StateReplicate && r.hears(p) {
			needed = min(needed, progress.Match)
		}
	}
	return needed
}

func (r *Replica) startUploads() {
	for _, p := range r.peers {
		if !p.needsUpload {
			continue
		}
		p.needsUpload = false
		if p.upload == nil {
			var err error
			if p.upload, err = checkpoint.NewSource(r.disk, r.random.Uint64(), r.log.Last()); err != nil {
				slog.Warn("cannot take a checkpoint of the ledger", "error", err)
				r.node.ReportSnapshot(p.id, raft.SnapshotFailure)
				continue
			}
			r.env.Suspect() // rot here would be copied
		}
		r.offer(p)
	}
}

func (r *Replica) offer(p *peer) {
	r.send(p.id, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Offer{Offer: p.upload.Offer}})
}

func (r *Replica) tickUploads() {
	for _, p := range r.peers {
		if p.upload == nil {
			continue
		}
		last := raftlog.PositionOf(p.upload.Offer.GetLast())
		switch {
		case r.node.BasicStatus().Lead != r.id, last.Term != r.term(), r.log.At(last.Index) != last,
			r.progress(p.id).State == tracker.StateReplicate, r.now-p.heard > uploadTicks:
			r.dropUpload(p)
		case r.now%retryTicks == 0:
			r.offer(p)
		}
	}
}

func (r *Replica) dropUpload(p *peer) {
	if p.upload == nil {
		return
	}
	if err := p.upload.Remove(); err != nil {
		slog.Warn("cannot remove a checkpoint", "error", err)
	}
	p.upload = nil
	r.node.ReportSnapshot(p.id, raft.SnapshotFailure) // of no effect if the follower has caught up
}

func (r *Replica) receiveWant(p *peer, want *wire.CheckpointChunk) {
	if p.upload == nil || p.upload.Offer.GetId() != want.GetId() {
		return
	}
	chunk, err := p.upload.Read(want)
	if err != nil {
		slog.Warn("withdrawing a checkpoint", "error", err)
		r.dropUpload(p)
		return
	}
	r.send(p.id, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Chunk{Chunk: chunk}})
}

func (r *Replica) receiveOffer(p *peer, offer *wire.CheckpointOffer) {
	last := raftlog.PositionOf(offer.GetLast())
	switch {
	case !r.gate.Joined() || last.Term != r.term():
	case !r.log.Last().Before(last):
		r.dropDownload()
		r.acknowledge(p.id, last.Term, last.Index)
	case r.download == nil || r.download.Offer.GetId() != offer.GetId():
		r.dropDownload()
		sink, err := checkpoint.NewSink(r.disk, offer)
		if err != nil {
			slog.Warn("cannot receive a checkpoint", "error", err)
			return
		}
		slog.Info("fetching the ledger from the leader", "files", len(offer.GetFiles()))
		r.download = &download{Sink: sink, from: p.id}
		r.wantChunk()
	case r.download.moved:
		r.download.moved = false
	default:
		r.wantChunk()
	}
}

func (r *Replica) wantChunk() {
	if want := r.download.Want(); want != nil {
		r.send(r.download.from, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Want{Want: want}})
	}
}

func (r *Replica) receiveChunk(chunk *wire.CheckpointChunk) {
	if r.download == nil || !r.download.Wants(chunk) {
		return
	}
	if err := r.download.Write(chunk.GetData()); err != nil {
		slog.Warn("cannot receive a checkpoint", "error", err)
		r.dropDownload()
		return
	}
	r.download.moved = true
	r.wantChunk()
}

func (r *Replica) dropDownload() {
	if r.download != nil {
		_ = r.download.Close() // the partial file is not used again
		r.download = nil
	}
}

// installDownload swaps in a checkpoint that has arrived whole, unless the log has passed it by.
func (r *Replica) installDownload() {
	done := r.download
	if done == nil || done.Want() != nil || r.disk.Failure() != nil {
		return
	}
	r.download = nil
	last := raftlog.PositionOf(done.Offer.GetLast())
	term, applied := r.term(), r.log.At(r.state.Applied())
	if last.Term != term || !r.log.Last().Before(last) {
		return
	}
	if r.fail(r.disk.Replace(done.Dir)) || r.fail(r.load()) {
		return
	}
	if r.log.Last() != last {
		_ = r.disk.Damaged(fmt.Errorf("a checkpoint ends at entry %d, not %d", r.log.Last().Index, last.Index))
		return
	}
	if r.log.Lacks(applied) {
		r.fail(r.forks.keep(&forkError{applied, leftBehind}))
	}
	if r.disk.Failure() != nil || r.fail(r.disk.DropAside()) {
		return
	}
	r.gate.ForgetVote(term) // the store holds the leader's vote, in place of any that this node cast
	r.awaitElection()
	r.acknowledge(done.from, term, last.Index)
}
