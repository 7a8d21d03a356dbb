package tracer

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// A search of PATH tries each directory, also one that is another user's.
func TestAProgramOutOfReachIsNoDoubtAndAnUnreadableOneIs(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(os.Chmod(dir+"/..", 0o755), os.Chmod(dir, 0o755),
		os.Mkdir(dir+"/closed", 0), os.WriteFile(dir+"/unreadable", nil, 0o111))
	if err != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread() // for good, so the thread ends with the test
	const nobody = 65534
	_ = unix.Setfsuid(nobody) // only root can, and only root needs to
	defer func() { _ = unix.Setfsuid(os.Geteuid()) }()
	if _, err := os.ReadDir(dir + "/closed"); err == nil {
		t.Skip("this user passes over modes")
	} else if _, err := os.Stat(dir + "/unreadable"); err != nil {
		t.Skip(err)
	}
	var trace trace
	trace.now.thread = uint32(unix.Gettid())
	if name, err := trace.interpreterOf(dir + "/closed/program"); name != nil || err != nil {
		t.Errorf("in a closed directory: %q, %v", name, err)
	}
	if _, err := trace.interpreterOf(dir + "/unreadable"); !errors.Is(err, unix.EACCES) {
		t.Errorf("a program that can only be run: %v", err)
	}
}
