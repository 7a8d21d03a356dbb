package bucket

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

func TestABucketThatFallsShortIsRefusedAtTheStart(t *testing.T) {
	setKeys(t)
	header := func(name, value string) fault {
		return func(w http.ResponseWriter, _ *http.Request) bool { w.Header().Set(name, value); return false }
	}
	noRanges := func(_ http.ResponseWriter, r *http.Request) bool { r.Header.Del("Range"); return false }
	const enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	const expiry = `expiry-date="Fri, 23 Dec 2112 00:00:00 GMT", rule-id="tidy"`
	blobsExpire := func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasPrefix(r.URL.Path, "/bkt/p/periods/") && header("X-Amz-Expiration", expiry)(w, r)
	}
	for name, c := range map[string]struct {
		bucket *fake
		cause  string
	}{
		"sound":             {&fake{}, ""},
		"suspended":         {&fake{fault: header("X-Amz-Version-Id", "null")}, ""},
		"named by the host": {&fake{hosted: true}, "https://HOST/BUCKET/PREFIX"},
		"no writes":         {&fake{fault: answering("PUT", 403, errorOf("AccessDenied"))}, "cannot write"},
		"a proxy's page":    {&fake{fault: answering("PUT", 200, "<html/>")}, "cannot write"},
		"no listings":       {&fake{fault: answering("list-type", 403, errorOf("AccessDenied"))}, "cannot list"},
		"late listings":     {&fake{fault: answering("list-type", 200, "<ListBucketResult/>")}, "cannot list"},
		"no reads":          {&fake{fault: answering("GET /bkt/p/", 403, errorOf("AccessDenied"))}, "cannot read"},
		"no ranges":         {&fake{fault: noRanges}, "cannot read"},
		"no deletions":      {&fake{fault: answering("POST", 200, "<DeleteResult>"+errorOf("X")+"</DeleteResult>")}, "delete"},
		"idle deletions":    {&fake{fault: answering("POST", 200, "<DeleteResult/>")}, "still there"},
		"says versioned":    {&fake{fault: answering("versioning", 200, enabled)}, "is versioned"},
		"gives versions":    {&fake{fault: header("X-Amz-Version-Id", "3")}, "is versioned"},
		"expires objects":   {&fake{fault: header("X-Amz-Expiration", expiry)}, `rule "tidy"`},
		"expires periods":   {&fake{fault: blobsExpire}, `rule "tidy"`},
	} {
		server := httptest.NewServer(c.bucket)
		err := Check(t.Context(), cluster.Bucket{URL: server.URL + "/bkt/p"})
		server.Close()
		if (err == nil) != (c.cause == "") || err != nil && !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s: got %v, want %q", name, err, c.cause)
		}
		if err == nil && len(c.bucket.objects) != 1 {
			t.Errorf("%s: it left %v", name, c.bucket.objects)
		}
	}
}

func TestNoErrorReadsAsMissing(t *testing.T) {
	const blob = " /bkt/periods/"
	for name, fault := range map[string]fault{
		"a listing's NoSuchKey":   answering("list-type", 404, errorOf("NoSuchKey")),
		"a page for a listing":    answering("list-type", 200, "<html><body>Sign in</body></html>"),
		"an error with 200":       answering("list-type", 200, errorOf("InternalError")),
		"a proxy's 404 for blobs": answering(blob, 404, "<html>no route</html>"),
		"a 404 for every HEAD":    answering("HEAD", 404, ""),
		"no length":               answering(blob, 200, ""),
	} {
		bucket := &fake{}
		ref, data := randomBlob(10)
		check(t, writeIn(t.Context(), unproven(t, "http://fake.invalid/bkt", bucket), now-5, ref, data))
		bucket.fault = fault
		s := unproven(t, "http://fake.invalid/bkt", bucket)
		sizes, err := s.Ask(t.Context(), storage.Question{Blobs: []content.Stamp{{Digest: ref.Digest}}})
		if err == nil && sizes[0] < 0 {
			t.Errorf("%s: asked for, it is missing", name)
		}
		if chunks, err := s.Read(t.Context(), []content.Ref{ref}, 0); err == nil && chunks[0] == nil {
			t.Errorf("%s: read, it is missing", name)
		}
	}
}

func TestOneStray404ForAHeadIsNoMiss(t *testing.T) {
	bucket := &fake{}
	s := unproven(t, "http://fake.invalid/bkt", bucket)
	ref, data := randomBlob(10)
	check(t, write(t, s, ref, data))
	if bucket.fault = answering("HEAD", 404, "").once(); !holds(t, s, ref, storage.Question{}) {
		t.Error("it is missing")
	}
}

