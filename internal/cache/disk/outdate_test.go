package disk

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAFullDiskDoesNotKeepItsMarksInSilence(t *testing.T) {
	fs, errno := failing(vfs.NewMem(), errorfs.OpFileWriteAt)
	s, err := Open(fs, "/node")
	check(t, err)
	check(t, errors.Join(putIn(s, 1, noise(1, 100)), s.Close()))
	errno.Store(uintptr(syscall.ENOSPC))
	if err := OutdateMarks(fs, "/node"); !errors.Is(err, ErrFull) {
		t.Errorf("on a full disk, it gave %v", err)
	}
	errno.Store(0)
	check(t, OutdateMarks(fs, "/node"))
}
