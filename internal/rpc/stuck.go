package rpc

import (
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/connectivity"
)

// stuckTimeouts in a row take TCP over a second.
const stuckTimeouts = 3

// Stuck reports whether the path has no connection, or one that sends the same packet again and again in vain.
// A link that is only slow does neither.
func (p *Path) Stuck() bool { return p.LosesPackets() || p.GetState() != connectivity.Ready }

// LosesPackets is Stuck by the kernel's word alone.
func (p *Path) LosesPackets() (loses bool) {
	p.inspect(func(_ *socket, info *unix.TCPInfo) { loses = info.Retransmits >= stuckTimeouts })
	return loses
}
