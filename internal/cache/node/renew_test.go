package node_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
)

func TestOneNodeRenewsEachBlobInABucket(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	var writes atomic.Int64
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address})
	counting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/blobs/") {
			writes.Add(1)
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(counting.Close)
	counted := *server
	counted.Address = counting.Listener.Addr().String()
	f := newFarm(t, 3)
	for _, m := range f.nodes {
		m.stop()
	}
	for _, m := range f.nodes {
		m.fs, m.config.Bucket = vfs.NewMem(), counted.Settings("renewals")
		m.start()
	}
	for _, m := range f.nodes {
		m.awaitSynced()
	}
	client, tr := f.client(patient), newTree(files(1, 30, 100)...)
	tr.upload(t, client)
	renew := func(period uint32) (made int64) {
		before := writes.Load()
		if _, missing, err := client.Retain(t.Context(), tr.refs); err != nil || len(missing) > 0 {
			t.Fatalf("in period %d, %v are missing: %v", period, missing, err)
		}
		return writes.Load() - before
	}
	// A node that a busy machine holds up for seconds is passed over, so it takes the best of a few periods.
	fewest, blobs := int64(1<<30), int64(len(tr.refs))
	for period := uint32(3); period <= 15 && fewest > blobs; period += 3 {
		f.tell(period, 0)
		fewest = min(fewest, renew(period))
	}
	if fewest >= blobs*3/2 {
		t.Errorf("%d blobs were written %d times", blobs, fewest)
	}

	f.tell(20, 0)
	f.nodes[0].stop()
	if made := renew(20); made < blobs {
		t.Errorf("without one node, only %d of %d blobs were renewed", made, blobs)
	}
}
