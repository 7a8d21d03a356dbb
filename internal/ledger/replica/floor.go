package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An old disk looks like an ordinary restart, so every start is taken for a loss
// of memory. The replica takes no part in Raft until it has a floor:
//
//   - a term at least as high as any that it may have voted in. It moves to that
//     term, and casts no vote in it;
//   - a position such that a log that reaches it holds every confirmed entry that
//     this node may have acknowledged. It supports no candidate, itself included,
//     whose log falls short.
//
// All the peers together give a floor: whoever counted on this node is among them.
//
// So do the witnesses, which is how a bare majority starts. They know the confirmed
// position but not the votes in flight, so the replica first fences them: it has them
// record the first term of a new epoch. Terms enter an epoch only once a majority of
// the witnesses have it, so the fence is above every term that this node ever knew,
// and no leader from before it can confirm anything more through the witnesses.
// That costs an election, so it is the last resort.
type floor struct {
	known    bool
	term     uint64
	position raftlog.Position

	// question changes whenever a peer is seen to have restarted. The answers to one question
	// are thus all newer than any loss of memory among those who give them.
	question uint64

	stuck   tick                // ticks for which only the witnesses could have helped
	replies []*wire.Attestation // by witness, in the current phase
	fence   uint64              // the term being recorded; 0 while only reading
	fenced  bool
}

const (
	epochBits = 32 // a term is its epoch, then this many bits

	// peerPatience is how long to wait for the last of the peers.
	peerPatience tick = 10
	// witnessPatience is how long to wait for the last of the witnesses. One that answers
	// may have an old disk, or one may be down. It takes both to mislead a majority.
	witnessPatience tick = 40
	// blankPatience is how long to wait before a blank witness counts towards that majority.
	// It may have been wiped, but it may also be so new that no leader has reached it.
	blankPatience tick = 600
)

func (f *floor) allowsVote(m *raftpb.Message) bool {
	mayHaveVoted := m.GetType() == raftpb.MsgVote && m.GetTerm() <= f.term
	return !mayHaveVoted && !(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}).Before(f.position)
}

func (r *Replica) mayLead() bool { return r.floor.known && !r.log.Last().Before(r.floor.position) }

// setFloor keeps the lowest position. Each is safe, and a high one may be an entry that died with its leader.
func (r *Replica) setFloor(term uint64, position raftlog.Position) {
	f := &r.floor
	if !f.known || position.Before(f.position) {
		f.position = position
	}
	if !f.known {
		r.loseLeader(0)
	}
	f.known, f.term = true, max(f.term, term)
	r.raiseTerm(term)
}

func (r *Replica) answered(p *peer) bool { return p.standing.GetAnswer() == r.floor.question }

func (r *Replica) learnFromPeers() {
	if r.mayLead() {
		return
	}
	var term uint64
	var position raftlog.Position
	for _, p := range r.peers {
		if !r.answered(p) {
			return
		}
		term, position = max(term, p.standing.GetTerm()), position.Max(raftlog.PositionOf(p.standing.GetLast()))
	}
	if r.floor.known {
		term = 0 // every vote since the first floor is remembered
	}
	r.setFloor(term, position)
}

// needsWitnesses reports whether a majority is in touch, and yet this node can neither follow nor lead.
func (r *Replica) needsWitnesses() bool {
	inTouch := 1
	for _, p := range r.peers {
		if r.answered(p) && r.hears(p) {
			inTouch++
		}
	}
	return !r.floor.fenced && !r.mayLead() && r.node.BasicStatus().Lead == 0 && inTouch >= majority(r.config.Schedulers)
}

func (r *Replica) tickFloor() {
	f := &r.floor
	if !r.needsWitnesses() {
		f.stuck, f.replies, f.fence = 0, nil, 0
		return
	}
	if f.stuck++; f.stuck%retryTicks == 0 && f.stuck >= peerPatience {
		r.askWitnesses()
	}
	r.learnFromWitnesses()
}

func (r *Replica) askWitnesses() {
	f := &r.floor
	if f.replies == nil {
		f.replies = make([]*wire.Attestation, r.config.Witnesses)
	}
	for witness, reply := range f.replies {
		if reply == nil {
			r.env.Attest(witness, &wire.Attestation{Term: f.fence, Asker: r.incarnation})
		}
	}
}

func (f *floor) noteReply(witness int, reply *wire.Attestation) {
	if f.replies != nil && reply.GetTerm() >= f.fence {
		f.replies[witness] = reply
	}
}

func (r *Replica) learnFromWitnesses() {
	f := &r.floor
	var term uint64
	var position raftlog.Position
	var replied, informed int
	for _, reply := range f.replies {
		if reply != nil {
			replied++
		}
		if reply.GetPosition().GetIndex() > 0 {
			informed++
		}
		term, position = max(term, reply.GetTerm()), position.Max(raftlog.PositionOf(reply.GetPosition()))
	}
	all := replied > 0 && replied == len(f.replies)
	if f.stuck >= blankPatience {
		informed = replied
	}
	enough := f.stuck >= peerPatience+witnessPatience && informed >= majority(len(f.replies))
	switch {
	case !all && !enough:
	case f.fence == 0:
		f.fence, f.replies = (max(term, r.term())>>epochBits+1)<<epochBits, nil
		r.askWitnesses()
	default:
		slog.Info("not every scheduler answers, so the cache nodes have vouched for the ledger", "term", f.fence, "index", position.Index)
		r.setFloor(f.fence, position)
		f.fenced, f.replies = true, nil
	}
}
