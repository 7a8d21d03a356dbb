package disk

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// unlockedFS takes no locks: nothing would release those of a killed process.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// A clonableFS keeps a clone, which holds mu, from the two calls of MemFS that take its lock twice, and would deadlock.
type clonableFS struct {
	*vfs.MemFS
	mu *sync.Mutex
}

func (fs clonableFS) Link(from, to string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.MemFS.Link(from, to)
}

func (fs clonableFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.MemFS.ReuseForWrite(from, to, category)
}

// A process is killed between a write and its sync. The next takes over the store, and the machine loses power at any point of that.
func TestLossOfPowerAtAnyPointOfAStartIsNoDamage(t *testing.T) {
	for _, version := range []byte{watermarkVersion - 1, formatVersion} {
		memory := vfs.NewCrashableMem()
		var killed atomic.Bool
		d := open(t, unlockedFS{errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if killed.Load() && op.Kind == errorfs.OpFileSyncData {
				return syscall.EINTR
			}
			return nil
		}))})
		must(t, errors.Join(write(d, "0"), d.db.Set(versionKey, []byte{version}, pebble.Sync)))
		if version < watermarkVersion {
			must(t, errors.Join(memory.Remove("/ledger/store/"+watermarkFile), SyncDir(memory, "/ledger/store")))
		}
		if killed.Store(true); write(d, "unsynced") == nil {
			t.Fatal("the write was synced")
		}

		var mu sync.Mutex
		var last atomic.Int64
		images, random := map[*vfs.MemFS]int64{}, rand.New(rand.NewPCG(1, 1)) // with the last write that was acknowledged
		d = open(t, unlockedFS{errorfs.Wrap(clonableFS{memory, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mu.Lock()
				defer mu.Unlock()
				acknowledged := last.Load()
				for _, kept := range []int{0, 100} {
					images[memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random})] = acknowledged
				}
			}
			return nil
		}))})
		for number := range int64(2) {
			must(t, write(d, fmt.Sprint(number+1)))
			last.Add(1)
			must(t, d.Checkpoint(fmt.Sprint("/ledger/copy-", number)))
		}
		must(t, d.Close())

		for image, acknowledged := range images {
			d := open(t, image)
			if value, err := d.Get(MetaKey(fmt.Sprint(acknowledged))); value == nil {
				t.Errorf("from version %d, write %d is lost: %v", version, acknowledged, err)
			}
			must(t, d.Close())
		}
	}
}
