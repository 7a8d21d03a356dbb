package ledger

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestWritesWaitForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		fs := &patientFS{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if full.Load() {
				return syscall.ENOSPC
			}
			return nil
		}))}
		fillForAMinute := func() {
			full.Store(true)
			time.AfterFunc(time.Minute, func() { full.Store(false) })
		}
		fillForAMinute()
		file, err := fs.Create("log", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		fillForAMinute()
		if written, err := file.Write([]byte("entry")); written != len("entry") || err != nil {
			t.Errorf("wrote %d bytes: %v", written, err)
		}
	})
}
