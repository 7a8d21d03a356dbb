package rpc

import (
	"context"
	"net"
	"sync/atomic"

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
	conn, info, err := t.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	return countedConn{conn}, info, nil
}
