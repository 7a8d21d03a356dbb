package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

func init() { slog.SetDefault(slog.New(slog.DiscardHandler)) }

func text(seed, size int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "line %03d\n", seed), size/9+1)[:size]
}

// A history does things to a store at random, and knows what that must still have.
type history struct {
	*testing.T
	*rand.Rand
	memory, crashed *vfs.MemFS
	untilCrash      int // operations
	full            bool
	store           *Store
	blobs           [][]byte
	period          content.Period
	promised        map[int]content.Period
	cursor          storage.Cursor // of a follower
	followed        map[content.Digest]content.Period
}

func (h *history) start() {
	var err error
	memory := h.memory
	h.store, err = OpenWith(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		if h.untilCrash > 0 {
			if h.untilCrash--; h.untilCrash == 0 {
				h.crashed = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * h.IntN(3), RNG: h.Rand})
			}
		}
		if h.full && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})), "/data", 4)
	check(h, err)
}

// act does one thing, and returns the blob that it has stamped, or -1.
func (h *history) act() int {
	s, i := h.store, h.IntN(len(h.blobs))
	switch h.IntN(12) {
	case 0:
		h.period++
		maps.DeleteFunc(h.promised, func(_ int, stamp content.Period) bool { return stamp < h.period-3 })
		_ = s.expire(h.Context(), h.period-3, func(entry) {})
		h.follow(uint64(h.IntN(20))) // in the middle of the collection
		_ = s.Collect(h.Context(), h.period-3)
	case 1:
		delete(h.promised, i)
		s.Shed(stampOf(h.blobs[i], h.period))
	case 2:
		_, _ = s.Checkpoint()
	case 3:
		s.Mark(stampOf(h.blobs[i], h.promised[i]))
	case 4:
		h.follow(uint64(h.IntN(20)))
	case 5:
		h.full = h.IntN(4) == 0
		s.Tend()
	case 6, 7:
		if stamp := stampOf(h.blobs[i], h.period); s.Keep(stamp) == nil && s.Sizes(stamp, false)[0] >= 0 {
			return i
		}
	default:
		if putIn(s, h.period, h.blobs[i]) == nil {
			return i
		}
	}
	return -1
}

func (h *history) follow(span uint64) {
	next, _ := h.store.Walk(h.store.Resume(h.cursor), span, func(e storage.Logged) bool {
		h.followed[e.Digest] = max(h.followed[e.Digest], e.Stamp)
		return true
	})
	h.cursor = storage.Cursor{Epoch: h.store.Epoch(), Position: next}
}

func (h *history) restart() {
	if h.memory, h.crashed = h.crashed, nil; h.IntN(8) == 0 {
		check(h, h.memory.RemoveAll(h.store.indexDir()))
	}
	h.start()
	h.follow(math.MaxUint64)
	for i, data := range h.blobs {
		ref := content.RefOf(data)
		claimed := h.store.ReadableSizes(content.Stamps([]content.Digest{ref.Digest}, h.promised[i]), false)[0] >= 0
		if stamp := h.promised[i]; stamp > 0 && (!claimed || h.followed[ref.Digest] < stamp) {
			h.Fatalf("blob %d of period %d is held: %t, and was followed to %d", i, stamp, claimed, h.followed[ref.Digest])
		}
		if claimed && !readable(h, h.store, data) {
			h.Fatalf("blob %d is claimed, and cannot be read", i)
		}
	}
}

func TestNoHistoryOfCrashesLosesABlobOrHidesItFromACursor(t *testing.T) {
	small := [][]byte{}
	for i := range 12 {
		small = append(small, noise(byte(i), 100), text(i, 3000))
	}
	for seed := range uint64(200) {
		h := &history{
			T: t, Rand: rand.New(rand.NewPCG(seed, 0)), memory: vfs.NewCrashableMem(), blobs: small, period: 5,
			promised: map[int]content.Period{}, followed: map[content.Digest]content.Period{},
		}
		if seed%20 == 0 {
			h.blobs = append(slices.Clone(small[:6]), text(0, chunk.Bytes+1), text(1, chunk.Bytes+999))
		}
		h.start()
		for range 500 {
			if h.untilCrash == 0 {
				h.untilCrash = 1 + h.IntN(150)
			}
			if stamped := h.act(); h.crashed != nil {
				h.restart()
			} else if stamped >= 0 {
				h.promised[stamped] = h.period
			}
		}
	}
}

