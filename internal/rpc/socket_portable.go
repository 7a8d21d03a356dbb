//go:build !linux || portable

package rpc

// Without Linux's TCP_INFO, a client counts what passes between TLS and the socket, so that it still tells a slow
// transfer from a stalled one. Bytes count as acknowledged once the kernel has taken them. Losses go unseen.

import (
	"net"
	"slices"
	"sync"
	"time"
)

// A tcpInfo has the fields of Linux's that this package reads. Its round trips are in µs, and its other times in ms.
type tcpInfo struct {
	Bytes_acked, Bytes_received                                uint64
	Last_ack_recv, Last_data_recv, Notsent_bytes, Rtt, Min_rtt uint32

	// These stay 0.
	Unacked, Rttvar, Retrans, Total_retrans, Data_segs_out, Rcv_ooopack uint32
	Retransmits, Ca_state                                               uint8
}

// meters maps each open *net.TCPConn that was dialled to its *meteredConn.
var meters sync.Map

// meteredPiece is how much of a write must be taken for progress to show.
const meteredPiece = 16 << 10

type meteredConn struct {
	net.Conn

	mu           sync.Mutex
	counts       tcpInfo
	heard, taken time.Time
}

func metered(conn net.Conn) net.Conn {
	if socketOf(conn) == nil {
		return conn
	}
	now := time.Now()
	c := &meteredConn{Conn: conn, heard: now, taken: now}
	meters.Store(conn, c)
	return c
}

func (c *meteredConn) Close() error {
	meters.Delete(c.Conn)
	return c.Conn.Close()
}

func (c *meteredConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	if n > 0 {
		if c.counts.Bytes_received == 0 { // only the answer to the greeting is known to be one
			c.counts.Rtt = uint32(time.Since(c.heard).Microseconds())
			c.counts.Min_rtt = c.counts.Rtt
		}
		c.counts.Bytes_received += uint64(n)
		c.heard = time.Now()
	}
	return n, err
}

func (c *meteredConn) Write(data []byte) (written int, _ error) {
	for piece := range slices.Chunk(data, meteredPiece) {
		c.noteWrite(0, len(data)-written)
		n, err := c.Conn.Write(piece)
		written += n
		if c.noteWrite(n, len(data)-written); err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *meteredConn) noteWrite(taken, waiting int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts.Bytes_acked += uint64(taken)
	if c.counts.Notsent_bytes = uint32(waiting); taken > 0 {
		c.taken = time.Now()
	}
}

func (c *meteredConn) info() *tcpInfo {
	c.mu.Lock()
	defer c.mu.Unlock()
	info := c.counts
	info.Last_data_recv = uint32(time.Since(c.heard).Milliseconds())
	info.Last_ack_recv = uint32(time.Since(c.taken).Milliseconds())
	return &info
}

func (s *socket) inspect(read func(*socket, *tcpInfo)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if meter, open := meters.Load(s.conn); open {
		read(s, meter.(*meteredConn).info())
	}
}

// TCP's own timers stay as the dialer set them. Pings find a silent peer.
func (*socket) setTimeout(time.Duration) {}
func (*socket) setProbes(_, _ int)       {}
func probeAfter(*socket) time.Duration   { return 0 }