func TestWhatTheLibraryWouldRepeatIsRepeated(t *testing.T) {
	for _, refusal := range []fault{
		answering("PUT", 400, errorOf("RequestTimeout")), answering("PUT", 400, errorOf("Throttling")),
		answering("PUT", 408, ""), answering("PUT", 499, ""), answering("PUT", 520, ""),
	} {
		ref, data := randomBlob(10)
		if err := write(t, unproven(t, "http://fake.invalid/bkt", &fake{fault: refusal.once()}), ref, data); err != nil {
			t.Error(err)
		}
	}
}

// The transport is a fake, so no name is looked up.
func TestRequestsGoToTheBucketAndRegionOfTheURL(t *testing.T) {
	t.Setenv("AWS_REGION", "ap-south-1")
	const irish = "b-1.s3.eu-west-1.amazonaws.com/p/format eu-west-1"
	for url, want := range map[string]string{
		"https://s3.eu-west-1.amazonaws.com/b-1/p":           irish,
		"https://b-1.s3.eu-west-1.amazonaws.com/p":           irish,
		"https://b-1.s3-eu-west-1.amazonaws.com/p/":          "b-1.s3-eu-west-1.amazonaws.com/p/format eu-west-1",
		"https://b-1.s3.dualstack.eu-west-1.amazonaws.com/p": "b-1.s3.dualstack.eu-west-1.amazonaws.com/p/format eu-west-1",
		"https://s3.xx-newest-9.amazonaws.com/b-1/p":         "b-1.s3.xx-newest-9.amazonaws.com/p/format xx-newest-9",
		"https://b-1.s3.amazonaws.com":                       "b-1.s3.ap-south-1.amazonaws.com/format ap-south-1",
		"https://b.1.s3.eu-west-1.amazonaws.com/p/q":         "s3.eu-west-1.amazonaws.com/b.1/p/q/format eu-west-1",
		"https://s3.dualstack.eu-west-1.amazonaws.com/b.1":   "s3.dualstack.eu-west-1.amazonaws.com/b.1/format eu-west-1",
		"https://s3.example.com/b-1/p":                       "s3.example.com/b-1/p/format ap-south-1",
	} {
		var got string
		s := unproven(t, url, &fake{fault: func(_ http.ResponseWriter, r *http.Request) bool {
			got = r.URL.Host + r.URL.Path + " " + strings.Split(r.Header.Get("Authorization"), "/")[2]
			return false
		}})
		if check(t, s.checkFormat(t.Context(), false)); got != want {
			t.Errorf("%s: got %s, want %s", url, got, want)
		}
	}
}

// SeaweedFS does that for about 16 s after its own start.
func TestABucketThatHoldsItsFirstWriteIsNotRefused(t *testing.T) {
	setKeys(t)
	var first sync.Once
	server := httptest.NewServer(&fake{fault: func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, probesFolder) {
			first.Do(func() { time.Sleep(checkPatience + time.Second) })
		}
		return false
	}})
	defer server.Close()
	if err := Check(t.Context(), cluster.Bucket{URL: server.URL + "/bkt/p"}); err != nil {
		t.Fatal(err)
	}
}

func TestABucketPastItsQuotaIsOpenedAndCollected(t *testing.T) {
	bucket := &fake{}
	server := httptest.NewServer(bucket)
	defer server.Close()
	settings := cluster.Bucket{URL: server.URL + "/bkt/p"}
	old, data := randomBlob(1000)
	check(t, writeIn(t.Context(), unproven(t, settings.URL, bucket), now-5, old, data))
	bucket.fault = func(w http.ResponseWriter, r *http.Request) bool {
		past := false
		for _, object := range bucket.objects {
			past = past || len(object) >= 1000
		}
		return past && answering("PUT", 400, errorOf("XMinioAdminBucketQuotaExceeded"))(w, r)
	}
	if _, err := Open(t.Context(), settings, "a newcomer"); err == nil {
		t.Error("a cluster that has nothing to collect took the bucket")
	}
	s, err := Open(t.Context(), settings, "authority")
	check(t, err)
	check(t, s.Collect(t.Context(), now))
	ref, data := randomBlob(10)
	if err := write(t, s, ref, data); s.Healthy() || err == nil {
		t.Fatal("it confirmed a write before its proof")
	}
	go s.Run(t.Context())
	for deadline := time.Now().Add(time.Minute); !s.Healthy() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	check(t, write(t, s, ref, data))
}
