package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A client turns to a second node if the first is slow, and then both write the blob.
func TestABlobThatTwoNodesWriteToABucketCountsOnce(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "blobs-count-twice", "count as 1000")
	server, f := buckettest.Start(t), newFarm(t, 2)
	for _, m := range f.nodes {
		m.stop()
	}
	for _, m := range f.nodes {
		m.fs, m.config.Bucket = vfs.NewMem(), server.Settings("stored")
		m.start()
	}
	for _, m := range f.nodes {
		m.record()
	}
	for i, m := range f.nodes {
		m.awaitSynced()
		for _, write := range []struct {
			user string
			data []byte
		}{{"ada", noise(0, 500)}, {"bob", noise(1+i, 10)}} {
			digest := content.Sum(write.data)
			request := &wire.WriteRequest{Digests: digest[:], Blobs: [][]byte{write.data}, Once: true, User: []byte(write.user)}
			eventually(t, "the blob is written", func() bool {
				_, err := m.direct.Write(t.Context(), request)
				return err == nil
			})
		}
	}
	builder := f.builder()
	var stored map[string]int64
	eventually(t, "each node has told of its last write", func() bool {
		stored, _ = builder.StoredByUser(t.Context())
		return stored["bob"] >= 20
	})
	if stored["ada"] != 500 {
		t.Errorf("500 bytes count as %d", stored["ada"])
	}
}
