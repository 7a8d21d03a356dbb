package disk

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

func putIn(s *Store, period content.Period, data []byte) error {
	ref := content.RefOf(data)
	if !chunk.Large(ref.Size) {
		blob := storage.Blob{Digest: ref.Digest, Data: chunk.Pack(data), Size: len(data), Stamp: period}
		return s.Put([]storage.Blob{blob}, storage.Foreground)
	}
	return s.PutLarge(ref, period, storage.Foreground, func(w chunk.Writer) (err error) {
		for plain := range slices.Chunk(data, chunk.Bytes) {
			err = errors.Join(err, w.WritePacked(chunk.Pack(plain)))
		}
		return err
	})
}

func stampOf(data []byte, period content.Period) []content.Stamp {
	return []content.Stamp{{Digest: content.Sum(data), Period: period}}
}

// keep reports whether the store vouches for the blob in that period.
func keep(t *testing.T, s *Store, data []byte, period content.Period) bool {
	if err := s.Keep(stampOf(data, period)); err != nil {
		t.Error(err)
	}
	return s.Sizes(stampOf(data, period), false)[0] >= 0
}

func storedBytes(t *testing.T, s *Store) int64 {
	return bytesIn(t, s, s.packDir(), s.largeDir(), s.summaryDir())
}

func bytesIn(t *testing.T, s *Store, dirs ...string) (bytes int64) {
	for _, dir := range dirs {
		names, err := s.list(dir)
		check(t, err)
		for _, name := range names {
			info, err := s.fs.Stat(s.fs.PathJoin(dir, name))
			check(t, err)
			bytes += info.Size()
		}
	}
	return bytes
}

func TestPowerFailsAtEachPointOfACollection(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var crashes []*vfs.MemFS
	collecting := false
	s := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		if collecting {
			for _, percent := range []int{0, 50} {
				crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, uint64(len(crashes))))}))
			}
		}
		return nil
	})))
	kept, written, large := noise(1, 100), noise(2, 100), noise(3, chunk.Bytes+1)
	dead := [][]byte{noise(4, 50_000), noise(5, chunk.Bytes+1)}
	for _, data := range append(dead, kept, written, large) {
		check(t, putIn(s, 1, data))
	}
	check(t, s.Collect(t.Context(), 1))
	if !keep(t, s, kept, 5) || !keep(t, s, large, 5) || putIn(s, 5, written) != nil {
		t.Fatal("a blob was collected in its own period")
	}
	collecting = true
	check(t, s.Collect(t.Context(), 5))
	collecting = false

	if readable(t, s, dead[0]) || readable(t, s, dead[1]) || storedBytes(t, s) > chunk.Bytes+2000 {
		t.Errorf("the dead are still there, in %d bytes", storedBytes(t, s))
	}
	for i, crashed := range append(crashes, memory.CrashClone(vfs.CrashCloneCfg{})) {
		after := open(t, crashed)
		check(t, after.Collect(t.Context(), 5))
		if !readable(t, after, kept) || !readable(t, after, written) || !readable(t, after, large) || after.Period() != 5 {
			t.Fatalf("crash %d of %d lost a blob or its stamp", i, len(crashes))
		}
	}
}

func TestWhatIsVouchedForOutlivesARacingCollection(t *testing.T) {
	s := open(t, vfs.NewMem())
	var blobs [][]byte
	for seed := range byte(60) {
		blobs = append(blobs, noise(seed, 100+int(seed/58)*chunk.Bytes))
	}
	vouched := make([]atomic.Bool, len(blobs))
	for period := content.Period(1); period < 30; period++ {
		var racers sync.WaitGroup
		for i, data := range blobs {
			racers.Go(func() {
				switch rand.IntN(4) {
				case 0:
					vouched[i].Store(putIn(s, period, data) == nil)
				case 1:
					vouched[i].Store(false)
				default:
					vouched[i].Store(keep(t, s, data, period))
				}
				if reader := s.NewReader(); vouched[i].Load() {
					defer reader.Close()
					if good, err := reader.Verify(content.Sum(data)); !good {
						t.Errorf("blob %d could not be read while it was moved: %v", i, err)
					}
				}
			})
			if i == len(blobs)/2 {
				racers.Go(func() {
					if err := s.Collect(t.Context(), period); err != nil {
						t.Error(err)
					}
				})
			}
		}
		racers.Wait()
		for i, data := range blobs {
			if has := readable(t, s, data); has != vouched[i].Load() || s.DamagedCount() > 0 {
				t.Fatalf("in period %d, blob %d is there: %t, and %d are damaged", period, i, has, s.DamagedCount())
			}
		}
	}
}

