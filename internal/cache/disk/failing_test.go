package disk

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStoreIsFailingUntilAWriteSucceeds(t *testing.T) {
	fs, errno := failing(vfs.NewMem(), errorfs.OpFileWriteAt)
	s := open(t, fs)
	if errno.Store(uintptr(syscall.EIO)); putIn(s, 1, noise(1, 100)) == nil || !s.Failing() {
		t.Error("the error was not noted")
	}
	if errno.Store(0); putIn(s, 1, noise(2, 100)) != nil || s.Failing() {
		t.Error("the error was not forgotten")
	}
}
