package cell

import "github.com/quarrylabs/quarry/internal/message"

// This file holds the streams to the other cells. A host must join only epochs that have the same routes.

// A PeerStream is a cell's end of its stream to another. Send must not block.
type PeerStream interface {
	Send(loans *message.Loans)
}

// A Peer is one such stream.
type Peer struct {
	number int
	stream PeerStream
}

// ConnectPeer takes a new stream to another cell, in place of any other.
func (c *Cell) ConnectPeer(number int, stream PeerStream) *Peer {
	c.peers[number] = &Peer{number, stream}
	c.dispatcher.ConnectPeer(number)
	return c.peers[number]
}

// HearPeer takes a stream's next message. It passes over one that has been replaced.
func (c *Cell) HearPeer(p *Peer, loans *message.Loans) {
	if c.peers[p.number] == p {
		c.dispatcher.HearPeer(p.number, loans)
	}
}

// Undeliverable takes a message that a stream could not carry for its content. The stream must then end.
func (c *Cell) Undeliverable(p *Peer, loans *message.Loans, cause error) {
	if c.peers[p.number] == p {
		c.dispatcher.Undeliverable(p.number, loans, cause)
	}
}

// DisconnectPeer says that a stream has ended.
func (c *Cell) DisconnectPeer(p *Peer) {
	if c.peers[p.number] == p {
		c.peers[p.number] = nil
		c.dispatcher.DisconnectPeer(p.number)
	}
}
