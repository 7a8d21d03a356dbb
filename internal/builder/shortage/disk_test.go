package shortage

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestADiskIsFullAtItsQuota(t *testing.T) {
	for q, full := range map[quota]bool{
		{usedBytes: 1 << 40, usedInodes: 1 << 30}:                  false,
		{hardKiB: 1 << 20, usedBytes: 1 << 29}:                     false,
		{hardKiB: 1 << 20, usedBytes: 1<<30 - 1<<20}:               true,
		{hardKiB: 1 << 30, softKiB: 1 << 20, usedBytes: 1 << 31}:   true,
		{hardInodes: 10000, usedInodes: 5000}:                      false,
		{hardInodes: 1 << 30, softInodes: 10000, usedInodes: 9990}: true,
	} {
		if _, _, err := measureUnder([]quota{{}, q}, t.TempDir()); errors.Is(err, ErrDiskFull) != full {
			t.Errorf("%+v: got %v", q, err)
		}
	}
}

func TestTheDefaultQuotaOfXFSIsNotRoots(t *testing.T) {
	xfs, ext4 := &unix.Statfs_t{Type: unix.XFS_SUPER_MAGIC}, &unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC}
	if binds(xfs, 0) || !binds(xfs, 1000) || !binds(ext4, 0) {
		t.Error("only the limits of 0 on XFS bind nobody")
	}
}

// The test runs again in a mount namespace of its own, with a disk of its own.
func TestAnErrorOfTheFileSystemSpoilsTheRunsThatItOverlaps(t *testing.T) {
	const inside = "QUARRY_TEST_FAULTY_DISK"
	dir := os.Getenv(inside)
	if dir == "" {
		testkit.Need(t, "mkfs.ext4")
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inside+"="+t.TempDir())
		child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		if output, err := child.CombinedOutput(); errors.Is(err, syscall.EPERM) || strings.Contains(string(output), "--- SKIP") {
			t.Skipf("%v\n%s", err, output)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	const mount = `cd "$0"; mkfs.ext4 -q -e continue image 32M >&2; mkdir disk; mount -o loop image disk; findmnt -no SOURCE disk`
	device, err := exec.CommandContext(t.Context(), "sh", "-ec", mount, dir).Output()
	if err != nil {
		t.Skip("it takes a loop device:", err)
	}
	m := NewMeter(dir + "/disk")
	m.kills, m.refusals = counter{}, counter{}
	overlapping := m.Begin(true)
	own := "/sys/fs/ext4/" + filepath.Base(strings.TrimSpace(string(device)))
	if err := os.WriteFile(own+"/trigger_fs_error", []byte("a test"), 0); err != nil {
		t.Skip(err)
	}
	for count := "0\n"; count == "0\n"; time.Sleep(time.Millisecond) { // a thread of the kernel counts it
		text, _ := os.ReadFile(own + "/errors_count")
		count = string(text)
	}
	later := m.Begin(true)
	if first, second := overlapping().Shortage, later().Shortage; !errors.Is(first, ErrDiskError) || second != nil {
		t.Errorf("got %v, and then %v", first, second)
	}
}
