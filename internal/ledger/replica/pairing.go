package replica

// Among three voters, an entry of the leader's term is committed once the leader and one follower have it on their
// disks. The follower can see that as well as the leader can, and a round trip sooner: the leader tells it when its own
// sync has ended. That is only for the hosts of cells, where each step's dependents wait for the commit.
// See journal/commits-at-the-host.md.
//
// Invariant: a follower takes for committed only what its leader would, on hearing from it at that moment. So it goes
// by one start of one leader, in one term and under one list, and by nothing that either disk has yet to sync.
// Whatever a client is told still passes the leader's barrier.

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// pairingProtocol is the first in which followers understand that word.
const pairingProtocol = 11

// ownContext marks the heartbeat by which a follower tells its own Raft. No read index has that length.
const ownContext = "own"

// A pairing is both ends of that.
type pairing struct {
	*base
	word leadersWord // the latest
}

type leadersWord struct {
	from, incarnation, revision uint64
	stored                      raftlog.Position
}

func (c *pairing) makesMajority(p *group.Peer) bool {
	isThat := func(other *group.Peer) bool { return other == p }
	return p.Votes && c.group.Votes() && c.group.Most(c.group.Members, isThat)
}

// spares reports whether a follower gets this leader's word, and so needs no news of a commit.
func (c *pairing) spares(p *group.Peer) bool {
	return c.store.State.Protocol() >= pairingProtocol && c.store.State.HostsCell(p.Name) && c.makesMajority(p)
}

// tell follows a leader's sync of its new entries.
func (c *pairing) tell() {
	for _, p := range c.group.Peers {
		if c.spares(p) {
			stored := &wire.LeaderStored{Last: c.store.Log.Last().Wire(), Incarnation: c.incarnation}
			c.send(p.ID, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Stored{Stored: stored}})
		}
	}
}

// hear keeps a word, which may come before the entries do.
func (c *pairing) hear(p *group.Peer, stored *wire.LeaderStored) {
	c.word = leadersWord{p.ID, stored.GetIncarnation(), c.group.Members.Revision, raftlog.PositionOf(stored.GetLast())}
}

// commit tells Raft of the entries that both disks have.
func (c *pairing) commit() {
	word, p := c.word, c.group.Find(c.word.from)
	if p == nil || c.store.Failed() {
		return
	}
	// Two logs that have an entry of one term at one index are the same up to there.
	status, both := c.node.BasicStatus(), c.store.Log.At(min(word.stored.Index, c.store.Log.Last().Index))
	if both.Index <= status.GetCommit() || both.Term != word.stored.Term || both.Term != status.GetTerm() {
		return
	}
	if status.Lead == p.ID && word.incarnation == p.Standing.GetIncarnation() &&
		word.revision == c.group.Members.Revision && c.makesMajority(p) {
		c.node.Receive(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(p.ID), To: new(c.group.ID),
			Term: &both.Term, Commit: &both.Index, Context: []byte(ownContext),
		})
	}
}

// isOwnEcho reports whether a message is Raft's answer to such a heartbeat, which the leader never sent.
func isOwnEcho(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgHeartbeatResp && string(m.GetContext()) == ownContext
}
