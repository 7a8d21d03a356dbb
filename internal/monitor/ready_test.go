package monitor

import (
	"os"
	"syscall"
	"testing"
)

type soundNode struct{ Subject }

func (soundNode) Unready() string { return "" }

func TestANodeWithNoRoomIsNotReady(t *testing.T) {
	m := new(Monitor)
	m.subject.Store(new(Subject(soundNode{})))
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) })
	var files []*os.File
	for file, err := os.Open(os.DevNull); err == nil; file, err = os.Open(os.DevNull) {
		files = append(files, file)
	}
	for free := range files {
		if free == 16 && m.unready() == "" {
			t.Error("it is ready, and would refuse each new user")
		}
		_ = files[len(files)-1-free].Close()
	}
	if reason := m.unready(); reason != "" {
		t.Errorf("with room again: %s", reason)
	}
}
