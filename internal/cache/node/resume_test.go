package node_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// breakingLinkTo returns an address that leads to another, and ends each connection once it has carried so many bytes.
// It calls broke at each break.
func breakingLinkTo(t *testing.T, address string, limit int64, broke func()) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				far, err := net.Dial("tcp", address)
				if err != nil {
					return
				}
				defer far.Close()
				go func() { _, _ = io.Copy(near, far) }()
				if _, err := io.CopyN(far, near, limit); err == nil {
					broke()
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestAnUploadGoesOnFromWhereItBroke(t *testing.T) {
	t.Parallel()
	// Every other chunk travels packed, and the others in pieces.
	var data []byte
	for seed := range 12 {
		data = append(append(data, noise(seed, chunk.Bytes)...), bytes.Repeat(noise(seed, 1<<10), chunk.Bytes>>10)...)
	}
	tr := newTree(append(data, "end"...))
	for _, store := range []string{"disk", "bucket"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, 1)
			if m := f.nodes[0]; store == "bucket" {
				m.stop()
				m.fs, m.config.Bucket = vfs.NewMem(), buckettest.Start(t).Settings("resumed")
				m.start()
				m.awaitSynced()
			}
			// What is on its way at a break is lost, so a busy machine takes more tries.
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			var breaks atomic.Int64
			behind := f.Caches[0]
			behind.Address = breakingLinkTo(t, behind.Address, 9<<20, func() {
				if breaks.Add(1) == 100 {
					giveUp()
				}
			})
			client, err := cache.NewClient(f.Credential("ada", trust.RoleUser), []cluster.Member{behind}, patient)
			check(t, err)
			defer client.Close()
			if _, err := client.Upload(ctx, tr.bundle, []content.Ref{tr.root}); err != nil || breaks.Load() < 2 {
				t.Fatalf("after %d breaks: %v", breaks.Load(), err)
			}
			tr.verify(t, f.client(patient))
		})
	}
}
