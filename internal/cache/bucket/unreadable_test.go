package bucket

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// A refusal is how a bucket answers for one object, until that is written again.
type refusal struct {
	methods []string
	status  int
	code    string
}

var refusals = map[string]refusal{
	"rotten bytes in MinIO":    {[]string{http.MethodGet}, 503, "SlowDownRead"},
	"rotten metadata in MinIO": {[]string{http.MethodGet, http.MethodHead}, 500, "InternalError"},
	"a lost key of encryption": {[]string{http.MethodGet}, 403, "AccessDenied"},
}

func (how refusal) of(key string) fault {
	mended := false
	return func(w http.ResponseWriter, r *http.Request) bool {
		mended = mended || r.URL.Path == "/bkt/"+key && r.Method == http.MethodPut
		refused := !mended && r.URL.Path == "/bkt/"+key && slices.Contains(how.methods, r.Method)
		if refused {
			refuse(w, how.status, how.code)
		}
		return refused
	}
}

// onFakeClock gives a test a store in a bucket without a socket.
func onFakeClock(t *testing.T, test func(*testing.T, *fake, *Store)) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &fake{}
		s := unproven(t, "http://fake.invalid/bkt", bucket)
		defer s.seen.StopAllGoroutines()
		defer s.marks.StopAllGoroutines()
		test(t, bucket, s)
	})
}

func TestAnObjectThatAloneIsRefusedIsUnreadAndCanBeWrittenAgain(t *testing.T) {
	for name, how := range refusals {
		for _, size := range []int{100, chunk.Bytes + 1} {
			onFakeClock(t, func(t *testing.T, bucket *fake, s *Store) {
				ref, data := randomBlob(size)
				check(t, write(t, s, ref, data))
				bucket.fault = how.of(s.keyNow(ref))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if _, err := s.Read(ctx, []content.Ref{ref}, 0); !errors.Is(err, storage.ErrUnread) {
					t.Fatalf("%s: a read gave %v", name, err)
				}
				if s.reading.window < maxWindow {
					t.Errorf("%s: it has narrowed the window to %.0f", name, s.reading.window)
				}
				if holds(t, s, ref, storage.Question{Reading: true}) || keep(t, s, ref, now) {
					t.Errorf("%s: it still counts", name)
				}
				if check(t, write(t, s, ref, data)); !bytes.Equal(read(t, s, ref), data) {
					t.Errorf("%s: it was not replaced", name)
				}
			})
		}
	}
}

func TestAMarkThatIsRefusedIsNone(t *testing.T) {
	onFakeClock(t, func(t *testing.T, bucket *fake, s *Store) {
		tree := content.Stamp{Digest: content.Sum([]byte("tree")), Period: now}
		bucket.fault = refusals["rotten metadata in MinIO"].of(s.markKey(tree))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if marked, err := s.hasMark(ctx, tree); marked || err != nil {
			t.Errorf("got %t, %v", marked, err)
		}
	})
}

func TestOverloadMakesNoObjectUnread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, refuses := range map[string]func(time.Duration) bool{
		"a half":    func(time.Duration) bool { return random.IntN(2) == 0 },
		"an outage": func(elapsed time.Duration) bool { return elapsed < 5*time.Minute },
	} {
		onFakeClock(t, func(t *testing.T, bucket *fake, s *Store) {
			ref, data := randomBlob(100)
			check(t, write(t, s, ref, data))
			began, refusing := time.Now(), answering("", http.StatusServiceUnavailable, errorOf("SlowDown"))
			bucket.fault = func(w http.ResponseWriter, r *http.Request) bool {
				return refuses(time.Since(began)) && refusing(w, r)
			}
			for range 1000 {
				if !bytes.Equal(read(t, s, ref), data) || s.Losses() > 0 {
					t.Fatalf("%s: the object was given up", name)
				}
			}
		})
	}
}
