package image

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// inNamespace runs the test again as a user of a new namespace, with mounts of its own. It reports whether this is that
// run.
func inNamespace(t *testing.T, user int) bool {
	const mark = "QUARRY_TEST_IN_NAMESPACE"
	if os.Getenv(mark) != "" {
		return true
	}
	again := exec.Command("/proc/self/exe", "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), mark+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: user, HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: user, HostID: os.Getegid(), Size: 1}},
	}
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	return false
}

func (m machine) mount(source, kind string, flags uintptr) {
	must(m.t, unix.Mount(source, m.root+"/usr/lib", kind, flags, ""))
	m.t.Cleanup(func() { must(m.t, unix.Unmount(m.root+"/usr/lib", unix.MNT_DETACH)) })
}

func TestANewMountIsANewImage(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	m := newMachine(t)
	first := m.watch(t.Context())
	version := first.Current()
	elsewhere := t.TempDir()
	must(t, unix.Mount("none", elsewhere, "tmpfs", 0, ""))
	must(t, unix.Unmount(elsewhere, 0))
	if !version.Unchanged() {
		t.Error("a mount elsewhere spoilt the version")
	}
	m.mount("none", "tmpfs", 0)
	if version.Unchanged() {
		t.Error("the mount was missed")
	}
	if want := m.scan(); settled(m.watch(t.Context())) != want || settled(first) != want {
		t.Error("a watcher has the old digest")
	}
}

func TestAMountThatASandboxSawCountsOnceItIsGone(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	m := newMachine(t)
	before, err := viewMounts(m.options.mountScope())
	must(t, errors.Join(err, unix.Mount("none", m.root+"/usr/lib", "tmpfs", 0, "")))
	_, err = viewMounts(m.options.mountScope())
	must(t, errors.Join(err, unix.Unmount(m.root+"/usr/lib", unix.MNT_DETACH)))
	if (footing{paths: m.options.mountScope(), mounts: before}).holds() {
		t.Error("the mount was forgotten")
	}
}

func TestHashesDoNotOutlastAMount(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	m := newMachine(t)
	m.mount("none", "tmpfs", 0)
	m.write("usr/lib/version", "1")
	truth := m.scan()
	m.misremember("usr/lib/version") // as of an earlier volume, whose file had the same inode and times
	if m.scan() == truth {
		t.Fatal("the memo was not used")
	}
	m.mount(m.root+"/usr/lib", "", unix.MS_BIND)
	if m.scan() != truth {
		t.Error("a hash from another mount was used")
	}
}
