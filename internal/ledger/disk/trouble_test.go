package disk

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failOneSync fails a sync of a file with that extension, each time that armed is set.
func failOneSync(files vfs.FS, extension string, armed *atomic.Bool) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if syncs && filepath.Ext(op.Path) == extension && armed.Swap(false) {
			return syscall.EIO
		}
		return nil
	}))
}

func TestAFailedSyncDuringOpenIsNotDamage(t *testing.T) {
	for _, extension := range []string{"", ".dbtmp"} {
		var armed atomic.Bool
		memory := vfs.NewCrashableMem()
		d := open(t, failOneSync(memory, extension, &armed))
		must(t, errors.Join(write(d, "kept"), d.db.Flush(), d.closePebble()))
		armed.Store(true)
		if err := d.Open(); !errors.Is(err, syscall.EIO) || errors.Is(errors.Join(err, d.Failure()), ErrDamaged) {
			t.Errorf("with %q: %v", extension, err)
		}
		after := open(t, memory.CrashClone(vfs.CrashCloneCfg{}))
		if value, err := after.Get(MetaKey("kept")); err != nil || value == nil {
			t.Errorf("afterwards: %q, %v", value, err)
		}
		must(t, errors.Join(after.Close(), d.Close()))
	}
}

func TestAFailedSyncOfANewTableIsNotDamage(t *testing.T) {
	var armed atomic.Bool
	d := open(t, failOneSync(vfs.NewMem(), ".sst", &armed))
	must(t, write(d, "kept"))
	armed.Store(true)
	must(t, d.db.Flush()) // at its second try
	if err := d.Failure(); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
	must(t, d.Close())
}
