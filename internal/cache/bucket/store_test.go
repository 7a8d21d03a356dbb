package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// now is the period of the tests that need only one.
const now = 9

func (s *Store) keyNow(ref content.Ref) string {
	return s.blobKey(object{s.generationOf(now), ref.Digest})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, settings cluster.Bucket) *Store {
	t.Helper()
	s, err := Open(t.Context(), settings, "authority")
	check(t, err)
	s.Hear(now)
	return s
}

func randomBlob(size int) (content.Ref, []byte) {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return content.RefOf(data), data
}

func write(t *testing.T, s *Store, ref content.Ref, data []byte) error {
	return writeIn(t.Context(), s, now, ref, data)
}

func writeIn(ctx context.Context, s *Store, period content.Period, ref content.Ref, data []byte) error {
	if !chunk.Large(ref.Size) {
		return s.Write(ctx, []storage.Blob{{Digest: ref.Digest, Data: data, Stamp: period}}, storage.Foreground)
	}
	return s.WriteLarge(ctx, ref, period, storage.Foreground, func(w chunk.Writer) error {
		for piece := range slices.Chunk(data, 1_000_003) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
}

// read returns nil if some chunk is missing.
func read(t *testing.T, s *Store, ref content.Ref) (whole []byte) {
	t.Helper()
	for index := range chunk.Count(ref.Size) {
		chunks, err := s.Read(t.Context(), []content.Ref{ref}, index)
		if check(t, err); chunks[0] == nil {
			return nil
		}
		whole = append(whole, chunks[0]...)
	}
	return whole
}

func holds(t *testing.T, s *Store, ref content.Ref, question storage.Question) bool {
	t.Helper()
	question.Blobs = []content.Stamp{{Digest: ref.Digest, Period: now}}
	sizes, err := s.Ask(t.Context(), question)
	check(t, err)
	return sizes[0] == ref.Size
}

func TestOnSeaweedFS(t *testing.T) {
	server := buckettest.Start(t)
	settings := server.Settings("a/b")
	writer := open(t, settings)
	const small, onePart, twoParts = 100, chunk.Bytes + 1, 4*chunk.Bytes + 1

	t.Run("another node reads what one wrote", func(t *testing.T) {
		for _, size := range []int{1, chunk.Bytes, onePart, 4 * chunk.Bytes, twoParts, 8 * chunk.Bytes} {
			ref, data := randomBlob(size)
			check(t, write(t, writer, ref, data))
			if reader := open(t, settings); !holds(t, reader, ref, storage.Question{}) || !bytes.Equal(read(t, reader, ref), data) {
				t.Errorf("a blob of %d bytes did not come back", size)
			}
		}
	})
	t.Run("old blobs are found on every page of a listing", func(t *testing.T) {
		settings := server.Settings("paged")
		var blobs []storage.Blob
		asked := absentBlobs(10)
		for range pageKeys + 50 {
			ref, data := randomBlob(small)
			blobs = append(blobs, storage.Blob{Digest: ref.Digest, Data: data, Stamp: now - 5})
			asked = append(asked, content.Stamp{Digest: ref.Digest})
		}
		check(t, open(t, settings).Write(t.Context(), blobs, storage.Foreground))
		sizes, err := open(t, settings).Ask(t.Context(), storage.Question{Blobs: asked})
		if check(t, err); slices.Max(sizes[:10]) != -1 || slices.Min(sizes[10:]) != small {
			t.Errorf("got the sizes %v", sizes)
		}
	})
	t.Run("a large blob is not sent again", func(t *testing.T) {
		ref, data := randomBlob(onePart)
		check(t, write(t, writer, ref, data))
		check(t, open(t, settings).WriteLarge(t.Context(), ref, now, storage.Foreground, func(chunk.Writer) error { return errors.New("it asked for the bytes") }))
	})
	t.Run("wrong bytes leave no object", func(t *testing.T) {
		for _, size := range []int{small, onePart, twoParts} {
			ref, data := randomBlob(size)
			_, other := randomBlob(size)
			for _, wrong := range [][]byte{other, data[1:], append(data, 0)} {
				if err := write(t, writer, ref, wrong); !errors.Is(err, storage.ErrMismatch) || server.Get(writer.keyNow(ref)) != nil {
					t.Errorf("%d bytes for %d: got %v, or an object", len(wrong), size, err)
				}
			}
		}
	})
	t.Run("a spoilt object is missing until it is written again", func(t *testing.T) {
		for name, spoil := range map[string]func(key string, object []byte){
			"deleted": func(key string, _ []byte) { server.Delete(key) },
			"flipped": func(key string, object []byte) { object[len(object)/2] ^= 1; server.Put(key, object) },
			"cut":     func(key string, object []byte) { server.Put(key, object[:len(object)/2]) },
			"emptied": func(key string, _ []byte) { server.Put(key, nil) },
		} {
			for _, size := range []int{small, onePart} {
				ref, data := randomBlob(size)
				check(t, write(t, writer, ref, data))
				spoil(writer.keyNow(ref), server.Get(writer.keyNow(ref)))
				other := open(t, settings)
				check(t, other.Verify(t.Context(), []content.Stamp{{Digest: ref.Digest}}))
				if read(t, writer, ref) != nil || holds(t, writer, ref, storage.Question{Keep: true}) || holds(t, other, ref, storage.Question{Keep: true}) {
					t.Errorf("%s, %d bytes: it still counts", name, size)
				}
				check(t, write(t, writer, ref, data))
				if !holds(t, other, ref, storage.Question{}) || !bytes.Equal(read(t, other, ref), data) || writer.DamagedCount()+other.DamagedCount() != 0 {
					t.Errorf("%s, %d bytes: it was not restored", name, size)
				}
			}
		}
	})
	t.Run("a reader's wrong size harms nothing", func(t *testing.T) {
		ref, data := randomBlob(small)
		check(t, write(t, writer, ref, data))
		for _, size := range []int64{small - 1, twoParts} {
			if read(t, writer, content.Ref{Digest: ref.Digest, Size: size}) != nil || !holds(t, writer, ref, storage.Question{Keep: true}) {
				t.Errorf("a read of %d bytes got some, or cost the blob", size)
			}
		}
	})
	t.Run("marks outlast a node", func(t *testing.T) {
		ref, data := randomBlob(small)
		check(t, write(t, writer, ref, data))
		before := holds(t, writer, ref, storage.Question{Marked: true})
		writer.Mark([]content.Stamp{{Digest: ref.Digest, Period: now}})
		check(t, writer.saveMarks(t.Context()))
		if after := holds(t, open(t, settings), ref, storage.Question{Marked: true}); before || !after {
			t.Errorf("marked before: %v; after: %v", before, after)
		}
	})
	t.Run("bad settings", func(t *testing.T) {
		keys := func(text string) string {
			file := filepath.Join(t.TempDir(), "keys")
			check(t, os.WriteFile(file, []byte(text), 0o600))
			return file
		}
		server.Put("other/format", nil)
		for cause, bad := range map[string]cluster.Bucket{
			"gives the format": server.Settings("other"),
			"signature":        {URL: settings.URL, CredentialsFile: keys("[default]\naws_access_key_id=tester\naws_secret_access_key=hunter2")},
			"no profile":       {URL: settings.URL, CredentialsFile: keys("hunter2")},
			"no such file":     {URL: settings.URL, CredentialsFile: filepath.Join(t.TempDir(), "absent")},
			"no user":          {URL: "http://tester:hunter2@" + server.Address + "/builds"},
			"no bucket's name": {URL: "http://" + server.Address},
			"URL must be":      {},
		} {
			if _, err := Open(t.Context(), bad, "authority"); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "hunter2") {
				t.Errorf("got %v, want %q and no secret", err, cause)
			}
		}
	})
}

func TestABucketInTroubleGivesNoMiss(t *testing.T) {
	var code atomic.Int64
	refused := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if code.Load() == http.StatusServiceUnavailable {
			select {
			case refused <- struct{}{}:
			case <-r.Context().Done():
			}
		}
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		w.Header().Set("X-Amz-Meta-"+formatField, formatVersion)
		w.Header().Set("Content-Length", "0")
		w.WriteHeader(int(code.Load()))
	}))
	defer server.Close()
	s := unproven(t, server.URL+"/builds", server.Client().Transport)
	ref, data := randomBlob(10)
	for _, trouble := range []int64{http.StatusNotFound, http.StatusForbidden, http.StatusServiceUnavailable} {
		code.Store(trouble)
		// A refused request is repeated for as long as its caller waits. Other trouble must end the call by itself.
		briefly := func() context.Context {
			if trouble != http.StatusServiceUnavailable {
				return t.Context()
			}
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				defer cancel()
				for range 4 {
					<-refused
				}
			}()
			return ctx
		}
		_, asking := s.Ask(briefly(), storage.Question{Blobs: []content.Stamp{{Digest: ref.Digest}}})
		_, reading := s.Read(briefly(), []content.Ref{ref}, 0)
		if writing := writeIn(briefly(), s, now, ref, data); asking == nil || reading == nil || writing == nil {
			t.Errorf("status %d: asking: %v; reading: %v; writing: %v", trouble, asking, reading, writing)
		}
	}
}

func FuzzLengths(f *testing.F) {
	for _, n := range []int64{0, chunk.Bytes, chunk.Bytes + 1, frameBytes, frameBytes + 1, 2 * frameBytes, content.MaxBlobBytes} {
		f.Add(n)
	}
	f.Fuzz(func(t *testing.T, n int64) {
		if n < 0 || n > content.MaxBlobBytes {
			t.Skip()
		}
		if size := blobSize(n); blobSize(objectLength(n)) != n || size >= 0 && objectLength(size) != n {
			t.Errorf("%d does not come back", n)
		}
	})
}
