package bucket

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// stallingOnce returns a store whose first GET with text in its URL gets a header and no more, and a way to await that.
func stallingOnce(t *testing.T, text string) (_ *Store, stalled <-chan context.Context) {
	setKeys(t)
	var done atomic.Bool
	bucket, stalls := new(fake), make(chan context.Context, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || !strings.Contains(r.URL.String(), text) || done.Swap(true) {
			bucket.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Length", "100")
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.(http.Flusher).Flush()
		stalls <- r.Context()
		<-r.Context().Done()
	}))
	t.Cleanup(server.Close)
	return open(t, cluster.Bucket{URL: server.URL + "/bkt/p"}), stalls
}

func TestAReadThatStallsIsMadeAgain(t *testing.T) {
	s, stalled := stallingOnce(t, "/blobs/")
	ref, data := randomBlob(100)
	check(t, write(t, s, ref, data))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if chunks, err := s.Read(ctx, []content.Ref{ref}, 0); err != nil || !bytes.Equal(chunks[0], data) {
		t.Fatalf("got %v", err)
	}
	<-stalled
}

func TestAStalledListingOfNotesHoldsUpNoLaterOne(t *testing.T) {
	s, stalled := stallingOnce(t, suspectsFolder)
	go s.tendNotes(t.Context())
	first := <-stalled
	time.Sleep(notesLag)
	if _, err := s.heedNotes(first); err != nil { // which ends with the stall
		t.Error(err)
	}
}
