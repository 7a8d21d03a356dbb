package disk

import (
	"errors"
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
