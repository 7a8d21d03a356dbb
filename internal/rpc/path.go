package rpc

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// A Path is a connection that can say how slow the network under it is.
type Path struct {
	*grpc.ClientConn
	socket atomic.Pointer[socket] // of the latest connection; nil until there has been one
}

// DialPath is Dial for a Path.
func DialPath(credential trust.Credential, member cluster.Member, role trust.Role) (*Path, error) {
	return dialPath(credential, member, role, func(*net.TCPConn) {})
}

func dialPath(
	credential trust.Credential, member cluster.Member, role trust.Role, prepare func(*net.TCPConn),
) (p *Path, err error) {
	p = &Path{}
	p.ClientConn, err = dial(credential, trust.Identity{Name: member.Name, Role: role}, func(ctx context.Context) (net.Conn, error) {
		conn, err := DialContext(ctx, "tcp", member.Address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			prepare(tcp)
			p.socket.Store(&socket{conn: tcp})
		}
		return conn, err
	})
	return p, err
}

// RoundTrip returns what the network adds to a call, or 0 if there is no connection: the kernel's smoothed round trip,
// plus the likely wait for a lost packet. The kernel acknowledges within 40 ms however busy a process is,
// so load is not mistaken for a bad link.
func (p *Path) RoundTrip() (roundTrip time.Duration) {
	p.inspect(func(s *socket, info *tcpInfo) { roundTrip = s.loss.roundTrip(info) })
	return roundTrip
}

// Backlog returns how long what was on its way at an earlier call has gone unacknowledged, though the peer's
// own data still arrives. It shows a full uplink before the first delayed round trip has ended.
func (p *Path) Backlog() (backlog time.Duration) {
	p.inspect(func(s *socket, info *tcpInfo) { backlog = s.acks.backlog(info, time.Now()) })
	return backlog
}

// Forever is the Silence of a path that has no connection.
const Forever = time.Duration(math.MaxInt64)

// The kernel of a paused peer still acknowledges fewSegments, which show nothing.
const fewSegments = 4

// Silence returns the time since bytes last came from the peer, or were taken from a queue for it.
func (p *Path) Silence() time.Duration {
	silence := Forever
	if p.GetState() == connectivity.Ready {
		p.inspect(func(_ *socket, info *tcpInfo) {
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
	p.inspect(func(_ *socket, info *tcpInfo) {
		bytes, early = int64(info.Bytes_received), int64(info.Rcv_ooopack)
	})
	return bytes, early
}

// Sent counts the bytes that the peer has acknowledged on the present connection.
func (p *Path) Sent() (bytes int64) {
	p.inspect(func(_ *socket, info *tcpInfo) { bytes = int64(info.Bytes_acked) })
	return bytes
}

// stuckTimeouts in a row take TCP over a second.
const stuckTimeouts = 3

// Stuck reports whether the path has no connection, or one that sends the same packet again and again in vain.
// A link that is only slow does neither.
func (p *Path) Stuck() bool { return p.LosesPackets() || p.GetState() != connectivity.Ready }

// LosesPackets is Stuck by the kernel's word alone.
func (p *Path) LosesPackets() (loses bool) {
	p.inspect(func(_ *socket, info *tcpInfo) { loses = info.Retransmits >= stuckTimeouts })
	return loses
}

// Reset breaks the present connection with one small packet, ahead of all that waits on it.
func (p *Path) Reset() {
	if s := p.socket.Load(); s != nil { // both fail only once it is closed
		_ = s.conn.SetLinger(0)
		_ = s.conn.Close()
	}
}

// inspect calls read unless there is no connection.
func (p *Path) inspect(read func(*socket, *tcpInfo)) {
	if s := p.socket.Load(); s != nil {
		s.inspect(read)
	}
}

type socket struct {
	conn *net.TCPConn
	mu   sync.Mutex
	loss lossMeter
	acks ackMeter
}

// An ackMeter times one byte at a time: the first that it has seen waiting.
type ackMeter struct {
	acked uint64
	since time.Time // zero if nothing waited
}

func (m *ackMeter) backlog(info *tcpInfo, now time.Time) time.Duration {
	if m.since.IsZero() || info.Bytes_acked != m.acked {
		m.acked, m.since = info.Bytes_acked, time.Time{}
		if info.Unacked > 0 || info.Notsent_bytes > 0 {
			m.since = now
		}
		return 0
	}
	if waited := now.Sub(m.since); time.Duration(info.Last_data_recv)*time.Millisecond <= waited {
		return waited
	}
	return 0
}

const (
	// resendDelay is the least that Linux waits before it sends a lone segment again.
	resendDelay = 200 * time.Millisecond
	// lossGain is the weight of each segment, the same that TCP gives to each round trip.
	lossGain = 1.0 / 8
)

// A lossMeter smooths the share of one connection's segments that had to be sent again.
// The kernel's round trip leaves those out, so a link that loses every third packet looks fast.
type lossMeter struct {
	sent, resent uint32  // the kernel's counts of segments at the last look
	share        float64 // from 0 to 1
}

func (m *lossMeter) roundTrip(info *tcpInfo) time.Duration {
	if sent := float64(info.Data_segs_out - m.sent); sent > 0 {
		latest := min(float64(info.Total_retrans-m.resent)/sent, 1)
		m.share = latest + (m.share-latest)*math.Pow(1-lossGain, sent)
		m.sent, m.resent = info.Data_segs_out, info.Total_retrans
	}
	return time.Duration(info.Rtt)*time.Microsecond + time.Duration(m.share*float64(resendDelay))
}
