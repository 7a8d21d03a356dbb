package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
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

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(fs, "/data")
	check(t, err)
	return s
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func put(s *Store, data []byte) error { return putIn(s, 0, data) }

// readable reports whether s returns the blob. Wrong bytes fail the test.
func readable(t testing.TB, s *Store, data []byte) bool {
	t.Helper()
	reader, ref := s.NewReader(), content.RefOf(data)
	defer reader.Close()
	for index := range chunk.Count(ref.Size) {
		got, err := reader.Chunk(ref, index)
		if check(t, err); got == nil {
			return false
		}
		got, _ = chunk.Unpack(got, chunk.Length(ref.Size, index), new([]byte))
		if !bytes.Equal(got, data[index*chunk.Bytes:][:chunk.Length(ref.Size, index)]) {
			t.Fatal("wrong bytes")
		}
	}
	return true
}

// rewrite edits the only file in dir.
func rewrite(t testing.TB, fs vfs.FS, dir string, edit func([]byte) []byte) (original []byte) {
	names, err := fs.List(dir)
	check(t, err)
	file, err := fs.Open(fs.PathJoin(dir, names[0]))
	check(t, err)
	original, err = io.ReadAll(file)
	check(t, errors.Join(err, file.Close()))
	file, err = fs.Create(fs.PathJoin(dir, names[0]), vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.Write(edit(bytes.Clone(original)))
	check(t, errors.Join(err, file.Close()))
	return original
}

func cloneOf(t testing.TB, fs vfs.FS) *vfs.MemFS {
	clone := vfs.NewCrashableMem()
	_, err := vfs.Clone(fs, clone, "/", "/", vfs.CloneSync)
	check(t, err)
	return clone
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	type crash struct {
		disk      *vfs.MemFS
		confirmed int
	}
	var crashes []crash
	memory, random, confirmed := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), 0
	snapshot := func(errorfs.Op) error {
		for _, percent := range []int{0, 50} {
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), confirmed})
		}
		return nil
	}
	s := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(snapshot)))
	blobs := [][]byte{noise(1, 10), noise(2, 30_000), noise(3, 20_000), noise(4, chunk.Bytes+1)}
	for _, data := range blobs {
		check(t, put(s, data))
		confirmed++
	}
	check(t, s.Close())
	for _, c := range crashes {
		after := open(t, c.disk)
		for i, data := range blobs {
			// Has is what a receipt rests on, so it must be right before any read.
			if claimed := after.Has(content.RefOf(data)); claimed != readable(t, after, data) || i < c.confirmed && !claimed {
				t.Fatalf("blob %d, with %d confirmed: claimed %v", i, c.confirmed, claimed)
			}
		}
	}
}

func TestBytesLeftUnsyncedByAKillAreSyncedAtTheStart(t *testing.T) {
	memory, data := vfs.NewCrashableMem(), noise(1, 100)
	s := open(t, memory)
	check(t, s.appendToPack(func(p *packWriter) error {
		p.addBlob(storage.Blob{Digest: content.Sum(data), Data: data})
		return p.flush()
	}))
	check(t, s.lock.Close())
	if !open(t, memory).Has(content.RefOf(data)) || !readable(t, open(t, memory.CrashClone(vfs.CrashCloneCfg{})), data) {
		t.Fatal("the blob is absent, or was vouched for without a sync")
	}
}

func TestNoSpaceLeavesNoTornBlob(t *testing.T) {
	for _, test := range []struct {
		failing errorfs.OpKind
		size    int
	}{
		{errorfs.OpFileWriteAt, 100}, {errorfs.OpFileSyncData, 100},
		{errorfs.OpCreate, chunk.Bytes + 1}, {errorfs.OpFileWrite, chunk.Bytes + 1}, {errorfs.OpFileSyncData, chunk.Bytes + 1},
		{errorfs.OpRename, chunk.Bytes + 1}, {errorfs.OpFileSync, chunk.Bytes + 1},
	} {
		memory, full := vfs.NewCrashableMem(), false
		s := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full && op.Kind == test.failing {
				return syscall.ENOSPC
			}
			return nil
		})))
		old, data := noise(1, 100), noise(2, test.size)
		check(t, put(s, old))
		full = true
		if err := put(s, data); !errors.Is(err, ErrFull) || !s.Full() || s.Has(content.RefOf(data)) || !readable(t, s, old) {
			t.Errorf("%v: got %v, full %v", test, err, s.Full())
		}
		if left, _ := memory.List(s.partialDir()); len(left) > 0 {
			t.Errorf("%v: %v is left behind", test, left)
		}
		full = false
		if s.Tend(); s.Full() {
			t.Errorf("%v: still full", test)
		}
		check(t, put(s, data))
		if after := open(t, memory.CrashClone(vfs.CrashCloneCfg{})); !readable(t, after, old) || !readable(t, after, data) {
			t.Errorf("%v: a confirmed blob is lost", test)
		}
	}
}

func TestWritesStopShortOfAFullDisk(t *testing.T) {
	memory := vfs.NewMem()
	s := open(t, memory)
	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
	if err := put(s, []byte("x")); !errors.Is(err, ErrFull) || !s.Full() {
		t.Errorf("got %v", err)
	}
}

