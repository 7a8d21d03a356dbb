package bucket

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// In a distant bucket, each request takes a second.
type distant struct{ *fake }

func (d distant) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(time.Second)
	return d.fake.RoundTrip(r)
}

func TestACrowdThatRenewsABlobWritesNoKeyTwice(t *testing.T) {
	ref, data := randomBlob(100)
	bucket, writes := &fake{}, map[string]int{}
	s := unproven(t, "http://host/bkt/p", distant{bucket})
	bucket.objects = map[string][]byte{s.blobKey(object{s.generationOf(now - 1), ref.Digest}): data}
	bucket.fault = func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			writes[strings.TrimPrefix(r.URL.Path, "/bkt/")]++
		}
		return false
	}
	synctest.Test(t, func(t *testing.T) {
		var crowd sync.WaitGroup
		for range 40 {
			crowd.Go(func() {
				if !keep(t, s, ref, now) {
					t.Error("it was not renewed")
				}
			})
		}
		crowd.Wait()
	})
	note := s.renewalKey(renewal{object{s.generationOf(now - 1), ref.Digest}, now, s.writer})
	if writes[s.keyNow(ref)] != 1 || writes[note] != 1 {
		t.Errorf("the writes are %v", writes)
	}
}

func TestANodeWaitsForABucketThatCannotReadYet(t *testing.T) {
	b, breaks := serve(t), 2*rotTries // the throttle repeats each try
	b.change(func() {
		b.trouble = func(w http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("Range") == "" || breaks == 0 {
				return false
			}
			breaks--
			w.Header().Set("Content-Length", strconv.Itoa(len(b.objects[strings.TrimPrefix(r.URL.Path, "/bkt/")])-1))
			return answering("GET", http.StatusPartialContent, "")(w, r)
		}
	})
	check(t, Check(t.Context(), b.settings))
}
