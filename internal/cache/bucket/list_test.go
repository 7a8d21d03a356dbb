package bucket

import (
	"context"
	"net/http"
	"strings"
	"testing"
)

func TestCollectionGetsPastRefusalsOfEveryOtherPage(t *testing.T) {
	const pages = 5
	bucket := &fake{}
	s := unproven(t, "http://fake.invalid/bkt", bucket)
	old := s.generationOf(now - 5)
	for _, blob := range absentBlobs(pages*pageKeys - 1) {
		remember(&bucket.objects, s.blobKey(object{old, blob.Digest}), nil)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	requests := map[string]int{}
	bucket.fault = func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Get("prefix") != s.blobsOf(old) && !r.URL.Query().Has("delete") {
			return false
		}
		// The folder is listed twice, and each page is asked for twice.
		if requests[r.Method]++; requests[r.Method] > 2*2*pages {
			giveUp()
		}
		return requests[r.Method]%2 == 1 && answering("", http.StatusServiceUnavailable, errorOf("SlowDown"))(w, r)
	}
	if err := s.Collect(ctx, now); err != nil {
		t.Fatalf("after the requests %v: %v", requests, err)
	}
	for key := range bucket.objects {
		if strings.HasPrefix(key, s.blobsOf(old)) {
			t.Fatalf("%s is left", key)
		}
	}
}
