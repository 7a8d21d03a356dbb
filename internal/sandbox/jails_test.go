package sandbox

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// marks are ways in which a step can try to leave something to the next. Some are refused.
var marks = map[string]func(){
	"nothing":    func() {},
	"file":       func() { _ = os.WriteFile("/tmp/left", []byte("x"), 0o644) },
	"gone again": func() { _, _ = os.Mkdir("/tmp/left", 0o755), os.Remove("/tmp/left") },
	"mode":       func() { _ = os.Chmod("/tmp", 0o500) },
	"times":      func() { _ = unix.Utimes("/tmp", make([]unix.Timeval, 2)) },
	"attribute":  func() { _ = unix.Setxattr("/tmp", "user.left", []byte("x"), 0) },
	"flags": func() {
		fd, _ := unix.Open("/tmp", unix.O_RDONLY, 0)
		_ = unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, 0xc0) // chattr +dA
	},
	"ipc": func() { _, _ = unix.SysvShmGet(42, 4096, unix.IPC_CREAT|0o600) },
	"ipc gone again": func() {
		id, _ := unix.SysvShmGet(42, 4096, unix.IPC_CREAT|0o600)
		_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
	},
	"semaphore":   func() { _, _, _ = unix.Syscall(unix.SYS_SEMGET, 42, 1, unix.IPC_CREAT|0o600) },
	"messages":    func() { _, _, _ = unix.Syscall(unix.SYS_MSGGET, 42, unix.IPC_CREAT|0o600, 0) },
	"queue":       func() { _ = makeQueue() },
	"input flags": func() { _ = unix.SetNonblock(0, true) },
	"locks": func() {
		for _, path := range []string{"/tmp", "/proc"} {
			fd, _ := unix.Open(path, unix.O_RDONLY, 0)
			_ = unix.Flock(fd, unix.LOCK_EX)
		}
	},
	"file without a name": func() {
		fd, _ := unix.Open("/tmp", unix.O_TMPFILE|unix.O_WRONLY, 0o600)
		_, _ = unix.Write(fd, []byte("x"))
		leaveInFlight(fd)
	},
	"lock in flight": func() {
		fd, _ := unix.Open("/tmp", unix.O_RDONLY, 0)
		_ = unix.Flock(fd, unix.LOCK_EX)
		leaveInFlight(fd)
	},
	"socket in flight": func() {
		fd, _ := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
		_ = unix.Bind(fd, &unix.SockaddrUnix{Name: "@left"})
		leaveInFlight(fd)
	},
	"port": func() { // the side that closes first keeps it for a minute
		listener, _ := net.Listen("tcp", "127.0.0.1:8080")
		_, _ = net.Dial("tcp", "127.0.0.1:8080")
		served, _ := listener.Accept()
		release(served)
	},
	"terminal": func() {
		_, _ = unix.Open("/dev/ptmx", unix.O_RDWR, 0)
		_ = os.Chmod("/dev/pts/ptmx", 0)
	},
	"inputs": func() { _, _ = os.WriteFile("/build/left", nil, 0), os.Chmod("/build", 0o500) },
	"process": func() {
		_, _ = os.StartProcess("/bin/sleep", []string{"sleep", "1000"}, &os.ProcAttr{Sys: &unix.SysProcAttr{Setsid: true}})
	},
	"init's settings": func() {
		var one unix.CPUSet
		one.Set(0)
		_, _ = unix.Setpriority(unix.PRIO_PROCESS, 1, 19), unix.SchedSetaffinity(1, &one)
		_ = os.WriteFile("/proc/1/oom_score_adj", []byte("500"), 0)
	},
}

// leaveInFlight makes a descriptor outlive its process, until the kernel next collects such cycles.
func leaveInFlight(fd int) {
	pair, _ := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	_ = unix.Sendmsg(pair[0], []byte{0}, unix.UnixRights(fd, pair[0], pair[1]), nil, 0)
}

func makeQueue() unix.Errno {
	name := []byte("left\x00")
	_, _, errno := unix.Syscall(unix.SYS_MQ_OPEN, uintptr(unsafe.Pointer(&name[0])), unix.O_CREAT|unix.O_EXCL, 0o600)
	return errno
}

