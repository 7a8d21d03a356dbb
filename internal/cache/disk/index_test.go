package disk

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/content"
)

func numbered(number int) entry {
	e := entry{Ref: content.Ref{Size: int64(number%1000 + 1)}}
	binary.BigEndian.PutUint64(e.Digest[:], uint64(number))
	return e
}

func (x *index) keys() (count int) {
	for _, shard := range x.table {
		count += shard.used
	}
	return count
}

// colliding returns two blobs with the same hash.
func colliding(x *index) (first, second entry) {
	for number, seen := 0, map[uint32]int{}; second.Size == 0; number++ {
		e := numbered(number)
		hash := x.hash(e.Digest)
		if earlier, collides := seen[hash]; collides {
			first, second = numbered(earlier), e
		}
		seen[hash] = number
	}
	return first, second
}

func TestBlobsWithOneHashAreToldApart(t *testing.T) {
	x := open(t, vfs.NewMem())
	first, second := colliding(&x.index)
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

var indexedBlobs = flag.Int("blobs", 3_000_000, "how many BenchmarkStartWithALargeIndex has")

func BenchmarkStartWithALargeIndex(b *testing.B) {
	dir := b.TempDir()
	s, err := Open(vfs.Default, dir)
	check(b, err)
	for number := range *indexedBlobs {
		if s.publish(numbered(number)); number%defaultHotEntries == 0 {
			_, err = s.Checkpoint()
			check(b, err)
		}
	}
	for b.Loop() {
		b.StopTimer()
		check(b, s.Close())
		s.reset()
		runtime.GC()
		b.StartTimer()
		s, err = Open(vfs.Default, dir)
		check(b, err)
	}
	const looks = 1_000_000
	began := time.Now()
	for range looks {
		if !s.Has(numbered(rand.N(*indexedBlobs)).Ref) {
			b.Fatal("a blob is lost")
		}
	}
	b.ReportMetric(float64(time.Since(began))/looks, "ns/hit")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(*indexedBlobs), "bytes/blob")
	check(b, s.Close())
}
