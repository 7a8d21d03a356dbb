package bucket

import (
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// A late bucket's answers take a second to arrive. It counts the reads of blobs.
type late struct {
	*fake
	reads atomic.Int64
}

func (l *late) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/blobs/") {
		l.reads.Add(1)
	}
	defer time.Sleep(time.Second)
	return l.fake.RoundTrip(r)
}

// withLateBlobs gives a test a store of small blobs, and a way to have the first few of them read back.
func withLateBlobs(t *testing.T, count int, test func(t *testing.T, bucket *late, ask func(int) []int64)) {
	bucket := &late{fake: &fake{objects: map[string][]byte{}}}
	s := unproven(t, "http://host/bkt/p", bucket)
	var blobs []content.Stamp
	for range count {
		ref, data := randomBlob(100)
		bucket.objects[s.keyNow(ref)] = data
		blobs = append(blobs, content.Stamp{Digest: ref.Digest, Period: now})
	}
	synctest.Test(t, func(t *testing.T) {
		ask := func(count int) []int64 {
			// For an uploader, the search ends with the likely folders.
			sizes, err := s.Ask(t.Context(), storage.Question{Blobs: blobs[:count], Reading: true, ReadBack: true, Uploading: true})
			if err != nil {
				t.Error(err)
			}
			return sizes
		}
		test(t, bucket, ask)
	})
}

func TestQuestionsThatComeTogetherShareTheirReadingBack(t *testing.T) {
	const blobs = 200
	withLateBlobs(t, blobs, func(t *testing.T, bucket *late, ask func(int) []int64) {
		var crowd sync.WaitGroup
		for range 16 {
			crowd.Go(func() {
				if sizes := ask(blobs); !slices.Equal(sizes, slices.Repeat([]int64{100}, blobs)) {
					t.Errorf("the sizes are %v", sizes)
				}
			})
		}
		crowd.Wait()
		if reads := bucket.reads.Load(); reads < blobs || reads > 2*blobs {
			t.Errorf("%d blobs took %d reads", blobs, reads)
		}
	})
}

func TestAQuestionTakesNoReadingThatBeganBeforeIt(t *testing.T) {
	const blobs = 4 * batchRequests
	withLateBlobs(t, blobs, func(t *testing.T, bucket *late, ask func(int) []int64) {
		var earlier sync.WaitGroup
		defer earlier.Wait()
		earlier.Go(func() { ask(blobs) })
		for bucket.reads.Load() < 2*batchRequests { // some readings have ended well, and the answers of others are on their way
			time.Sleep(300 * time.Millisecond)
			synctest.Wait()
		}
		bucket.mu.Lock()
		for key := range bucket.objects {
			if strings.Contains(key, "/blobs/") {
				bucket.objects[key] = make([]byte, 100)
			}
		}
		bucket.mu.Unlock()
		if sizes := ask(blobs); slices.Contains(sizes, 100) {
			t.Errorf("rotten blobs count: %v", sizes)
		}
	})
}

func TestQuestionsThatComeDuringALongReadingShareTheNext(t *testing.T) {
	const chunks = 3 * chunksInTurn
	ref, data := randomBlob(chunks * chunk.Bytes)
	var object []byte
	for i, piece := range slices.Collect(slices.Chunk(data, chunk.Bytes)) {
		object = binary.BigEndian.AppendUint32(append(object, piece...), checksum(ref.Digest, int64(i), piece))
	}
	for _, rots := range []bool{false, true} {
		bucket := &late{fake: &fake{objects: map[string][]byte{}}}
		s := unproven(t, "http://host/bkt/p", bucket)
		bucket.objects[s.keyNow(ref)] = object
		synctest.Test(t, func(t *testing.T) {
			expect := func(good bool) {
				blobs := []content.Stamp{{Digest: ref.Digest, Period: now}}
				sizes, err := s.Ask(t.Context(), storage.Question{Blobs: blobs, Reading: true, ReadBack: true, Uploading: true})
				if err != nil || slices.Contains(sizes, ref.Size) != good {
					t.Errorf("with rot %t, the answer is %v, %v", rots, sizes, err)
				}
			}
			var all sync.WaitGroup
			all.Go(func() { expect(true) })
			for bucket.reads.Load() == 0 {
				time.Sleep(300 * time.Millisecond)
				synctest.Wait()
			}
			if bucket.mu.Lock(); rots {
				object[0]++ // in a chunk that has been read
			}
			bucket.mu.Unlock()
			for range 4 {
				all.Go(func() { expect(!rots) })
			}
			if all.Wait(); !rots && bucket.reads.Load() != 2*chunks {
				t.Errorf("%d chunks took %d reads", chunks, bucket.reads.Load())
			}
		})
	}
}
