package rpc

import (
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/connectivity"
)

// stuckTimeouts in a row take TCP over a second.
const stuckTimeouts = 3

// Stuck reports whether the path has no connection, or one that sends the same packet again and again in vain.
// A link that is only slow does neither.
func (p *Path) Stuck() (stuck bool) {
	p.inspect(func(_ *socket, info *unix.TCPInfo) { stuck = info.Retransmits >= stuckTimeouts })
	return stuck || p.GetState() != connectivity.Ready
}
