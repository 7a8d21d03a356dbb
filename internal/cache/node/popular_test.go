package node_test

import (
	"bytes"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAPopularChunkIsServedByNodesThatDoNotOwnIt(t *testing.T) {
	f, data := newFarm(t, 8), noise(1, chunk.Bytes/8)
	tr, client := newTree(data), f.client(patient)
	tr.upload(t, client)
	digests, sizes := wire.PackRefs(tr.refs)
	for _, m := range f.nodes {
		read := func(request *wire.ReadRequest) *wire.ReadResponse {
			request.Digests, request.Sizes = digests, sizes
			response, err := m.direct.Read(t.Context(), request)
			check(t, err)
			return response
		}
		if m.holds(false, tr.root) {
			eventually(t, "an owner refers a reader on", func() bool { return read(&wire.ReadRequest{MayRefer: true}).GetRefers() })
		}
		if chunks := read(&wire.ReadRequest{Referred: true}).GetChunks(); len(chunks) != 1 || !bytes.Equal(chunks[0], data) {
			t.Errorf("%s did not serve a reader that was referred to it", m.config.Name)
		}
	}

	t.Log("readers get it though the node that they are referred to is dead")
	for _, m := range f.nodes {
		if !m.holds(false, tr.root) {
			m.stop()
		}
	}
	var reads errgroup.Group
	for range 200 {
		reads.Go(func() error {
			return client.Fetch(t.Context(), tr.refs, func(content.Ref, []byte) error { return nil })
		})
	}
	check(t, reads.Wait())
}

func TestReachableGetsPastDeadNodes(t *testing.T) {
	f := newFarm(t, 6)
	client := f.client(patient)
	for _, m := range f.nodes[:4] {
		m.stop()
		check(t, client.Reachable(t.Context()))
	}
}
