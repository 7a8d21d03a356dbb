package rpc

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A peer that leaves a handshake, a packet or a ping unanswered for silenceLimit is dropped.
	// Where silentRounds of TCP's resending take longer, it has those, up to longestSilence.
	silenceLimit   = 5 * time.Second
	longestSilence = 30 * time.Second
	silentRounds   = 8

	// measureInterval keeps a busy connection from paying a system call for each message.
	measureInterval = 250 * time.Millisecond
	// pingSlack allows for gRPC noting the time of a read a little apart from a patientConn.
	pingSlack = 100 * time.Millisecond
)

// silenceFor returns the silence to bear on a connection. The kernel times the round trips, so a busy peer does not stretch them.
func silenceFor(info *tcpInfo) time.Duration {
	return silenceAfter(time.Duration(info.Rtt+4*info.Rttvar) * time.Microsecond) // RFC 6298
}

func silenceAfter(round time.Duration) time.Duration {
	least := silenceLimit
	if IsNarrow() {
		least = NarrowSilence
	}
	return min(max(silentRounds*round, least), longestSilence).Truncate(time.Second)
}

// A patientConn ends when its peer has been silent for too long, by the measure of its own link. gRPC's limits are fixed, and
// behind a full queue they break every connection, whereupon the handshakes keep it full. So they are set to longestSilence.
type patientConn struct {
	net.Conn
	socket       *socket       // nil in a tunnel
	carrier      *Path         // of a tunnel, if it is known
	pingInterval time.Duration // the silence after which gRPC pings
	probeAfter   time.Duration // that after which TCP probes, if this end dialled

	mu       sync.Mutex
	limit    time.Duration // 0 until it is first measured
	timeout  time.Duration // TCP's own: the limit, and what is excused
	measured time.Time     // when the kernel was last asked: see measureInterval
	trickled time.Time     // when the kernel last saw bytes move; Read shows only whole records of TLS
	heard    time.Time     // zero while the greeting is due
	asked    time.Time     // when a ping went out, if nothing has been heard since
	writing  bool          // so a ping would have to wait
	deadline time.Time     // for reads
	queue    queueMeter
	trouble  troubleMeter
	peak     peak
}

// socketOf returns nil for a tunnel.
func socketOf(conn net.Conn) *socket {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &socket{conn: tcp}
	}
	return nil
}

func (c *patientConn) Read(data []byte) (int, error) {
	defer c.note(func(now time.Time) { c.heard, c.asked = now, time.Time{} })
	return c.Conn.Read(data)
}

func (c *patientConn) Write(data []byte) (int, error) {
	c.note(func(now time.Time) {
		if c.writing = true; c.asked.IsZero() && now.Sub(c.heard) >= c.pingInterval-pingSlack { // this is a ping, or one follows
			c.asked = now
		}
	})
	defer c.note(func(time.Time) { c.writing = false })
	return c.Conn.Write(data)
}

// note makes a change, and sets the time by which the peer must be heard.
func (c *patientConn) note(change func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	change(now)
	c.measure(now)
	var deadline time.Time
	if !c.asked.IsZero() {
		deadline = c.asked.Add(c.limit)
	} else if c.writing {
		deadline = c.heard.Add(c.pingInterval + c.limit)
	}
	if least := c.trickled.Add(c.limit); !deadline.IsZero() && !c.heard.IsZero() && least.After(deadline) {
		deadline = least
	}
	if !deadline.Equal(c.deadline) {
		c.deadline = deadline
		_ = c.SetReadDeadline(deadline) // it fails only once the connection has ended
	}
}

func (c *patientConn) measure(now time.Time) {
	if now.Sub(c.measured) < measureInterval {
		return
	}
	if c.measured = now; c.socket == nil {
		if c.limit = silenceLimit; c.carrier != nil {
			c.carrier.inspect(func(_ *socket, info *tcpInfo) {
				if info.Bytes_received >= c.queue.received+bulkBytes {
					c.trickled = now
				}
				c.limit, c.queue.received = silenceFor(info), info.Bytes_received
			})
		}
		return
	}
	limit, timeout := silenceLimit, silenceLimit
	c.socket.inspect(func(_ *socket, info *tcpInfo) {
		if info.Bytes_received != c.queue.received {
			c.trickled = now.Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
		}
		if info.Bytes_acked != c.queue.acked && info.Notsent_bytes > 0 { // a ping waits behind what the peer is taking
			c.trickled = now.Add(-time.Duration(info.Last_ack_recv) * time.Millisecond)
		}
		bulk := info.Bytes_received >= c.queue.received+bulkBytes
		limit = c.peak.hold(max(silenceFor(info), silenceAfter(c.queue.wait(info, now))), bulk, now)
		timeout = limit + c.trouble.excuse(info, now)
	})
	if timeout != c.timeout {
		c.timeout = timeout
		c.socket.setTimeout(timeout)
	}
	if limit == c.limit {
		return
	}
	if c.limit = limit; c.probeAfter > 0 { // the probes alone could fill a narrow link
		stretch, usual := float64(limit/silenceLimit), dialer.KeepAliveConfig
		idle := max(c.probeAfter.Seconds(), stretch*usual.Idle.Seconds())
		c.socket.setProbes(int(idle), int(stretch*usual.Interval.Seconds()))
	}
}

func silenceOn(s *socket) time.Duration {
	limit := silenceLimit
	if s != nil {
		s.inspect(func(_ *socket, info *tcpInfo) { limit = silenceFor(info) })
	}
	return limit
}

// set sets an option of TCP.
func (s *socket) set(option, value int) {
	s.control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, value) })
}

// control calls use unless the socket is closed.
func (s *socket) control(use func(fd int)) {
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