// describe prints what a mark could change.
func describe(string) {
	var tmp unix.Stat_t
	var space unix.Statfs_t
	var processors unix.CPUSet
	fmt.Println(unix.Stat("/tmp", &tmp), unix.Statfs("/tmp", &space), unix.SchedGetaffinity(0, &processors))
	fmt.Println(os.Getpid(), tmp.Mode, tmp.Mtim == tmp.Ctim, space.Blocks-space.Bfree, space.Files-space.Ffree, processors.Count())
	fmt.Println(unix.Listxattr("/tmp", nil))
	fmt.Println(unix.SysvShmGet(42, 0, 0))
	fmt.Println(unix.SysvShmGet(unix.IPC_PRIVATE, 4096, 0o600))
	for _, call := range []uintptr{unix.SYS_SEMGET, unix.SYS_MSGGET} {
		id, _, errno := unix.Syscall(call, unix.IPC_PRIVATE, 1, 0)
		fmt.Println(id, errno)
	}
	fmt.Println(makeQueue() == unix.EEXIST)
	fmt.Println(unix.FcntlInt(0, unix.F_GETFL, 0))
	fmt.Println(unix.Getpriority(unix.PRIO_PROCESS, 0))
	for _, path := range []string{"/tmp", "/proc"} {
		fd, err := unix.Open(path, unix.O_RDONLY, 0)
		fmt.Println(err, unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB))
		fmt.Println(unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS))
	}
}

func TestAJailKeepsNothingOfAStep(t *testing.T) {
	f := start(t, Config{})
	tools := f.tools()
	const look = `while read -r line; do echo "$line"; done </proc/net/unix
		echo /proc/[0-9]*; sh -c 'echo $$'; cat /proc/self/oom_score_adj /proc/net/tcp
		stat -c '%n %a' . * /dev/pts/*; wc -l </proc/self/mountinfo; exec ./test describe -`
	_, want := f.inTurn(f.shell(look, tools))
	for name := range marks {
		if exit, output := f.inTurn(f.shell(`exec ./test mark "`+name+`"`, tools)); !exit.Success() {
			t.Fatal(name, exit, output)
		}
		if exit, got := f.inTurn(f.shell(look, tools)); !exit.Success() || got != want {
			t.Errorf("after %s, a step %v and saw\n%s\nwant\n%s", name, exit, got, want)
		}
	}
}

func TestABuildDirectoryThatStaysMountedKeepsNothingOfAStep(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{})
	const python = `python3 -c "import os, fcntl, struct; `
	const look = `ls -A; stat -c '%a %u %g %h %s' .; find . -maxdepth 0 -mmin -9 -amin -9; wc -l </proc/self/mountinfo
		: >new; stat -c %a new; ` + python + `print(os.listxattr('.')); ` +
		`print(fcntl.ioctl(os.open('.', 0), 0x80086601, bytes(4)))"`
	_, want := f.inTurn(f.shell(look))
	for _, mark := range []string{
		"mkdir -p a/b; : >a/b/c; chmod 0 a/b a .", "chmod 3777 .; touch -d 1999-01-01 .",
		python + `os.setxattr('.', 'user.left', b'')"`,
		python + `fcntl.ioctl(os.open('.', 0), 0x40086602, struct.pack('i', 0xc0))"`, // chattr +dA
		python + `os.setxattr('.', 'system.posix_acl_default',
			struct.pack('I' + 'HHi' * 3, 2, 1,7,-1, 4,7,-1, 32,7,-1))"`,
	} {
		for _, lower := range []Dir{{}, f.layer(map[string]string{"in": ""})} {
			f.inTurn(f.shell(mark, lower)) // which a kernel may refuse
			if _, got := f.inTurn(f.shell(look)); got != want {
				t.Errorf("after %s, a step saw\n%s\nwant\n%s", mark, got, want)
			}
		}
	}
}

func TestAJailServesAgain(t *testing.T) {
	f := start(t, Config{})
	f.diskOnly = false // these steps have no overlay
	// An entry of a proc gets its times when it is first looked up.
	const jail = `stat -c %z /proc/sys; : >/tmp/x; rm /tmp/x; grep /tmp /proc/self/mountinfo; `
	_, first := f.inTurn(f.shell(jail + "head -c 4000000 /dev/zero >big; exit 1"))
	_, second := f.inTurn(f.shell(jail + "exit 1"))
	if _, err := os.Stat("/proc/sys/kernel/ns_last_pid"); err == nil && (first != second || strings.Contains(first, "stat")) {
		t.Errorf("the steps ran in different jails: %s and %s", first, second)
	}
}

func TestAStepCannotChangeAFileBehindItsTimes(t *testing.T) {
	f := start(t, Config{})
	spec := f.disk().spec("./test", "move extents", "file")
	spec.Lower = f.tools()
	f.expect(spec, unix.ENOTTY.Error())
}

func TestARunThatLackedDescriptorsTakesNoInputsFromTheNext(t *testing.T) {
	f := start(t, Config{})
	lower := f.layer(map[string]string{"in": "old"})
	f.inTurn(f.shell("true"))
	starved := f.shell("true", lower)
	var limit unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	must(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}))
	_, err := f.Run(t.Context(), starved)
	must(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	if starved.Space.Release(); err == nil {
		t.Fatal("it ran without descriptors")
	}
	next := f.shell("cat in")
	f.fill(next.Space.Upper()+"/", map[string]string{"in": "new"})
	if _, got := f.inTurn(next); got != "new" {
		t.Errorf("the next step saw %q", got)
	}
}
