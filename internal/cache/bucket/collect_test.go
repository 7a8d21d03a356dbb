package bucket

import (
	"bytes"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

func keep(t *testing.T, s *Store, ref content.Ref, period content.Period) bool {
	sizes, err := s.Ask(t.Context(), storage.Question{Blobs: []content.Stamp{{Digest: ref.Digest, Period: period}}, Keep: true})
	if err != nil {
		t.Error(err)
	}
	return err == nil && sizes[0] == ref.Size
}

func TestCollectionOnSeaweedFS(t *testing.T) {
	server := buckettest.Start(t)

	// The disks' race, with the collector and each racer on any of three gateways. Those never hear of a period.
	t.Run("what is vouched for outlives a racing collection", func(t *testing.T) {
		settings := server.Settings("race")
		gateways := []*Store{open(t, settings), open(t, settings), open(t, settings)}
		anyGateway := func() *Store { return gateways[mathrand.IntN(len(gateways))] }
		refs, blobs := make([]content.Ref, 60), make([][]byte, 60)
		for i := range blobs {
			refs[i], blobs[i] = randomBlob(100 + i/58*chunk.Bytes)
		}
		vouched, renewed := make([]bool, len(blobs)), make([]int, len(blobs))
		for period := content.Period(1); period < 30; period++ {
			var racers sync.WaitGroup
			for i, ref := range refs {
				racers.Go(func() {
					switch mathrand.IntN(4) {
					case 0:
						vouched[i] = writeIn(t.Context(), anyGateway(), period, ref, blobs[i]) == nil
					case 1:
						vouched[i] = false
					default:
						if vouched[i] = keep(t, anyGateway(), ref, period); vouched[i] {
							renewed[i]++
						}
					}
				})
				if i == len(blobs)/2 {
					racers.Go(func() {
						if err := anyGateway().Collect(t.Context(), period); err != nil {
							t.Error(err)
						}
					})
				}
			}
			racers.Wait()
			for i, ref := range refs {
				if has := bytes.Equal(read(t, anyGateway(), ref), blobs[i]); has != vouched[i] {
					t.Fatalf("in period %d, blob %d is there: %t", period, i, has)
				}
			}
		}
		t.Logf("renewals of each blob: %v", renewed)
	})
	t.Run("a mark counts only in its period, and goes with it", func(t *testing.T) {
		s := open(t, server.Settings("marks"))
		ref, data := randomBlob(10)
		check(t, writeIn(t.Context(), s, now-1, ref, data))
		s.Mark([]content.Stamp{{Digest: ref.Digest, Period: now - 1}})
		check(t, s.saveMarks(t.Context()))
		if !keep(t, s, ref, now) || holds(t, s, ref, storage.Question{Marked: true}) {
			t.Error("the blob was not kept, or its mark was")
		}
		check(t, s.Collect(t.Context(), now+1))
		if keys := server.Keys("marks/"); len(keys) != 1 || !strings.HasSuffix(keys[0], "format") {
			t.Errorf("left: %v", keys)
		}
	})
	t.Run("objects of format 1 are used and left alone", func(t *testing.T) {
		used, usedData := randomBlob(10)
		foreign, foreignData := randomBlob(10)
		server.PutEmpty("old/format", formatField, unstampedVersion)
		server.Put("old/blobs/"+used.Digest.Hex(), usedData)
		server.Put("old/blobs/"+foreign.Digest.Hex(), foreignData)
		s := open(t, server.Settings("old"))
		if !keep(t, s, used, now) || !keep(t, s, used, now+1) {
			t.Fatal("an object of format 1 was not found")
		}
		if check(t, s.Collect(t.Context(), now+1)); read(t, s, used) == nil || server.Get("old/blobs/"+foreign.Digest.Hex()) == nil {
			t.Errorf("left: %v", server.Keys("old/"))
		}
	})
	t.Run("a long copy goes in parts", func(t *testing.T) {
		s := open(t, server.Settings("parts"))
		s.copyBytes = 3 * chunk.Bytes
		ref, data := randomBlob(7 * chunk.Bytes)
		check(t, writeIn(t.Context(), s, now-1, ref, data))
		kept := keep(t, s, ref, now)
		if check(t, s.Collect(t.Context(), now)); !kept || !bytes.Equal(read(t, s, ref), data) {
			t.Errorf("kept: %t, and left: %v", kept, server.Keys("parts/"))
		}
	})
	t.Run("a deleted object is a loss", func(t *testing.T) {
		s := open(t, server.Settings("loss"))
		ref, data := randomBlob(10)
		if check(t, write(t, s, ref, data)); read(t, s, ref) == nil || s.Losses() != 0 {
			t.Fatalf("%d losses at first", s.Losses())
		}
		if server.Delete(s.keyNow(ref)); read(t, s, ref) != nil || s.Losses() == 0 {
			t.Error("the loss was not counted")
		}
	})
	t.Run("another cluster's objects are used and left alone", func(t *testing.T) {
		ours := open(t, server.Settings("shared"))
		theirs, err := Open(t.Context(), server.Settings("shared"), "another authority")
		check(t, err)
		ref, data := randomBlob(chunk.Bytes + 1)
		check(t, writeIn(t.Context(), theirs, 2, ref, data))
		for s, want := range map[*Store]content.Period{theirs: 2, ours: 4} {
			if first, err := s.FirstPeriod(t.Context()); first != want || err != nil {
				t.Errorf("a gateway starts in period %d, want %d (%v)", first, want, err)
			}
		}
		if check(t, ours.Collect(t.Context(), now)); !keep(t, ours, ref, now) {
			t.Fatal("their blob was collected by our horizon")
		}
		seen, seenData := randomBlob(10)
		if check(t, writeIn(t.Context(), theirs, 2, seen, seenData)); !holds(t, ours, seen, storage.Question{}) {
			t.Fatal("their blob was not found")
		}
		if check(t, theirs.Collect(t.Context(), 100)); !bytes.Equal(read(t, ours, ref), data) || read(t, ours, seen) == nil {
			t.Fatal("our copy was collected by their horizon")
		}
	})
}
