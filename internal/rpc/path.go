package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cluster"
	"github.com/quarrylabs/quarry/internal/trust"
)

// A Path is a connection that can say how slow the network under it is.
type Path struct {
	*grpc.ClientConn
	socket atomic.Pointer[net.TCPConn]
}

// DialPath is Dial for a Path.
func DialPath(credential trust.Credential, member cluster.Member, role trust.Role) (p *Path, err error) {
	p = &Path{}
	p.ClientConn, err = dial(credential, trust.Identity{Name: member.Name, Role: role}, func(ctx context.Context) (net.Conn, error) {
		conn, err := DialContext(ctx, "tcp", member.Address)
		if socket, ok := conn.(*net.TCPConn); ok {
			p.socket.Store(socket)
		}
		return conn, err
	})
	return p, err
}

// RoundTrip returns the kernel's smoothed round trip, or 0 if there is no connection. The kernel
// acknowledges within 40 ms however busy a process is, so load is not mistaken for a slow link.
func (p *Path) RoundTrip() (roundTrip time.Duration) {
	socket := p.socket.Load()
	if socket == nil {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only once the socket is closed.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return roundTrip
}
