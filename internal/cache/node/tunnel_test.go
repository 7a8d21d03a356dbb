package node_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

const tunnelRate, tunnelPiece = 32 << 10, 4 << 10

// tunnel leads to a member. It takes a caller's bytes at once, as a deep queue does, and passes them on at tunnelRate.
func tunnel(t *testing.T, to cluster.Member) cluster.Member {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near, to.Address)
		}
	}()
	return cluster.Member{Name: to.Name, Address: listener.Addr().String()}
}

func carry(near net.Conn, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(near, far) }()
	queue := make(chan []byte, 4096)
	go func() {
		defer close(queue)
		for {
			piece := make([]byte, tunnelPiece)
			n, err := near.Read(piece)
			if err != nil {
				return
			}
			queue <- piece[:n]
		}
	}()
	for piece := range queue {
		time.Sleep(time.Duration(len(piece)) * time.Second / tunnelRate)
		_, _ = far.Write(piece) // the caller then gives up
	}
}

func TestAnUploadThatWaitsInALinksQueueIsNotGivenUp(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 1), newTree(noise(1, 8*tunnelRate))
	client, err := cache.NewClient(f.Credential("ada", trust.RoleUser), []cluster.Member{tunnel(t, f.Caches[0])}, hasty)
	check(t, err)
	defer client.Close()
	tr.upload(t, client)
}
