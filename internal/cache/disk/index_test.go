package disk

import (
	"encoding/binary"
	"errors"
	"runtime"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func numbered(number int) entry {
	e := entry{Ref: content.Ref{Size: int64(number)}}
	binary.BigEndian.PutUint64(e.Digest[:], uint64(number))
	return e
}

// colliding returns two blobs with the same hash.
func colliding(x *index) (first, second entry) {
	for number, seen := 0, map[uint32]int{}; second.Size == 0; number++ {
		e := numbered(number)
		hash := x.home(e.Digest)
		if earlier, collides := seen[hash]; collides {
			first, second = numbered(earlier), e
		}
		seen[hash] = number
	}
	return first, second
}

func TestBlobsWithOneHashAreToldApart(t *testing.T) {
	x := newIndex()
	first, second := colliding(&x)
	expect := func(hasFirst, hasSecond bool) {
		t.Helper()
		if a, b := x.Has(first.Ref), x.Has(second.Ref); a != hasFirst || b != hasSecond {
			t.Fatalf("has the first: %t, the second: %t", a, b)
		}
	}
	x.publish(first)
	expect(true, false)
	x.publish(second)
	expect(true, true)
	x.drop(first, 0, errors.New("rot"))
	expect(false, true)
	x.Mark(content.Stamps([]content.Digest{first.Digest, second.Digest}, 0))
	expect(false, true)
	x.publish(first)
	expect(true, true)
	if listing := x.List(0, 10); len(listing.Refs) != 2 || listing.Refs[0] != second.Ref || !listing.Marked[0] || listing.Marked[1] {
		t.Errorf("listed %+v", listing)
	}
}

func BenchmarkIndexOf3MillionBlobs(b *testing.B) {
	const blobs = 3_000_000
	var x index
	for b.Loop() {
		x = newIndex()
		x.reserve(blobs)
		for number := range blobs {
			x.publish(numbered(number))
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	runtime.KeepAlive(&x)
	b.ReportMetric(float64(memory.HeapAlloc)/blobs, "bytes/blob")
}
