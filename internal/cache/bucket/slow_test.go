package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// openOn returns a store on a bucket that has no folders, and leaves requests for blobs to a handler.
func openOn(t *testing.T, blobs http.HandlerFunc) *Store {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		w.Header().Set("X-Amz-Meta-"+formatField, formatVersion)
		w.Header().Set("ETag", `"1"`)
		switch {
		case strings.Contains(r.URL.Path, "/blobs/"):
			blobs(w, r)
		case r.URL.Query().Has("list-type"):
			_, _ = w.Write([]byte("<ListBucketResult></ListBucketResult>"))
		default:
			w.Header().Set("Content-Length", "0")
		}
	}))
	t.Cleanup(server.Close)
	return unproven(t, server.URL+"/builds", server.Client().Transport)
}

// shownProgress repeats sign until the call has got further, and reports whether it did.
func shownProgress(progress *storage.Progress, sign func()) bool {
	time.Sleep(10 * time.Millisecond)
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Millisecond) {
		sign()
		if since := time.Since(began); progress.Stalled() < since {
			return true
		}
	}
	return false
}

func TestTheBlanksOfALongCopyAreProgress(t *testing.T) {
	ctx, progress := storage.WithProgress(t.Context())
	var shown atomic.Bool
	s := openOn(t, func(w http.ResponseWriter, _ *http.Request) {
		shown.Store(shownProgress(progress, func() {
			_, _ = w.Write([]byte(" "))
			w.(http.Flusher).Flush()
		}))
		_, _ = w.Write([]byte("<CopyObjectResult></CopyObjectResult>"))
	})
	if check(t, s.copy(ctx, "blobs/from", "blobs/to", 1)); !shown.Load() {
		t.Error("the call seemed stalled until the copy was done")
	}
}

func TestTheBytesOfASlowReadAreProgress(t *testing.T) {
	ref, data := randomBlob(100_000)
	ctx, progress := storage.WithProgress(t.Context())
	var shown atomic.Bool
	s := openOn(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Length", strconv.Itoa(len(data))); r.Method != http.MethodGet {
			return
		}
		w.(http.Flusher).Flush()
		left := data
		trickle := func() {
			_, _ = w.Write(left[:1])
			left = left[1:]
			w.(http.Flusher).Flush()
		}
		shownProgress(progress, trickle) // the header may explain that
		shown.Store(shownProgress(progress, trickle))
		_, _ = w.Write(left)
	})
	chunks, err := s.Read(ctx, []content.Ref{ref}, 0)
	if check(t, err); !shown.Load() || !bytes.Equal(chunks[0], data) {
		t.Errorf("it read %d bytes, and showed progress meanwhile: %t", len(chunks[0]), shown.Load())
	}
}

// A link stands in for sockets, whose buffers would take a part at once.
type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(request *http.Request) (*http.Response, error) { return l(request) }

func TestTheBytesOfASlowWriteAreProgress(t *testing.T) {
	ctx, progress := storage.WithProgress(t.Context())
	request := httptest.NewRequestWithContext(ctx, http.MethodPut, "/builds/blobs/any", bytes.NewReader(make([]byte, partBytes)))
	response, err := watchedTransport{link(func(r *http.Request) (*http.Response, error) {
		if !shownProgress(progress, func() { _, _ = io.CopyN(io.Discard, r.Body, 1) }) {
			t.Error("the call seemed stalled until the bucket had it all")
		}
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	})}.RoundTrip(request)
	check(t, err)
	check(t, response.Body.Close())
}

func TestAMissIsProgress(t *testing.T) {
	s := openOn(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNotFound) })
	ctx, progress := storage.WithProgress(t.Context())
	if !shownProgress(progress, func() { _, _ = s.length(ctx, "blobs/absent") }) {
		t.Error("the call seemed stalled")
	}
}

func TestAnObjectThatTheBucketCannotReadIsReplaced(t *testing.T) {
	ref, data := randomBlob(100)
	var cuts atomic.Int64 // of the next answers
	s := openOn(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			cuts.Store(0)
		} else if w.Header().Set("Content-Length", strconv.Itoa(len(data))); r.Method == http.MethodGet && cuts.Add(-1) < 0 {
			_, _ = w.Write(data)
		}
	})
	if cuts.Store(rotTries - 1); !bytes.Equal(read(t, s, ref), data) {
		t.Fatal("a few answers that were cut short made it missing")
	}
	cuts.Store(1 << 20)
	chunks, err := s.Read(t.Context(), []content.Ref{ref}, 0)
	if !errors.Is(err, storage.ErrUnread) || chunks[0] != nil || holds(t, s, ref, storage.Question{}) {
		t.Fatal("it still counts")
	}
	if check(t, write(t, s, ref, data)); !bytes.Equal(read(t, s, ref), data) {
		t.Error("it was not replaced")
	}
}

func TestARequestThatIsAlwaysRefusedIsNoProgressThoughOthersSucceed(t *testing.T) {
	ref, data := randomBlob(100)
	for name, call := range map[string]func(context.Context, *Store){
		"read":  func(ctx context.Context, s *Store) { _, _ = s.Read(ctx, []content.Ref{ref}, 0) },
		"write": func(ctx context.Context, s *Store) { _ = writeIn(ctx, s, 0, ref, data) },
	} {
		ctx, end := context.WithCancel(t.Context())
		ctx, progress := storage.WithProgress(ctx)
		var s atomic.Pointer[Store]
		var mu sync.Mutex
		var arrivals []time.Time
		s.Store(openOn(t, func(w http.ResponseWriter, _ *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			if arrivals = append(arrivals, time.Now()); len(arrivals) == 10 {
				if lull := time.Since(arrivals[6]); progress.Stalled() < lull {
					t.Errorf("a %s still counts as moving", name)
				}
				end()
			}
			_ = s.Load().checkFormat(t.Context(), true) // as the check of its health does
			http.Error(w, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
		}))
		if call(ctx, s.Load()); ctx.Err() == nil {
			t.Errorf("the %s was not repeated", name)
		}
		end()
	}
}
