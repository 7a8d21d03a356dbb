package bazel

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

// SeaweedFS breaks off its answer for a rotten object, until that is written again.
func TestAnActionRunsAgainIfTheBucketCannotReadItsResult(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	var rotten sync.Map
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address})
	proxy.ModifyResponse = func(r *http.Response) (err error) {
		name := path.Base(r.Request.URL.Path)
		if _, bad := rotten.Load(name); r.Request.Method == http.MethodPut {
			rotten.Delete(name)
		} else if bad && r.StatusCode < 300 {
			err, r.Body = r.Body.Close(), http.NoBody
		}
		return err
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	behind := *server
	behind.Address = front.Listener.Addr().String()
	s := open(t, up(t, "--builders=1", "--schedulers=1", "--caches=1",
		"--bucket", behind.Settings("farm").URL, "--bucket-credentials", server.CredentialsFile))
	define := func() *repb.Digest { return s.action(script("seq 20000 >out", "out"), &repb.Action{}) }
	action := define()
	first := s.run(action).GetResult()
	text := s.out(first)

	for _, part := range []string{first.GetOutputFiles()[0].GetDigest().GetHash(), "/blobs/"} {
		for _, key := range server.Keys("farm/periods/") {
			if strings.Contains(key, part) {
				rotten.Store(path.Base(key), true)
			}
		}
		harness.Await(t, "a miss", func() bool { return s.lookUp(action) == nil })
		harness.Await(t, "the output to be written again", func() bool {
			_, _ = s.try(define(), false) // which can fail until the cache node has found all that is rotten
			_, bad := rotten.Load(first.GetOutputFiles()[0].GetDigest().GetHash())
			return !bad
		})
		equal(t, "the output", s.out(s.run(define()).GetResult()), text)
	}
}
