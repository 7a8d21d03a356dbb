package replica

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A follower that needs entries which the leader has discarded, or that has forked, gets a checkpoint of the
// leader's whole store, log included. To Raft that is one long append: it ends with an
// acknowledgement of the checkpoint's last entry.
const (
	// uploadTicks is how long a checkpoint waits for a follower that has gone silent.
	uploadTicks tick = 1200
	// maxPinnedBytes bounds the log that is kept for followers that are catching up.
	maxPinnedBytes = 8 << 30
)

// neededByFollowers returns the index after which the log is pinned.
func (r *Replica) neededByFollowers() uint64 {
	needed := uint64(math.MaxUint64)
	if r.log.Size() > maxPinnedBytes {
		return needed
	}
	for _, p := range r.peers {
		if last, offered := p.upload.Last(); offered {
			needed = min(needed, last.Index)
		} else if progress := r.node.Progress(p.id); progress.State == tracker.StateReplicate && r.hears(p) {
			needed = min(needed, progress.Match)
		}
	}
	return needed
}

func (r *Replica) startUploads() {
	for _, p := range r.peers {
		if p.needsUpload && p.upload.Start(r.disk, r.random.Uint64(), r.log.Last()) {
			r.env.Suspect() // rot here would be copied
		}
		p.needsUpload = false
	}
}

// replaceStore offers a checkpoint to a follower whose store holds another history.
func (r *Replica) replaceStore(p *peer) {
	if _, offered := p.upload.Last(); !offered && r.log.Last().Term == r.node.Term() {
		r.node.ResetProgress(p.id, p.votes) // so that the offer stands until the follower acknowledges it
		p.needsUpload = true
		r.startUploads()
	}
}

func (r *Replica) tickUploads() {
	for _, p := range r.peers {
		switch last, offered := p.upload.Last(); {
		case !offered:
		case r.node.Leader() != r.id, last.Term != r.node.Term(), r.log.At(last.Index) != last,
			r.node.Progress(p.id).State == tracker.StateReplicate, r.now-p.heard > uploadTicks:
			p.upload.Drop()
		case r.now%retryTicks == 0:
			p.upload.Offer()
		}
	}
}

func (r *Replica) receiveOffer(p *peer, offer *wire.CheckpointOffer) {
	switch last := raftlog.PositionOf(offer.GetLast()); {
	case !r.gate.Joined() || last.Term != r.node.Term():
	case r.log.Last().Before(last):
		r.download.Accept(p.id, offer)
	default:
		r.download.Drop()
		r.acknowledge(p.id, last.Term, last.Index)
	}
}

// installDownload swaps in a checkpoint that has arrived whole, unless the log has passed it by.
func (r *Replica) installDownload() {
	if r.disk.Failure() != nil {
		return
	}
	done, from := r.download.Take()
	if done == nil {
		return
	}
	last := raftlog.PositionOf(done.Offer.GetLast())
	term, applied := r.node.Term(), r.log.At(r.state.Applied())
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
	if r.forkedIn = 0; r.log.Lacks(applied) {
		r.fail(r.forks.keep(&forkError{applied, leftBehind}))
	}
	if r.disk.Failure() != nil || r.fail(r.disk.DropAside()) {
		return
	}
	r.gate.ForgetVote(term) // the store holds the leader's vote, in place of any that this node cast
	r.awaitElection()
	r.acknowledge(from, term, last.Index)
}
