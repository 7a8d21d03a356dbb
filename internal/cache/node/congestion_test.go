package node_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestWaitingWritersSendNoBytes(t *testing.T) {
	const clients, each = 32, 3
	f, data := newFarm(t, 1), noise(1, chunk.Bytes+1)
	m := f.nodes[0]
	m.diskStuck.Store(true)
	var opened atomic.Int64
	blob := content.BytesBlob(data)
	blob.Open = func() (io.ReadCloser, error) {
		opened.Add(1)
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	var bundle content.Bundle
	bundle.Add(blob)
	var writers errgroup.Group
	for range clients {
		client := f.client(patient)
		for range each {
			writers.Go(func() error {
				_, err := client.Upload(t.Context(), &bundle, []content.Ref{blob.Ref})
				return err
			})
		}
	}
	eventually(t, "every slot is taken", func() bool { return m.largeBegun.Load() >= node.MaxStreams })
	if received := m.received.Load(); received > chunk.Bytes {
		t.Errorf("a node that can store nothing was sent %d bytes", received)
	}
	m.diskStuck.Store(false)
	check(t, writers.Wait())
	// Those that got a slot later found the blob there.
	if opened.Load() > node.MaxStreams {
		t.Errorf("the blob was sent %d times", opened.Load())
	}
}
