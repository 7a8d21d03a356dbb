package rpc

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/credentials"
)

// A starvedHandshake takes a while for its own part, and then needs a byte from its peer.
type starvedHandshake struct {
	credentials.TransportCredentials
	own time.Duration
}

func (h starvedHandshake) ClientHandshake(ctx context.Context, _ string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	time.Sleep(h.own)
	_, err := conn.Read(make([]byte, 1))
	return conn, nil, err
}

func TestOnlyThePeersSilenceEndsAHandshake(t *testing.T) {
	const own = 3 * silenceLimit
	for silence, succeeds := range map[time.Duration]bool{silenceLimit - time.Second: true, silenceLimit + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer near.Close()
			defer time.AfterFunc(own+silence, func() { _, _ = far.Write([]byte{1}) }).Stop()
			_, _, err := countedTransport{starvedHandshake{own: own}}.ClientHandshake(t.Context(), "", near)
			if (err == nil) != succeeds {
				t.Errorf("after the peer's silence of %v: %v", silence, err)
			}
		})
	}
}