func TestAnyFlipOrCutCostsOnlyTheRecordsThatItTouches(t *testing.T) {
	const size, record = 20, 20 + headerBytes
	memory, blobs := vfs.NewMem(), [][]byte{noise(1, size), noise(2, size), noise(3, size)}
	s := open(t, memory)
	for _, data := range blobs {
		check(t, put(s, data))
	}
	check(t, s.Close())
	sound, pack := memory, rewrite(t, memory, s.packDir(), bytes.Clone)
	for at := range pack {
		flipped := bytes.Clone(pack)
		flipped[at] ^= 1
		for i, damaged := range [][]byte{flipped, pack[:at], flipped, pack[:at]} {
			if memory = cloneOf(t, sound); i >= 2 {
				check(t, memory.RemoveAll(s.indexDir()))
			}
			rewrite(t, memory, s.packDir(), func([]byte) []byte { return bytes.Clone(damaged) })
			s = open(t, memory)
			for i, data := range blobs {
				if want := i < at/record || i > at/record && len(damaged) == len(pack); readable(t, s, data) != want {
					t.Fatalf("damage at %d of %d bytes: blob %d readable: %v", at, len(damaged), i, !want)
				}
			}
			check(t, s.Close())
		}
	}
}

func TestASummaryIsUsedOnlyIfItIsWhole(t *testing.T) {
	memory, data := vfs.NewMem(), noise(1, 100)
	s := open(t, memory)
	check(t, put(s, data))
	s.Mark(content.Stamps([]content.Digest{content.Sum(data)}, 0))
	id := s.commits.pack.id
	check(t, s.Close())
	if scan, ok := s.readSummary(id, 1000); !ok || len(scan.entries) != 1 || len(scan.marks) != 1 {
		t.Fatalf("got %+v, %v", scan, ok)
	}
	summary := rewrite(t, memory, s.summaryDir(), bytes.Clone)
	for at := range summary {
		flipped := bytes.Clone(summary)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, summary[:at]} {
			rewrite(t, memory, s.summaryDir(), func([]byte) []byte { return bytes.Clone(damaged) })
			check(t, memory.RemoveAll(s.indexDir()))
			s = open(t, memory)
			if !readable(t, s, data) || s.Sizes(content.Stamps([]content.Digest{content.Sum(data)}, 0), true)[0] < 0 {
				t.Fatalf("damage at %d cost the blob or its mark", at)
			}
			check(t, s.Close())
		}
	}
}

func TestDamageIsDroppedAndReplaced(t *testing.T) {
	for _, size := range []int{1000, chunk.Bytes + 1000} {
		for name, edit := range map[string]func([]byte) []byte{
			"flip": func(b []byte) []byte { b[len(b)-100] ^= 1; return b },
			"cut":  func(b []byte) []byte { return b[:len(b)-100] },
		} {
			memory, data := vfs.NewMem(), noise(1, size)
			s, digests := open(t, memory), []content.Digest{content.Sum(data)}
			check(t, put(s, data))
			s.Mark(content.Stamps(digests, 0))
			s.endPack()
			rewrite(t, memory, map[bool]string{false: s.packDir(), true: s.largeDir()}[size > chunk.Bytes], edit)
			if readable(t, s, data) || s.Has(content.RefOf(data)) || len(s.Damaged()) != 1 || len(s.List(0, 9).Refs) != 0 {
				t.Fatalf("%s in %d bytes went unnoticed", name, size)
			}
			check(t, put(s, data))
			check(t, s.Close())
			if after := open(t, memory); s.DamagedCount() != 0 || !readable(t, after, data) || after.Sizes(content.Stamps(digests, 0), true)[0] < 0 {
				t.Fatalf("%s in %d bytes: the new copy, or its mark, is not used", name, size)
			}
		}
	}
}

func TestWritersShareASync(t *testing.T) {
	const writers = 20
	var syncs atomic.Int64
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			syncs.Add(1)
		}
		return nil
	})))
	s.commits.turn <- struct{}{} // as if a sync were under way
	var puts sync.WaitGroup
	for i := range writers {
		puts.Go(func() {
			if err := put(s, noise(byte(i/2), 10)); err != nil {
				t.Error(err)
			}
		})
	}
	for waiting := 0; waiting < writers; {
		s.commits.mu.Lock()
		waiting = len(s.commits.gathering.blobs)
		s.commits.mu.Unlock()
	}
	<-s.commits.turn
	puts.Wait()
	if stored := s.List(0, writers).End; syncs.Load() != 1 || stored != writers/2 {
		t.Errorf("%d syncs for %d records", syncs.Load(), stored)
	}
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	memory := vfs.NewMem()
	check(t, memory.MkdirAll("/data/blobs-v4", 0o700))
	if _, err := Open(memory, "/data"); err == nil || !strings.Contains(err.Error(), "blobs-v4") {
		t.Errorf("got %v", err)
	}
}

func FuzzScanRecords(f *testing.F) {
	id := packID{1, 2}
	f.Add(append(header{kind: blobRecord, size: 3}.append(nil, id, 0), "abc"...))
	f.Add(header{kind: markRecord}.append([]byte(recordMagic), id, 3))
	f.Fuzz(func(t *testing.T, pack []byte) {
		scan := scanRecords(bytes.NewReader(pack), 0, int64(len(pack)), id)
		for _, e := range scan.entries {
			if _, length := e.record(); int(e.offset)+length > len(pack) {
				t.Fatalf("%+v is outside the pack", e)
			}
		}
	})
}

func BenchmarkOpen100000Blobs(b *testing.B) {
	dir := b.TempDir()
	s, err := Open(vfs.Default, dir)
	check(b, err)
	source := rand.NewChaCha8([32]byte{})
	for range 100 {
		blobs := make([]storage.Blob, 1000)
		for i := range blobs {
			data := make([]byte, 2000)
			_, _ = source.Read(data)
			blobs[i] = storage.Blob{Digest: content.Sum(data), Data: data}
		}
		check(b, s.Put(blobs, storage.Foreground))
	}
	for b.Loop() {
		check(b, s.Close())
		s, err = Open(vfs.Default, dir)
		check(b, err)
	}
	check(b, s.Close())
}
