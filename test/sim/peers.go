package sim

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file carries the streams between cells. Each has its own delays, and may break while both cells live.

// peerPatience is the silence after which a host ends such a stream.
const peerPatience = 3 * time.Second

// A peerStream is one cell's end of its stream to another.
type peerStream struct {
	from  *cellLife
	far   *peerStream
	end   *kernel.End
	peer  *cell.Peer
	heard time.Duration // by the cell's age
}

// callPeers opens a stream to each cell of a higher number that lacks one, and ends those that are silent.
func (c *cellLife) callPeers() {
	for _, number := range slices.Sorted(maps.Keys(c.peers)) {
		s := c.peers[number]
		if s.end.Send(func() { s.far.heard = s.far.from.age }); c.age-s.heard > peerPatience {
			s.close()
		}
	}
	for number, post := range c.posts {
		other := c.cluster.lives[post.Epoch]
		if s := c.peers[number]; number > c.Cell && s != nil && s.far.from != other {
			s.close()
		}
		if number > c.Cell && c.peers[number] == nil && other != nil && other.knowsOf(c) {
			near, far := &peerStream{from: c}, &peerStream{from: other}
			near.far, far.far = far, near
			near.end, far.end = kernel.Connect(c.Process, other.Process)
			near.open()
			near.end.Send(func() { other.post(far.open) })
		}
	}
}

func (c *cellLife) knowsOf(other *cellLife) bool {
	return c.Alive() && !c.ended && other.Cell < len(c.posts) && c.posts[other.Cell].Epoch == other.Epoch
}

func (s *peerStream) open() {
	c, number := s.from, s.far.from.Cell
	if earlier := c.peers[number]; earlier != nil {
		earlier.close()
	}
	c.peers[number], c.streams, s.heard = s, append(c.streams, s.end), c.age
	s.peer, s.end.OnClose = c.cell.ConnectPeer(number, s), func() { c.post(s.close) }
}

func (s *peerStream) close() {
	c := s.from
	s.end.Close()
	c.cluster.checker.parted(c)
	c.cell.DisconnectPeer(s.peer)
	maps.DeleteFunc(c.peers, func(_ int, other *peerStream) bool { return other == s })
}

// Send implements cell.PeerStream.
func (s *peerStream) Send(loans *message.Loans) {
	k, to := s.from.cluster.checker, s.far.from
	k.sentLoans(s.from, loans)
	loans = message.ToLoans(proto.CloneOf(loans.Wire()))
	s.end.Send(func() {
		to.post(func() {
			k.heardLoans(loans)
			to.cell.HearPeer(s.far.peer, loans)
		})
	})
}
