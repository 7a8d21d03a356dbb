package sandbox

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/image"
)

// onOwnMachine runs the test again as the root of new namespaces, which can have other mounts and formats. It reports whether this is that run.
func onOwnMachine(t *testing.T) bool {
	const mark = "QUARRY_TEST_IN_NAMESPACE"
	if os.Getenv(mark) != "" {
		return true
	}
	again := exec.Command("/proc/self/exe", "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), mark+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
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
	if !onOwnMachine(t) {
		return
	}
	formats := t.TempDir()
	must(t, unix.Mount("none", formats, "binfmt_misc", 0, ""))
	defer func() { must(t, unix.Unmount(formats, 0)) }()
	must(t, os.WriteFile(formats+"/register", []byte(":text:E::text::/bin/cat:"), 0))
	f := start(t, Config{})
	layer := f.layer(map[string]string{"a.text": "echo the shell"})
	if output, err := exec.Command(layer + "/a.text").Output(); string(output) != "echo the shell" {
		t.Fatalf("outside a step it printed %q: %v", output, err)
	}
	f.expect(f.shell("./a.text", layer), "the shell")
}

func TestAStepSeesTheMountsThatTheImageHashes(t *testing.T) {
	if !onOwnMachine(t) {
		return
	}
	system, err := os.MkdirTemp("/var/tmp", "system")
	must(t, err)
	defer func() { must(t, os.RemoveAll(system)) }()
	must(t, os.Mkdir(system+"/tools", 0o755))
	f := start(t, Config{System: append(image.SystemPaths(), system)})
	must(t, unix.Mount("none", system+"/tools", "tmpfs", 0, ""))
	defer func() { must(t, unix.Unmount(system+"/tools", unix.MNT_DETACH)) }()
	must(t, os.WriteFile(system+"/tools/version", []byte("new"), 0o644))
	f.expect(f.shell("cat "+system+"/tools/version"), "new")
}
