package image

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// inNamespace runs the test again as a user of a new namespace, with mounts of its own. It reports whether this is that run.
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
	version := first.Version()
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
	before, err := Mounts(m.options.Paths)
	must(t, errors.Join(err, unix.Mount("none", m.root+"/usr/lib", "tmpfs", 0, "")))
	_, err = Mounts(m.options.Paths)
	must(t, errors.Join(err, unix.Unmount(m.root+"/usr/lib", unix.MNT_DETACH)))
	if (footing{paths: m.options.Paths, mounts: before}).holds() {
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
	stat, err := examine(unix.AT_FDCWD, m.root+"/usr/lib/version")
	must(t, err)
	memo := loadMemo(m.options)
	memo.cutoff = time.Now().Add(time.Hour)
	memo.add(&stat, content.Digest{1}) // of an earlier volume, whose file had the same inode and times
	memo.save()
	m.mount(m.root+"/usr/lib", "", unix.MS_BIND)
	if m.scan() != truth {
		t.Error("a hash from another mount was used")
	}
}

func TestWhatCannotBeReadButCanBeUsed(t *testing.T) {
	if !inNamespace(t, 1) {
		return
	}
	m := newMachine(t)
	must(t, os.Chmod(m.root+"/usr/bin/cc", 0o311))
	before := m.scan()
	if m.write("usr/bin/cc", "upgraded"); m.scan() == before {
		t.Error("a program that can only be run changed unnoticed")
	}
	dir := m.root + "/usr/lib/deep"
	defer func() { must(t, os.Chmod(dir, 0o755)) }()
	must(t, os.Chmod(dir, 0))
	closed := m.scan()
	must(t, os.Chmod(dir, 0o311))
	for range 2 { // the second is handed the first's snapshot
		if version := m.watch(t.Context()).Version(); version.Digest != closed || !slices.Equal(version.Unlisted(), []string{dir}) {
			t.Errorf("a directory that can be entered and not listed gave %v and %q, and a closed one %v", version.Digest, version.Unlisted(), closed)
		}
	}
}

func TestAWriteThroughAnotherNameIsNoticed(t *testing.T) {
	m := newMachine(t)
	m.write("home/note", "")
	must(t, os.Link(m.root+"/usr/bin/cc", m.root+"/home/cc"))
	w := m.watch(t.Context())
	version := w.Version()
	if m.write("home/cc", "two"); version.Unchanged() || settled(w) != m.scan() {
		t.Error("the write was missed")
	}
}

func TestAWriteThroughANameMadeAfterTheScanIsNoticed(t *testing.T) {
	m := newMachine(t)
	m.write("home/note", "")
	version := m.watch(t.Context()).Version()
	must(t, os.Link(m.root+"/usr/bin/cc", m.root+"/home/cc"))
	if m.write("home/cc", "two"); version.Unchanged() {
		t.Error("the write was missed")
	}
}

func TestLastChangeNamesAPath(t *testing.T) {
	m := newMachine(t)
	watchers := []*Watcher{m.watch(t.Context()), m.watch(t.Context())}
	m.write("usr/lib/deep/a-log-with-the-longest-name", "")
	for _, w := range watchers {
		if settled(w); !strings.HasSuffix(w.LastChange(), "/a-log-with-the-longest-name") {
			t.Errorf("the last change is %q", w.LastChange())
		}
	}
}

func TestSystemPathsStayAsTheyWere(t *testing.T) {
	before, patterns := SystemPaths(), systemPatterns
	defer func() { systemPatterns = patterns }()
	if systemPatterns = append([]string{t.TempDir()}, patterns...); len(SystemPaths()) != len(before) {
		t.Error("a sandbox would show a path that the watcher does not hash")
	}
}
