package sandbox

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// onOwnMachine runs the test again as a user of new namespaces, whose root can have other mounts and formats. It reports whether this is that run.
func onOwnMachine(t *testing.T, user int) bool {
	onlyIf(t, false)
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

func TestTheMachinesFormatsDoNotReachAStep(t *testing.T) {
	if fd, err := unix.Fsopen("binfmt_misc", unix.FSOPEN_CLOEXEC); err == unix.ENODEV || !canDropHandlers() {
		t.Skip("this kernel has no binfmt_misc for a user namespace")
	} else if err == nil {
		closeDescriptors(fd)
	}
	if !onOwnMachine(t, 0) {
		return
	}
	formats := t.TempDir()
	must(t, unix.Mount("none", formats, "binfmt_misc", 0, ""))
	defer func() { must(t, unix.Unmount(formats, 0)) }()
	must(t, os.WriteFile(formats+"/register", []byte(":text:E::text::/bin/cat:"), 0))
	f := start(t, Config{})
	files, outside := map[string]string{"a.text": "echo the shell"}, t.TempDir()
	layer := f.layer(files)
	f.fill(outside, files)
	if output, err := exec.Command(outside + "/a.text").Output(); string(output) != "echo the shell" {
		t.Fatalf("outside a step it printed %q: %v", output, err)
	}
	f.expect(f.shell("./a.text", layer), "the shell")
}

func TestAStepCannotReachWhatIsCovered(t *testing.T) {
	dir, err := os.MkdirTemp("/var/tmp", "system") // a step's own /tmp would cover it
	must(t, err)
	defer func() { must(t, RemoveAll(dir)) }()
	must(t, os.Chmod(dir, 0o755))
	fixture{t: t}.fill(dir, map[string]string{"vendor/version": "seen", "key": "seen", "open": "open"})
	f := start(t, Config{System: []string{dir}, Covered: []string{dir + "/vendor", dir + "/key", dir + "/absent"}})
	f.expect(f.shell("cd "+dir+"; exec 2>&-; chmod 755 vendor key; cat vendor/version key open; true"), "open")
}