// closedStore returns a disk with some blobs, and a note.
func closedStore(t *testing.T) (*vfs.MemFS, *Store, [][]byte) {
	memory, blobs := vfs.NewMem(), [][]byte{text(0, chunk.Bytes+1)}
	for i := range 5 {
		blobs = append(blobs, text(i, 1000))
	}
	s := open(t, memory)
	for _, data := range blobs {
		check(t, putIn(s, 5, data))
	}
	s.Remember([]byte("note"))
	check(t, s.Close())
	return memory, s, blobs
}

func replaceFile(t *testing.T, fs vfs.FS, path string, data []byte) {
	check(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.Write(bytes.Clone(data))
	check(t, errors.Join(err, file.Close()))
}

func TestDamageToTheIndexCostsNoBlob(t *testing.T) {
	sound, s, blobs := closedStore(t)
	names, _ := s.list(s.indexDir())
	breaks := 0
	for _, name := range names {
		path := sound.PathJoin(s.indexDir(), name)
		file, err := sound.Open(path)
		check(t, err)
		whole, _ := io.ReadAll(file)
		for at := 0; at < len(whole); at += 7 {
			flipped := bytes.Clone(whole)
			flipped[at] ^= 1
			for _, damaged := range [][]byte{flipped, whole[:at]} {
				memory := cloneOf(t, sound)
				replaceFile(t, memory, path, damaged)
				s, err := OpenWith(memory, "/data", 2)
				check(t, err)
				if err := s.Collect(t.Context(), 5); errors.Is(err, ErrBroken) && s.DamagedCount() > 0 {
					breaks++
					check(t, s.Close())
					s, err = OpenWith(memory, "/data", 2)
					check(t, err)
				}
				if i := slices.IndexFunc(blobs, func(data []byte) bool { return !readable(t, s, data) }); i >= 0 {
					t.Fatalf("damage at %d of %s cost blob %d", at, name, i)
				}
			}
		}
	}
	if breaks == 0 {
		t.Error("no damage was found after a start")
	}
}

func TestANoteAndCursorsLastOnlyWhileAllFilesDo(t *testing.T) {
	sound, old, _ := closedStore(t)
	cursor := storage.Cursor{Epoch: old.Epoch(), Position: 3}
	for name, harm := range map[string]func(vfs.FS){
		"nothing":            func(vfs.FS) {},
		"no packs":           func(fs vfs.FS) { check(t, fs.RemoveAll(old.packDir())) },
		"no large files":     func(fs vfs.FS) { check(t, fs.RemoveAll(old.largeDir())) },
		"a short pack":       func(fs vfs.FS) { rewrite(t, fs, old.packDir(), func(b []byte) []byte { return b[:200] }) },
		"a short large file": func(fs vfs.FS) { rewrite(t, fs, old.largeDir(), func(b []byte) []byte { return b[:99] }) },
	} {
		memory := cloneOf(t, sound)
		harm(memory)
		s := open(t, memory)
		if kept := name == "nothing"; (string(s.Note()) == "note") != kept || (s.Resume(cursor) == 3) != kept {
			t.Errorf("after %s, the note is %q, and a cursor goes on at %d", name, s.Note(), s.Resume(cursor))
		}
	}
}

func TestACheckpointWithoutAShedCopyHasTheNoteThatGaveItUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, data := vfs.NewMem(), noise(1, 10)
		s := open(t, memory)
		check(t, put(s, data))
		s.Remember([]byte("owned"))
		check(t, s.withTurn(func() error { // as Shed does, which has overtaken the checkpoint
			go func() { _, _ = s.Checkpoint() }()
			synctest.Wait()
			s.Remember([]byte("given up"))
			s.discard(0, content.Sum(data))
			return nil
		}))
		synctest.Wait()
		if s := open(t, cloneOf(t, memory)); readable(t, s, data) || string(s.Note()) != "given up" {
			t.Errorf("the blob is held: %t, and the note says %q", readable(t, s, data), s.Note())
		}
	})
}

func TestAShedCopyIsListedWhileACrashCanBringItBack(t *testing.T) {
	s := open(t, vfs.NewMem())
	for i, settle := range []func() error{s.checkpointOrNone, s.removeCheckpoint} {
		data := noise(byte(i), 10)
		listed := func() (found bool) {
			s.Walk(0, math.MaxUint64, func(e storage.Logged) bool {
				found = e.Ref == content.RefOf(data)
				return !found
			})
			return found
		}
		check(t, errors.Join(putIn(s, 5, data), s.checkpointOrNone()))
		if s.Shed(stampOf(data, 5)); readable(t, s, data) || !listed() {
			t.Errorf("the copy is held: %t, and listed: %t", readable(t, s, data), listed())
		}
		if check(t, settle()); listed() {
			t.Error("it is listed for good")
		}
	}
}

