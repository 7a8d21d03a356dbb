package bucket

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestAMissTakesOneGetInEachGeneration(t *testing.T) {
	const folders, likely = 9, 2
	bucket := &fake{}
	s := unproven(t, "http://fake.invalid/bkt", bucket)
	for age := range content.Period(folders) {
		ref, data := randomBlob(10)
		check(t, writeIn(t.Context(), s, now+1-age, ref, data))
	}
	var requests map[string]int
	bucket.fault = func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/blobs/") {
			requests[r.Method]++
		}
		return false
	}
	ref, _ := randomBlob(10)
	for name, c := range map[string]struct {
		found       func() bool
		heads, gets int
	}{
		"a read":     {func() bool { return read(t, s, ref) != nil }, 0, folders + 1}, // and the unstamped
		"a question": {func() bool { return holds(t, s, ref, storage.Question{}) }, likely, folders + 1},
		"an upload":  {func() bool { return holds(t, s, ref, storage.Question{Uploading: true}) }, likely, 0},
	} {
		requests = map[string]int{}
		if c.found() || requests[http.MethodHead] != c.heads || requests[http.MethodGet] != c.gets {
			t.Errorf("%s: got %v, want a miss after %d HEADs and %d GETs", name, requests, c.heads, c.gets)
		}
	}
}

func TestNoMissRestsOnAHead(t *testing.T) {
	for _, period := range []content.Period{now, now - 5} {
		bucket := &fake{fault: answering("HEAD /bkt/periods/", 404, "")}
		ref, data := randomBlob(10)
		check(t, writeIn(t.Context(), unproven(t, "http://fake.invalid/bkt", bucket), period, ref, data))
		if !holds(t, unproven(t, "http://fake.invalid/bkt", bucket), ref, storage.Question{}) {
			t.Errorf("a blob of period %d is missing", period)
		}
	}
}

func absentBlobs(count int) (blobs []content.Stamp) {
	for range count {
		ref, _ := randomBlob(10)
		blobs = append(blobs, content.Stamp{Digest: ref.Digest})
	}
	return blobs
}

func TestManyMissesAreSettledByListings(t *testing.T) {
	const misses = 200
	for name, c := range map[string]struct {
		others int
		fault  fault
		gets   int // or -1 for an error
	}{
		"a small folder":  {gets: 1},
		"a large folder":  {others: 2 * listedPerMiss * misses, gets: misses + 1},
		"a refusal":       {fault: answering("blobs%2F", 503, errorOf("SlowDown")).once(), gets: 1},
		"a NoSuchKey":     {fault: answering("blobs%2F", 404, errorOf("NoSuchKey")), gets: -1},
		"a proxy's page":  {fault: answering("blobs%2F", 200, "<html/>"), gets: -1},
		"half a listing":  {fault: answering("blobs%2F", 200, "<ListBucketResult><Contents>"), gets: -1},
		"no further page": {fault: answering("blobs%2F", 200, truncated), gets: -1},
	} {
		bucket, gets := &fake{}, 0
		ref, data := randomBlob(10)
		check(t, writeIn(t.Context(), unproven(t, "http://fake.invalid/bkt", bucket), now-5, ref, data))
		s := unproven(t, "http://fake.invalid/bkt", bucket)
		for _, other := range absentBlobs(c.others) {
			bucket.objects[s.blobKey(object{s.generationOf(now - 5), other.Digest})] = nil
		}
		bucket.fault = func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/blobs/") {
				gets++
			}
			return c.fault != nil && c.fault(w, r)
		}
		asked := append(absentBlobs(misses), content.Stamp{Digest: ref.Digest})
		sizes, err := s.Ask(t.Context(), storage.Question{Blobs: asked})
		if err != nil {
			gets = -1
		} else if sizes[misses] != ref.Size || slices.Max(sizes[:misses]) >= 0 {
			t.Errorf("%s: got the sizes %v", name, sizes)
		}
		if gets != c.gets {
			t.Errorf("%s: got %d GETs and the error %v, want %d", name, gets, err, c.gets)
		}
	}
}

const truncated = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
