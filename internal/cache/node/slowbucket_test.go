package node_test

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
)

// slowLinkTo returns an address that leads to another at slowRate.
func slowLinkTo(t *testing.T, address string) string {
	// With the huge packets of loopback, the sender's kernel would take a whole chunk at once.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400) })
	}}
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	link := new(machine)
	link.slow.Store(true)
	go func() {
		for {
			near, err := pausableListener{listener, link}.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			carry := func(to, from net.Conn) {
				_, _ = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, slowPiece))
				_ = to.Close()
			}
			go carry(near, far)
			go carry(far, near)
		}
	}()
	return listener.Addr().String()
}

func TestABucketBehindASlowLink(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	slow := *server
	slow.Address = slowLinkTo(t, server.Address)
	for name, tr := range map[string]tree{"small": newTree(noise(1, chunk.Bytes-1)), "large": newTree(noise(2, chunk.Bytes+1))} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, 1)
			m := f.nodes[0]
			m.stop()
			m.fs, m.config.Bucket = vfs.NewMem(), slow.Settings(name)
			m.start()
			m.awaitSynced()
			tr.upload(t, f.client(hasty))
			m.stop() // so that it holds nothing in memory
			m.start()
			m.awaitSynced()
			tr.verify(t, f.client(hasty))
		})
	}
}
