package node_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestAnOutageInsideTheBucketProvesNothingMissing(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	var out atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address})
	proxy.ModifyResponse = func(r *http.Response) (err error) {
		if out.Load() && r.StatusCode < 300 && strings.Contains(r.Request.URL.Path, "/blobs/") {
			err, r.Body = r.Body.Close(), http.NoBody
		}
		return err
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	behind := *server
	behind.Address = front.Listener.Addr().String()
	f := newFarm(t, 1)
	m := f.nodes[0]
	m.stop()
	m.fs, m.config.Bucket = vfs.NewMem(), behind.Settings("farm")
	m.start()
	m.awaitSynced()
	client, tr := f.client(patient), newTree(noise(1, 100), noise(2, chunk.Bytes+1))
	tr.upload(t, client)

	out.Store(true)
	for _, ref := range tr.refs {
		var reading, stamping content.Presumption
		err := client.Copy(content.WithPresumption(t.Context(), &reading), ref, io.Discard)
		if _, missing := errors.AsType[*content.MissingError](err); !missing || !reading.Weak.Load() {
			t.Errorf("a reader who can make %d bytes again got %v, and no doubt", ref.Size, err)
		}
		_, missing, err := client.Retain(content.WithPresumption(t.Context(), &stamping), []content.Ref{ref})
		if check(t, err); len(missing) == 0 || !stamping.Made.Load() || !stamping.Weak.Load() {
			t.Errorf("a blob of %d bytes was stamped, or proved missing", ref.Size)
		}
	}
	if err := f.client(hasty).Copy(t.Context(), tr.refs[0], io.Discard); !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("any other reader got %v", err)
	}
	out.Store(false)
	tr.verify(t, client)
}
