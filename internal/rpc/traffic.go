package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/credentials"
)

var traffic atomic.Int64

// Traffic returns the bytes that this process has sent and received. The machine's
// own counters would not do: they include a neighbour that fills the link.
func Traffic() int64 { return traffic.Load() }

type countedConn struct{ net.Conn }

func (c countedConn) Read(data []byte) (int, error)  { return count(c.Conn.Read(data)) }
func (c countedConn) Write(data []byte) (int, error) { return count(c.Conn.Write(data)) }

func count(bytes int, err error) (int, error) {
	traffic.Add(int64(bytes))
	return bytes, err
}

// A countedTransport wraps a connection after its handshake, since gRPC sets options only on a bare socket.
type countedTransport struct {
	credentials.TransportCredentials
}

func (t countedTransport) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	LimitUnsent(socket)
	under := socketOf(socket)
	greeting := &greetingConn{Conn: metered(socket), limit: silenceOn(under)}
	below := &gatherer{Conn: greeting}
	conn, info, err := t.TransportCredentials.ClientHandshake(ctx, authority, below)
	if err == nil { // a handshake that was cancelled may still be reading
		err = greeting.end()
	}
	if err != nil {
		return nil, nil, err
	}
	conn = &gatheredConn{Conn: conn, below: below}
	tunnel, _ := socket.(tunnelConn)
	return &patientConn{Conn: countedConn{conn}, socket: under, carrier: tunnel.carrier, pingInterval: clientPingInterval, probeAfter: probeAfter(under)}, info, nil
}

// A greetingConn limits each wait for the peer during a handshake. A limit on the whole would count this process's own
// wait for a processor. Hundreds of clients on one machine would then begin again for ever, and keep each other waiting.
type greetingConn struct {
	net.Conn
	limit time.Duration // 0 once the handshake has ended
}

func (c *greetingConn) Read(data []byte) (int, error) {
	if c.limit > 0 {
		if err := c.SetReadDeadline(time.Now().Add(c.limit)); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(data)
}

func (c *greetingConn) end() error {
	c.limit = 0
	return c.SetReadDeadline(time.Time{})
}

// maxUnsent bounds what the kernel holds for a link that is full. Left alone it takes megabytes,
// which a small call must wait behind, and which still cross the link after their call is cancelled.
const maxUnsent = 64 << 10

// LimitUnsent applies maxUnsent to a socket.
func LimitUnsent(socket net.Conn) {
	if s := socketOf(socket); s != nil {
		s.set(unix.TCP_NOTSENT_LOWAT, maxUnsent)
	}
}
