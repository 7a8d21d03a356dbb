package sandbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// roles are what the test binary does as a step or as a builder, given one argument.
var roles = map[string]func(string){
	"mark":     func(name string) { marks[name]() },
	"describe": describe,
	"listen": func(string) {
		_, err := net.Listen("unix", "@step")
		_, ipcErr := unix.SysvShmGet(42, 4096, unix.IPC_CREAT|unix.IPC_EXCL|0o600)
		fmt.Println(err, ipcErr)
	},
	"hold": func(string) {
		listener, err := net.Listen("unix", "@step")
		if _, ipcErr := unix.SysvShmGet(42, 4096, unix.IPC_CREAT|0o600); err == nil && ipcErr == nil {
			fmt.Println()
			_, _ = listener.Accept()
		}
	},
	"refused": func(address string) {
		_, dial := net.Dial("tcp", address)
		_, key := unix.AddKey("user", "note", []byte("x"), unix.KEY_SPEC_PROCESS_KEYRING)
		limit := unix.Prlimit(1, unix.RLIMIT_CPU, &unix.Rlimit{}, nil)
		fmt.Println(dial != nil, key != nil, limit != nil, unix.Chroot("/tmp") != nil)
	},
	"move extents": func(path string) {
		file, _ := os.Create(path)
		var request [40]byte
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), moveExtents, uintptr(unsafe.Pointer(&request)))
		fmt.Println(errno)
	},
	"builder": printing("setsid sleep 1000 & echo started; wait"),
}

func self(t *testing.T) string {
	path, err := os.Executable()
	must(t, err)
	return path
}

func TestWhatAStepSees(t *testing.T) {
	t.Setenv("SECRET", "x")
	defer syscall.Umask(syscall.Umask(0o077))
	f := start(t, Config{})
	for script, want := range map[string]string{
		`pwd; uname -n; id -un; id -u; id -g; umask; cat`:                 "/build\nquarry\nbuild\n1000\n1000\n0022",
		`ls -A /build /tmp /dev/shm/ | grep -c '^[^/]'; true`:             "0",
		`exec ls /proc/self/fd`:                                           "0\n1\n2\n3",
		`echo /proc/[0-9]*`:                                               "/proc/2",
		`echo a >/dev/stdout; echo b >/dev/stderr; echo c >/dev/null`:     "a\nb",
		`ls -d /home /root /builder /sys /etc/shadow 2>/dev/null | wc -l`: "0",
		`cd /../..; ls -d build`:                                          "build",
		`awk '/^(Cap(Eff|Prm|Inh|Amb)|Sig(Blk|Ign))/ && $2 !~ /^0+$/; /^NoNewPrivs/ {print $2}' /proc/self/status`: "1",
		`for p in / /usr /usr/bin /etc/passwd /dev /proc/sys/vm/swappiness; do test -w $p && echo $p; done; true`:  "",
		`awk '$5 == "/dev/null" {print substr($6, 1, 2)}' /proc/self/mountinfo`:                                    "ro",
		`exec 2>&-; kill -KILL 1; kill -STOP 1; kill -SEGV 1; ls /proc/1/root; echo alive`:                         "alive",
	} {
		f.expect(f.shell(script), want)
		f.expect(f.shell(script, f.layer(nil)), want)
	}
	f.expect(f.spec("env"), strings.Join(testEnv, "\n"))
}

func TestStepsAreApart(t *testing.T) {
	f := start(t, Config{})
	tools := f.tools()
	host, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer release(host)

	const look = `ls -A /tmp; ls; echo /proc/[0-9]*; touch /tmp/left /dev/shm/behind here; ./test listen -`
	neighbour := f.background(f.shell("touch /tmp/mine mine; ./test hold -", tools))
	for range 3 {
		f.expect(f.shell(look, tools), "test\n/proc/2\n<nil> <nil>")
	}
	f.expect(f.shell("./test refused "+host.Addr().String(), tools), "true true true true")
	if neighbour.cancel(); !errors.Is(<-neighbour.ended, context.Canceled) {
		t.Error("the neighbour did not survive")
	}
	f.expect(f.shell(look, tools), "test\n/proc/2\n<nil> <nil>")
}

func children(parent int) (pids []int) {
	for _, pid := range processesIn("") {
		if status, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status")); field(status, "PPid") == int64(parent) {
			pids = append(pids, pid)
		}
	}
	return pids
}

func TestStepsDieWithTheirBuilder(t *testing.T) {
	dir := t.TempDir()
	builder := exec.CommandContext(t.Context(), self(t), "builder", dir)
	builder.Env = roleEnv()
	output, err := builder.StdoutPipe()
	must(t, err)
	must(t, builder.Start())
	if line, _ := bufio.NewReader(output).ReadString('\n'); line != "started\n" {
		t.Fatal(line)
	}
	descendants := children(builder.Process.Pid)
	for i := 0; i < len(descendants); i++ {
		descendants = append(descendants, children(descendants[i])...)
	}
	var pidfds []unix.PollFd
	for _, pid := range descendants {
		if fd, err := unix.PidfdOpen(pid, 0); err == nil {
			defer closeDescriptors(fd)
			pidfds = append(pidfds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
		}
	}
	must(t, builder.Process.Kill())
	if _ = builder.Wait(); len(pidfds) < 4 {
		t.Errorf("of supervisor, init, step and child, only %v were found", descendants)
	}
	for i := range pidfds {
		for ended := 0; ended != 1; {
			ended, _ = unix.Poll(pidfds[i:i+1], -1)
		}
	}
	if mounts, _ := os.ReadFile("/proc/self/mountinfo"); strings.Contains(string(mounts), dir) {
		t.Errorf("mounts are left:\n%s", mounts)
	}
}

func TestRefusedNamespacesAreExplained(t *testing.T) {
	f := start(t, Config{})
	// A step is a place where the kernel refuses them.
	_, output := f.run(f.shell("./test builder /tmp", f.tools()))
	if !strings.Contains(output, "user.max_user_namespaces") {
		t.Error(output)
	}
}

func TestADirectoryThatStepsCouldReadIsRefused(t *testing.T) {
	dir := t.TempDir()
	if _, err := Start(Config{Dir: dir, System: []string{filepath.Dir(dir)}}); err == nil {
		t.Error("it was accepted")
	}
}