func TestNoCursorPassesACopyThatACrashBringsBack(t *testing.T) {
	data := noise(1, 10)
	for name, end := range map[string]func(*Store){
		"shed":    func(s *Store) { s.Shed(stampOf(data, 5)) },
		"marked":  func(s *Store) { s.Mark(stampOf(data, 5)) },
		"expired": func(s *Store) { check(t, s.expire(t.Context(), 6, func(entry) {})) },
		"unread": func(s *Store) {
			e, _ := s.find(content.Sum(data))
			s.drop(e, 0, syscall.EIO)
		},
	} {
		h := &history{T: t, memory: vfs.NewCrashableMem(), followed: map[content.Digest]content.Period{}}
		h.start()
		check(t, errors.Join(putIn(h.store, 5, data), h.store.checkpointOrNone()))
		end(h.store)
		check(t, h.store.expire(t.Context(), 0, func(entry) {})) // a collection, up to its checkpoint
		if h.follow(0); h.cursor.Position == 0 {
			h.follow(1)
		}
		h.memory = h.memory.CrashClone(vfs.CrashCloneCfg{})
		h.start()
		if h.follow(math.MaxUint64); !readable(t, h.store, data) || h.followed[content.Sum(data)] != 5 {
			t.Errorf("a copy that was %s is back: %t, and its follower has not seen it", name, readable(t, h.store, data))
		}
	}
}

func TestAnOldImageOfADiskTakesCursorsBack(t *testing.T) {
	memory := vfs.NewMem()
	s := open(t, memory)
	check(t, put(s, noise(1, 10)))
	_, err := s.Checkpoint()
	check(t, err)
	image := cloneOf(t, memory)
	check(t, errors.Join(put(s, noise(2, 10)), s.Close()))
	later, back := open(t, memory), open(t, image)
	for epoch, want := range map[uint64]uint64{s.Epoch(): 1, later.Epoch(): 0} {
		if got := back.Resume(storage.Cursor{Epoch: epoch, Position: 2}); got != want {
			t.Errorf("a cursor goes on at %d, want %d", got, want)
		}
	}
}

// earlierStore writes the files that versions 1 and 2 did, for a small and a large blob.
func earlierStore(t *testing.T, dir string, period content.Period, small, large []byte) *vfs.MemFS {
	memory, id := vfs.NewMem(), packID{1, 2}
	h := header{kind: blobRecord, size: uint32(len(small)), checksum: checksum(0, small), digest: content.Sum(small)}
	pack, file, ref := append(h.append(nil, id, 0), small...), []byte(nil), content.RefOf(large)
	for _, stamp := range content.Stamps([]content.Digest{h.digest, ref.Digest}, period) {
		if period > 0 {
			pack = noteHeader(stampRecord, stamp).append(pack, id, uint32(len(pack)))
		}
	}
	for index, plain := range slices.Collect(slices.Chunk(large, chunk.Bytes)) {
		file = order.AppendUint32(append(file, plain...), chunkChecksum(ref.Digest, int64(index), plain))
	}
	replaceFile(t, memory, dir+"/packs/"+id.name(), pack)
	replaceFile(t, memory, fmt.Sprint(dir, "/large/", ref.Digest.Hex(), "-", ref.Size), file)
	return cloneOf(t, memory)
}

func TestPowerFailsAtEachPointOfAMigration(t *testing.T) {
	small, large := text(1, 1000), text(2, chunk.Bytes+1)
	for dir, period := range map[string]content.Period{"/data/blobs-v1": 0, "/data/blobs-v2": 7} {
		memory, random := earlierStore(t, dir, period, small, large), rand.New(rand.NewPCG(1, 2))
		crashes := []*vfs.MemFS{memory}
		check(t, open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			for percent := 0; percent <= 50 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; percent += 50 {
				crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
			return nil
		}))).Close())
		for i, crashed := range crashes {
			s := open(t, crashed)
			if check(t, s.Collect(t.Context(), period)); !readable(t, s, small) || !readable(t, s, large) {
				t.Fatalf("%s: crash %d of %d lost a blob or its stamp", dir, i, len(crashes))
			}
		}
	}
}

func TestANoteOutlastsALossOfPowerAfterACollection(t *testing.T) {
	memory := vfs.NewCrashableMem()
	s := open(t, memory)
	check(t, putIn(s, 1, noise(1, 1000)))
	check(t, s.Collect(t.Context(), 5))
	s.Remember([]byte("note"))
	_, err := s.Checkpoint()
	check(t, err)
	if note := open(t, memory.CrashClone(vfs.CrashCloneCfg{})).Note(); string(note) != "note" {
		t.Errorf("the note is %q, so the index was made anew", note)
	}
}