func TestDiskAndIndexStayLevel(t *testing.T) {
	s := open(t, vfs.NewMem())
	const perPeriod, size, periods = 10, 1000, 3
	popular, position := noise(0, 1), uint64(0)
	for period := content.Period(periods); period < 100; period++ {
		check(t, putIn(s, period, popular))
		for i := range perPeriod {
			check(t, putIn(s, period, noise(byte(period), size+i)))
		}
		check(t, s.Collect(t.Context(), period-periods+1))
		listing := s.List(position, math.MaxInt)
		if position = listing.Next; len(listing.Refs) != perPeriod+1 {
			t.Fatalf("in period %d, a peer heard of %d blobs", period, len(listing.Refs))
		}
	}
	const most = periods * (perPeriod + 1)
	if entries := s.end() - s.first; entries > most || s.keys() > most || storedBytes(t, s) > most*size*3/2 {
		t.Errorf("%d entries, %d keys and %d bytes are left", entries, s.keys(), storedBytes(t, s))
	}
	if bytes := bytesIn(t, s, s.indexDir()); bytes > 2*most*(entryBytes+keyBytes) {
		t.Errorf("the index has %d bytes", bytes)
	}
}

func TestFullDiskLosesOnlyTheDead(t *testing.T) {
	var full atomic.Bool
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})))
	const size = 100_000
	living := noise(1, 100)
	check(t, putIn(s, 1, noise(2, size)))
	check(t, s.Collect(t.Context(), 1))
	check(t, errors.Join(putIn(s, 2, living), putIn(s, 2, noise(3, size))))
	check(t, s.Collect(t.Context(), 1))
	keep(t, s, living, 5)

	full.Store(true)
	if err := s.Collect(t.Context(), 5); !errors.Is(err, ErrFull) || !readable(t, s, living) || storedBytes(t, s) > size*3/2 {
		t.Fatalf("with no room to move a blob, %d bytes are left (%v)", storedBytes(t, s), err)
	}
	full.Store(false)
	if check(t, s.Collect(t.Context(), 5)); !readable(t, s, living) || storedBytes(t, s) > size/10 || s.Full() {
		t.Errorf("with room, %d bytes are left", storedBytes(t, s))
	}
}

func TestMarkCountsOnlyInThePeriodOfItsStamp(t *testing.T) {
	s, tree := open(t, vfs.NewMem()), noise(1, 10)
	marked := func(period content.Period) bool { return s.Sizes(stampOf(tree, period), true)[0] >= 0 }
	check(t, putIn(s, 2, tree))
	if s.Mark(stampOf(tree, 1)); marked(2) {
		t.Error("an upload that began in an earlier period marked the tree")
	}
	if s.Mark(stampOf(tree, 2)); !marked(2) || marked(3) {
		t.Errorf("marked in its period: %t, in the next: %t", marked(2), marked(3))
	}
	if keep(t, s, tree, 3); marked(3) {
		t.Error("a stamp on the tree alone carried its mark on")
	}
}

func TestStoreWithoutStampsOpensInPeriod0(t *testing.T) {
	memory := vfs.NewMem()
	s, small, large := open(t, memory), noise(1, 10), noise(2, chunk.Bytes+1)
	check(t, put(s, small))
	check(t, put(s, large))
	check(t, s.Close())
	check(t, memory.RemoveAll(s.indexDir()))
	check(t, memory.Rename("/data/blobs-v3", "/data/blobs-v1"))
	s = open(t, memory)
	check(t, s.Collect(t.Context(), 0))
	if !readable(t, s, small) || !readable(t, s, large) {
		t.Fatal("a blob of version 1 is gone")
	}
	if check(t, s.Collect(t.Context(), 1)); storedBytes(t, s) > 0 {
		t.Errorf("%d bytes are left", storedBytes(t, s))
	}
}

func TestBlobOutlivesAnotherWithItsHash(t *testing.T) {
	x := open(t, vfs.NewMem())
	first, second := colliding(&x.index)
	second.stamp = 1
	x.publish(first, second)
	if check(t, x.Collect(t.Context(), 1)); x.Has(first.Ref) || !x.Has(second.Ref) || x.keys() != 1 {
		t.Errorf("has the first: %t, the second: %t, with %d keys", x.Has(first.Ref), x.Has(second.Ref), x.keys())
	}
}

func TestShedCopiesFreeTheirRoomAndCostNoOtherItsStamp(t *testing.T) {
	memory := vfs.NewCrashableMem()
	s, old, kept, renewed := open(t, memory), noise(1, 100), noise(2, 100), noise(3, 100)
	surplus := [][]byte{noise(4, 50_000), noise(5, chunk.Bytes+1)}
	check(t, putIn(s, 1, old))
	check(t, s.Collect(t.Context(), 1)) // which ends its pack
	for _, data := range append(surplus, old, kept, renewed) {
		check(t, putIn(s, 5, data))
	}
	keep(t, s, renewed, 6)
	s.Shed(slices.Concat(stampOf(surplus[0], 5), stampOf(surplus[1], 5), stampOf(renewed, 5)))
	if check(t, s.Collect(t.Context(), 1)); storedBytes(t, s) > 2000 {
		t.Errorf("%d bytes are left", storedBytes(t, s))
	}
	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	check(t, memory.RemoveAll(s.indexDir()))
	s = open(t, memory)
	if check(t, s.Collect(t.Context(), 5)); !readable(t, s, old) || !readable(t, s, kept) || !readable(t, s, renewed) {
		t.Error("the packs alone no longer have a blob, or its stamp")
	}
}
