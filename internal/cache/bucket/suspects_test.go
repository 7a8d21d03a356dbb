package bucket

import (
	"net/http"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
)

func TestOneNodesFindingOfRotCountsAtAll(t *testing.T) {
	for _, size := range []int{100, chunk.Bytes + 1} {
		b := serve(t)
		finder := open(t, b.settings)
		ref, data := b.plant(finder, size, now)
		keep(t, finder, ref, now)
		other := open(t, b.settings)
		if holds(t, other, ref, storage.Question{}) {
			t.Errorf("another node counts the rotten object of %d bytes", size)
		}
		check(t, write(t, finder, ref, data))
		if !holds(t, other, ref, storage.Question{}) {
			t.Errorf("it does not count the new object of %d bytes", size)
		}
		other.tendNotes(t.Context())
		b.change(func() {
			for key := range b.objects {
				if strings.HasPrefix(key, other.suspectsPrefix()) {
					t.Errorf("%s is left", key)
				}
			}
		})
	}
}

func TestOneNodesFindingOfAnUnreadableObjectCountsAtAll(t *testing.T) {
	b := serve(t)
	finder := open(t, b.settings)
	ref, data := randomBlob(100)
	check(t, write(t, finder, ref, data))
	b.change(func() {
		b.trouble = func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodGet || r.URL.Path != "/bkt/"+finder.keyNow(ref) {
				return false
			}
			w.Header().Set("Content-Length", "100")
			return answering("GET", 200, "")(w, r)
		}
	})
	if keep(t, open(t, b.settings), ref, now) || holds(t, open(t, b.settings), ref, storage.Question{}) {
		t.Error("it counts")
	}
}
