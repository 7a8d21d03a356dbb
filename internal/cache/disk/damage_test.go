package disk

import (
	"bytes"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// failing returns a file system on which operations of that kind give the error that is stored, if any.
func failing(fs vfs.FS, kind errorfs.OpKind) (vfs.FS, *atomic.Uintptr) {
	errno := new(atomic.Uintptr)
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failure := errno.Load(); op.Kind == kind && failure != 0 {
			return syscall.Errno(failure)
		}
		return nil
	})), errno
}

func TestAStartOnAFullDiskForgetsNothingThatWasConfirmed(t *testing.T) {
	memory, old, last := vfs.NewCrashableMem(), noise(1, 100), noise(2, 100)
	s := open(t, memory)
	check(t, putIn(s, 1, old))
	check(t, s.Collect(t.Context(), 1)) // which ends the pack
	check(t, s.Keep(stampOf(old, 9)))
	check(t, putIn(s, 9, last))

	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	fs, errno := failing(memory, errorfs.OpFileWriteAt)
	errno.Store(uintptr(syscall.ENOSPC))
	s = open(t, fs)
	_ = s.Collect(t.Context(), 2) // it has no room to move anything
	if !readable(t, s, old) || !readable(t, s, last) {
		t.Fatal("a confirmed blob is gone")
	}
	if err := s.Keep(stampOf(last, 9)); !errors.Is(err, ErrFull) {
		t.Errorf("a receipt for what may not be durable gave %v", err)
	}
	if errno.Store(0); !keep(t, s, last, 9) || !keep(t, s, old, 9) {
		t.Error("with room again, there is no receipt")
	}
}

func TestACopyThatCannotBeOpenedIsNoCopy(t *testing.T) {
	for _, data := range [][]byte{noise(1, 100), noise(2, chunk.Bytes+1)} {
		fs, errno := failing(vfs.NewMem(), errorfs.OpOpen)
		s, digest := open(t, fs), content.Sum(data)
		check(t, putIn(s, 1, data))
		check(t, s.Collect(t.Context(), 1))
		check(t, s.Keep(stampOf(data, 5)))

		if errno.Store(uintptr(syscall.EMFILE)); putIn(s, 5, data) == nil || s.DamagedCount() > 0 {
			t.Error("without a free descriptor, a write was confirmed or a copy dropped")
		}
		if errno.Store(uintptr(syscall.EIO)); readable(t, s, data) || s.DamagedCount() != 1 || s.Losses() != 1 {
			t.Fatalf("%d blobs are damaged, after %d losses", s.DamagedCount(), s.Losses())
		}
		// It may be the only copy, and the error may pass.
		if check(t, s.Collect(t.Context(), 3)); !s.NewReader().Recheck(digest) || s.DamagedCount() != 1 {
			t.Error("the copy was given up, or taken back")
		}
		if errno.Store(0); !s.NewReader().Recheck(digest) || !readable(t, s, data) || s.DamagedCount() > 0 {
			t.Error("the copy was not taken back")
		}

		errno.Store(uintptr(syscall.EIO))
		if check(t, putIn(s, 5, data)); s.Losses() != 2 || s.DamagedCount() > 0 {
			t.Error("a write did not replace the copy")
		}
	}
}

func TestRotAtTheEndOfAPackIsDamage(t *testing.T) {
	start := func(spoil func(pack []byte)) *Store {
		memory := vfs.NewCrashableMem()
		s := open(t, memory)
		check(t, putIn(s, 7, noise(1, 100)))
		check(t, putIn(s, 7, noise(2, 100)))
		memory = memory.CrashClone(vfs.CrashCloneCfg{})
		rewrite(t, memory, s.packDir(), func(pack []byte) []byte { spoil(pack); return pack })
		return open(t, memory)
	}
	if s := start(func([]byte) {}); s.DamagedCount() > 0 || s.UnsureBefore() > 0 {
		t.Error("a sound pack is in doubt")
	}
	s := start(func(pack []byte) { pack[bytes.Index(pack, noise(2, 100))] ^= 1 })
	if damaged := s.Damaged(); len(damaged) != 1 || damaged[0] != content.RefOf(noise(2, 100)) {
		t.Errorf("after rot in the last blob, %v are damaged", damaged)
	}
	if s := start(func(pack []byte) { pack[len(pack)-10] ^= 1 }); s.UnsureBefore() != 8 {
		t.Errorf("after rot in the last stamp, those before %d are unsure", s.UnsureBefore())
	}
}

func TestAPackThatAStartCannotOpenMayHaveAnyStamp(t *testing.T) {
	fs, errno := failing(vfs.NewMem(), errorfs.OpOpen)
	s := open(t, fs)
	check(t, putIn(s, 7, noise(1, chunk.Bytes+1)))
	check(t, s.Close())
	if errno.Store(uintptr(syscall.EIO)); open(t, fs).UnsureBefore() <= 7 {
		t.Error("a lone node would collect the blob, whose stamp is in that pack")
	}
}

func TestASecondCrashDoesNotForgetThatAStampMayHaveRotted(t *testing.T) {
	for _, dated := range []bool{false, true} { // by the first start
		memory := vfs.NewCrashableMem()
		s := open(t, memory)
		check(t, putIn(s, 7, noise(1, 100)))
		memory = memory.CrashClone(vfs.CrashCloneCfg{})
		rewrite(t, memory, s.packDir(), func(pack []byte) []byte { pack[len(pack)-10] ^= 1; return pack })
		if s = open(t, memory); dated {
			s.Date(7)
		}
		check(t, putIn(s, 2, noise(2, 100)))
		s = open(t, memory.CrashClone(vfs.CrashCloneCfg{}))
		if s.Date(7); s.UnsureBefore() != 8 {
			t.Errorf("a lone node would collect the blob of period 7: only stamps before %d are unsure", s.UnsureBefore())
		}
	}
}
