package disk

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func must(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func open(t *testing.T, fs vfs.FS) *Disk {
	d, err := Lock(fs, "/ledger")
	must(t, err)
	must(t, d.Open())
	return d
}

func write(d *Disk, name string) error {
	batch := d.NewBatch()
	batch.Set(MetaKey(name), []byte(name))
	return d.Commit(batch, true)
}

func reopen(t *testing.T, d *Disk) error {
	must(t, d.closePebble())
	t.Cleanup(func() { must(t, d.Close()) })
	return d.Open()
}

func TestUnknownVersionIsRefusedAndNotTakenForDamage(t *testing.T) {
	d := open(t, vfs.NewMem())
	must(t, d.db.Set(versionKey, []byte{formatVersion + 1}, pebble.Sync))
	if err := reopen(t, d); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format version") {
		t.Errorf("got %v", err)
	}
}

func TestBatchMissingFromTheMiddleIsDamage(t *testing.T) {
	d := open(t, vfs.NewMem())
	must(t, write(d, "first"))
	d.count(d.NewBatch()) // and never committed
	must(t, write(d, "third"))
	if err := reopen(t, d); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
	if _, err := d.Get(MetaKey("first")); !errors.Is(err, ErrDamaged) {
		t.Errorf("a read gave %v", err)
	}
}

func TestFullDiskStopsWritesAndLosesNothing(t *testing.T) {
	var full atomic.Bool
	memory := vfs.NewCrashableMem()
	d := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	must(t, write(d, "kept"))
	full.Store(true)
	if err := write(d, "refused"); !errors.Is(err, syscall.ENOSPC) || errors.Is(d.Failure(), ErrDamaged) {
		t.Errorf("got %v", err)
	}
	must(t, d.Close())

	d = open(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	if value, err := d.Get(MetaKey("kept")); err != nil || string(value) != "kept" {
		t.Errorf("got %q, %v", value, err)
	}
	must(t, errors.Join(write(d, "later"), d.Close()))
}

// A full disk can strike every scheduler of one machine at once, so it must never look like damage.
func TestFullDiskDuringOpenIsNotDamage(t *testing.T) {
	memory := vfs.NewCrashableMem()
	d := open(t, memory)
	must(t, write(d, "kept"))
	image := memory.CrashClone(vfs.CrashCloneCfg{})
	must(t, d.Close())

	for failing := int64(1); ; failing++ {
		var writes atomic.Int64
		memory = image.CrashClone(vfs.CrashCloneCfg{})
		d, err := Lock(memory, "/ledger")
		must(t, err)
		d.fs = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			// Pebble ends the process if it cannot write its manifest, so only the other files fail here.
			chosen := slices.Contains([]string{".log", ".sst", ".dbtmp"}, filepath.Ext(op.Path))
			if chosen && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && writes.Add(1) == failing {
				return syscall.ENOSPC
			}
			return nil
		}))
		if err := d.Open(); errors.Is(err, ErrDamaged) {
			t.Errorf("when write %d fails: %v", failing, err)
		}
		after := open(t, memory.CrashClone(vfs.CrashCloneCfg{}))
		if value, err := after.Get(MetaKey("kept")); err != nil || value == nil {
			t.Errorf("after write %d failed: %q, %v", failing, value, err)
		}
		must(t, after.Close())
		if _ = d.Close(); writes.Load() < failing {
			return
		}
	}
}

// A process that is killed as it opens the database leaves nothing for the next to replay.
func TestCheckpointOfADatabaseThatHadNothingToReplayIsWhole(t *testing.T) {
	memory := vfs.NewMem()
	d := open(t, memory)
	must(t, errors.Join(write(d, "kept"), d.db.Flush(), d.closePebble()))
	names, err := memory.List(d.live)
	must(t, err)
	for _, name := range names {
		if filepath.Ext(name) == ".log" {
			must(t, memory.Remove(memory.PathJoin(d.live, name)))
		}
	}
	must(t, reopen(t, d))
	must(t, d.Checkpoint("/copy"))
	must(t, d.Examine("/copy", func(*Disk) error { return nil }))
}
