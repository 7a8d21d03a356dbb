//go:build !portable

package rpc

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

type tcpInfo = unix.TCPInfo

// metered returns a dialled connection in a form that inspect can tell of. Linux counts by itself.
func metered(conn net.Conn) net.Conn { return conn }

// inspect calls read unless the socket is closed.
func (s *socket) inspect(read func(*socket, *tcpInfo)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			read(s, info)
		}
	})
}

func (s *socket) setTimeout(timeout time.Duration) {
	s.set(unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func (s *socket) setProbes(idleSeconds, intervalSeconds int) {
	s.set(unix.TCP_KEEPIDLE, idleSeconds)
	s.set(unix.TCP_KEEPINTVL, intervalSeconds)
}

// probeAfter returns the silence after which TCP probes, or 0 for a tunnel.
func probeAfter(s *socket) time.Duration {
	var seconds int
	if s != nil {
		s.control(func(fd int) { seconds, _ = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE) })
	}
	return time.Duration(seconds) * time.Second
}
