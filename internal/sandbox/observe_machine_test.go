package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/image"
)

// onOwnMachine runs the test again as a user of new namespaces, whose root can have other mounts and formats. It reports whether this is that run.
func onOwnMachine(t *testing.T, user int) bool {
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
	layer := f.layer(map[string]string{"a.text": "echo the shell"})
	if output, err := exec.Command(layer + "/a.text").Output(); string(output) != "echo the shell" {
		t.Fatalf("outside a step it printed %q: %v", output, err)
	}
	f.expect(f.shell("./a.text", layer), "the shell")
}

func TestAStepSeesTheMountsThatTheImageHashes(t *testing.T) {
	if !onOwnMachine(t, 0) {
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

func TestAStepCannotEnterWhatTheImageCannotList(t *testing.T) {
	if !onOwnMachine(t, 1) {
		return
	}
	system, err := os.MkdirTemp("/var/tmp", "system")
	must(t, err)
	defer func() { must(t, RemoveAll(system)) }()
	dir := system + "/vendor"
	install := func() {
		must(t, errors.Join(RemoveAll(dir), os.Mkdir(dir, 0o311), os.WriteFile(dir+"/version", []byte("seen"), 0o644)))
	}
	install()
	watcher, err := image.Watch(t.Context(), image.Options{Paths: []string{system}, CacheDir: t.TempDir()})
	must(t, err)
	f := start(t, Config{System: append(image.SystemPaths(), system), Image: watcher.Version})
	script := "chmod 755 " + dir + " 2>/dev/null; cat " + dir + "/version 2>/dev/null || printf closed"
	f.expect(f.shell(script), "closed")
	install()
	for changed := watcher.Changed(); !watcher.Version().Unchanged(); changed = watcher.Changed() {
		<-changed
	}
	f.expect(f.shell(script), "closed")
}
