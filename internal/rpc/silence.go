package rpc

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/connectivity"
)

// Forever is the Silence of a path that has no connection.
const Forever = time.Duration(math.MaxInt64)

// The kernel of a paused peer still acknowledges fewSegments, which show nothing.
const fewSegments = 4

// Silence returns the time since bytes last came from the peer, or were taken from a queue for it.
func (p *Path) Silence() time.Duration {
	silence := Forever
	if p.GetState() == connectivity.Ready {
		p.inspect(func(_ *socket, info *unix.TCPInfo) {
			last := info.Last_data_recv
			if info.Notsent_bytes > 0 || info.Unacked > fewSegments {
				last = min(last, info.Last_ack_recv)
			}
			silence = time.Duration(last) * time.Millisecond
		})
	}
	return silence
}

// Reached reports whether the peer has ever taken a connection.
func (p *Path) Reached() bool { return p.socket.Load() != nil }

// Received counts the bytes that the present connection has brought in order, and the packets that came ahead of their turn.
func (p *Path) Received() (bytes, early int64) {
	p.inspect(func(_ *socket, info *unix.TCPInfo) {
		bytes, early = int64(info.Bytes_received), int64(info.Rcv_ooopack)
	})
	return bytes, early
}
