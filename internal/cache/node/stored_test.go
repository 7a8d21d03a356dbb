package node_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// storeFor uploads noise of each size for a user, as a builder does, and returns the bytes of all of it.
func storeFor(t *testing.T, builder *cache.Client, user string, seed int, sizes ...int) (bytes int64) {
	for i, size := range sizes {
		tr := newTree(noise(seed<<16+i, size))
		ctx := content.WithTerms(t.Context(), content.Terms{User: user})
		_, err := builder.Upload(ctx, tr.bundle, []content.Ref{tr.root})
		check(t, err)
		bytes += int64(size)
	}
	return bytes
}

func (f *farm) builder() *cache.Client {
	client, err := cache.NewClient(f.Credential("builder-1", trust.RoleBuilder), f.Caches, patient)
	check(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

func (f *farm) awaitStored(client *cache.Client, want map[string]int64) {
	f.t.Helper()
	eventually(f.t, fmt.Sprint("the users have stored ", want), func() bool {
		stored, _ := client.StoredByUser(f.t.Context())
		return maps.Equal(stored, want)
	})
}

func TestAUsersStoredBytesCountOnce(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		f := newFarm(t, nodes)
		builder := f.builder()
		want := map[string]int64{
			"ada": storeFor(t, builder, "ada", 1, chunk.Bytes+1, 50, 70_000), "bob": storeFor(t, builder, "bob", 2, 9000),
		}
		f.awaitStored(builder, want)
		for _, m := range f.nodes {
			m.awaitHolds(content.RefOf(noise(2<<16, 9000)))
		}
		storeFor(t, builder, "eve", 2, 9000) // which is there already
		f.nodes[0].stop()
		f.awaitStored(builder, want)
	}
}

func TestAUsersBytesInABucketCountOnce(t *testing.T) {
	t.Parallel()
	server, f := buckettest.Start(t), newFarm(t, 3)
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
	for _, m := range f.nodes {
		m.awaitSynced()
	}
	for i, size := range []int{500, 70, 500, 9} { // the first is written twice
		data := noise(size, size)
		digest := content.Sum(data)
		request := &wire.WriteRequest{Digests: digest[:], Blobs: [][]byte{data}, Once: true, User: []byte("ada")}
		eventually(t, "the blob is written", func() bool {
			_, err := f.nodes[i%2].direct.Write(t.Context(), request)
			return err == nil
		})
	}
	f.awaitStored(f.builder(), map[string]int64{"ada": 579})
}

func TestANodeThatIsKilledKnowsWhoAddedWhat(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	m, total := f.nodes[0], int64(0)
	for life := range 3 {
		total += storeFor(t, f.builder(), "hog", life, chunk.Bytes+1, 5000)
		all := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}
		left := m.fs.(*vfs.MemFS).CrashClone(all)
		m.stop()
		m.fs = left
		m.start()
		m.awaitSynced()
		f.awaitStored(f.builder(), map[string]int64{"hog": total})
	}
}

func TestBytesThatAreKeptAliveStillCountToWhoeverAddedThem(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	builder := f.builder()
	storeFor(t, builder, "hog", 1, chunk.Bytes+1, 5000, 7000)
	f.tell(5, 0)
	kept := storeFor(t, builder, "bob", 1, chunk.Bytes+1, 5000)
	f.tell(6, 5)
	f.awaitStored(builder, map[string]int64{"hog": kept})
	f.tell(7, 6)
	f.awaitStored(builder, nil)
}
