package replica

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrylabs/quarry/internal/ledger/checkpoint"
	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/raftnode"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// uploadTicks is how long a checkpoint waits for a follower that has gone silent. A minute lets it restart, and the
	// checkpoint meanwhile keeps deleted tables on the disk.
	uploadTicks raftnode.Tick = 1200
	// maxPinnedBytes bounds the log that is kept for followers that are catching up.
	maxPinnedBytes = 8 << 30
)

// A catchUp gives a follower that needs entries which the leader has discarded, or that has forked, a checkpoint of the
// leader's whole store, log included. To Raft that is one long append: it ends with an acknowledgement of the checkpoint's last entry.
type catchUp struct {
	*base
	wanted   map[uint64]bool               // by the followers for which Raft has asked
	uploads  map[uint64]*checkpoint.Upload // by follower
	download checkpoint.Download
}

func newCatchUp(b *base) *catchUp {
	return &catchUp{b, map[uint64]bool{}, map[uint64]*checkpoint.Upload{}, checkpoint.Download{Disk: b.store.Disk, Send: b.send}}
}

func (c *catchUp) uploadTo(id uint64) *checkpoint.Upload {
	if c.uploads[id] == nil {
		c.uploads[id] = &checkpoint.Upload{
			Send:   func(message *wire.LedgerMessage) { c.send(id, message) },
			Report: func(status raft.SnapshotStatus) { c.node.ReportSnapshot(id, status) },
		}
	}
	return c.uploads[id]
}

// needed returns the index after which the log is pinned.
func (c *catchUp) needed() uint64 {
	needed := uint64(math.MaxUint64)
	if c.store.Log.Size() > maxPinnedBytes {
		return needed
	}
	for _, p := range c.group.Peers {
		if last, offered := c.uploadTo(p.ID).Last(); offered {
			needed = min(needed, last.Index)
		} else if progress := c.node.Progress(p.ID); progress.State == tracker.StateReplicate && c.group.Hears(p) {
			needed = min(needed, progress.Match)
		}
	}
	return needed
}

func (c *catchUp) startUploads() {
	for _, p := range c.group.Peers {
		if c.wanted[p.ID] && c.uploadTo(p.ID).Start(c.store.Disk, c.random.Uint64(), c.store.Log.Last()) {
			c.env.Suspect() // rot here would be copied
		}
	}
	clear(c.wanted)
}

// replace offers a checkpoint to a follower whose store holds another history.
func (c *catchUp) replace(p *group.Peer) {
	if _, offered := c.uploadTo(p.ID).Last(); !offered && c.store.Log.Last().Term == c.node.Term() {
		c.node.ResetProgress(p.ID, p.Votes) // so that the offer stands until the follower acknowledges it
		c.wanted[p.ID] = true
		c.startUploads()
	}
}

func (c *catchUp) tick() {
	for _, p := range c.group.Peers {
		upload := c.uploadTo(p.ID)
		switch last, offered := upload.Last(); {
		case !offered:
		case c.node.Leader() != c.group.ID, last.Term != c.node.Term(), c.store.Log.At(last.Index) != last,
			c.node.Progress(p.ID).State == tracker.StateReplicate, c.group.Now-p.Heard > uploadTicks:
			upload.Drop()
		case c.group.Now%retryTicks == 0:
			upload.Offer()
		}
	}
}

// dropRemoved withdraws the offers to schedulers that are no longer members.
func (c *catchUp) dropRemoved() {
	for id, upload := range c.uploads {
		if c.group.Find(id) == nil {
			upload.Drop()
		}
	}
}

func (c *catchUp) stop() {
	c.download.Drop()
	for _, upload := range c.uploads {
		upload.Drop()
	}
}

func (c *catchUp) receiveOffer(from uint64, offer *wire.CheckpointOffer) {
	switch last := raftlog.PositionOf(offer.GetLast()); {
	case last.Term != c.node.Term():
	case c.store.Log.Last().Before(last):
		c.download.Accept(from, offer)
	default:
		c.download.Drop()
		c.acknowledge(from, last.Term, last.Index)
	}
}

// take returns a checkpoint that has arrived whole, unless the log has passed it by. Otherwise dir is empty.
func (c *catchUp) take() (dir string, last raftlog.Position, from uint64) {
	if c.store.Failed() {
		return "", last, 0
	}
	if done, from := c.download.Take(); done != nil {
		if last = raftlog.PositionOf(done.Offer.GetLast()); last.Term == c.node.Term() && c.store.Log.Last().Before(last) {
			return done.Dir, last, from
		}
	}
	return "", last, 0
}
