package testkit

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// HangingDir returns a path that stands for a directory on a disk that hangs: opening it waits until the test has ended.
func HangingDir(t testing.TB) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "dir")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if writer, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_ = writer.Close() // it has served
		}
	})
	return path
}

// Returns fails the test if work hangs.
func Returns(t testing.TB, work func()) {
	t.Helper()
	done := make(chan struct{})
	go func() { defer close(done); work() }()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatal("it hangs")
	}
}
