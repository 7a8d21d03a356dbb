package disk

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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

func TestAStoreIsFailingWhileItsWritesHang(t *testing.T) {
	t.Parallel()
	var stuck atomic.Bool
	thawed := make(chan struct{})
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stuck.Load() && op.Kind == errorfs.OpFileWriteAt {
			<-thawed
		}
		return nil
	})))
	stuck.Store(true)
	written := make(chan error)
	go func() { written <- putIn(s, 1, noise(1, 100)) }()
	for deadline := time.Now().Add(time.Minute); !s.Failing(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Error("the hang was not noted")
			break
		}
	}
	close(thawed)
	if check(t, <-written); s.Failing() {
		t.Error("the hang was not forgotten")
	}
}
