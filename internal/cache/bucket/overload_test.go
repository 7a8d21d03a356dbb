package bucket

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/storage"
)

func TestAThrottledPrefixMakesNoObjectUnread(t *testing.T) {
	for code, status := range map[string]int{"SlowDown": 503, "ServiceUnavailable": 503, "TooManyRequests": 429} {
		onFakeClock(t, func(t *testing.T, bucket *fake, s *Store) {
			ref, data := randomBlob(100)
			check(t, write(t, s, ref, data))
			var end time.Time
			bucket.fault = func(w http.ResponseWriter, r *http.Request) bool {
				refused := time.Now().Before(end) && strings.Contains(r.URL.Path, "/periods/")
				if refused {
					refuse(w, status, code)
				}
				return refused
			}
			if end = time.Now().Add(30 * time.Second); !holds(t, s, ref, storage.Question{Reading: true, ReadBack: true}) {
				t.Fatalf("%s: the object does not count", code)
			}
			if end = time.Now().Add(30 * time.Second); !bytes.Equal(read(t, s, ref), data) || s.Losses() > 0 {
				t.Errorf("%s: the object was given up", code)
			}
		})
	}
}
