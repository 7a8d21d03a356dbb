package differential

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// killAtChange follows the threads of a process that the calling thread has started under ptrace, and not its children.
// It kills the process just before its nth call that changes a file. It returns once the process is about to end.
func killAtChange(pid, n int) error {
	if _, err := unix.Wait4(pid, nil, unix.WALL, nil); err != nil {
		return err
	}
	const options = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEEXEC |
		unix.PTRACE_O_EXITKILL
	if err := unix.PtraceSetOptions(pid, options); err != nil {
		return err
	}
	for thread, signal := pid, 0; ; {
		_ = unix.PtraceSyscall(thread, signal) // It may have ended.
		next, err := await(unix.P_ALL, 0, unix.WEXITED|unix.WNOWAIT)
		if err != nil || next.thread == int32(pid) && next.code != trapped { // Its starter reaps it.
			return err
		}
		// A kill may have ended that stop meanwhile. Waiting for the first thread's end would keep the others unreaped.
		take := unix.WSTOPPED | unix.WNOHANG
		if next.thread != int32(pid) {
			take |= unix.WEXITED
		}
		if next, err = await(unix.P_PID, int(next.thread), take); err != nil || next.code != trapped {
			thread = 0
			continue
		}
		switch thread, signal = int(next.thread), int(next.status&0xff); unix.Signal(signal) {
		case unix.SIGTRAP | 0x80:
			if signal = 0; isAboutToChangeAFile(thread) {
				if n--; n == 0 {
					_ = unix.Kill(pid, unix.SIGKILL)
				}
			}
		case unix.SIGTRAP, unix.SIGSTOP: // ptrace's own stops
			signal = 0
		}
	}
}

// An event is the kernel's siginfo_t, as waitid fills it.
type event struct {
	_, _, code, _     int32
	thread, _, status int32
	_                 [100]byte
}

const trapped = 4 // CLD_TRAPPED

// await returns an event of the calling thread's own tracees. WCLONE leaves out the children that other goroutines have
// started on that thread, and has no effect on tracees.
func await(kind, id, options int) (e event, err error) {
	for err = unix.EINTR; err == unix.EINTR; {
		err = unix.Waitid(kind, id, (*unix.Siginfo)(unsafe.Pointer(&e)), options|unix.WCLONE|unix.WNOTHREAD, nil)
	}
	return e, err
}

func isAboutToChangeAFile(thread int) bool {
	var call struct { // the kernel's ptrace_syscall_info
		stage     uint8
		_         [23]byte
		number    uint64
		arguments [6]uint64
	}
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(thread),
		unsafe.Sizeof(call), uintptr(unsafe.Pointer(&call)), 0, 0)
	if errno != 0 || call.stage != unix.PTRACE_SYSCALL_INFO_ENTRY {
		return false
	}
	switch call.number {
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT, unix.SYS_SYMLINKAT,
		unix.SYS_UTIMENSAT, unix.SYS_FTRUNCATE:
		return true
	case unix.SYS_UNLINKAT:
		return call.arguments[2] == 0 // Most of the directories are those of views.
	case unix.SYS_OPENAT:
		return call.arguments[2]&(unix.O_CREAT|unix.O_TRUNC) != 0
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", thread, call.arguments[0]))
		return filepath.IsAbs(name)
	}
	return false
}

// TestAKillAtAnyPoint ends a build that has files to replace before each of its changes to the disk in turn.
// No old file may be lost, ninja must have no more to do than before, and the next build must be right.
func TestAKillAtAnyPoint(t *testing.T) {
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/gcc")
	cluster := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1")
	lanes := min(runtime.GOMAXPROCS(0), 4)
	for lane := range lanes {
		t.Run(fmt.Sprint(lane), func(t *testing.T) {
			t.Parallel()
			u, root := user{t, harness.TempDir(t), cluster.Config()}, harness.TempDir(t)+"/one"
			const mostChanges = 1000
			for n := 1 + lane; survivesAKill(u, root, n); n += lanes {
				if n > mostChanges {
					t.Fatal("the build never ends")
				}
			}
		})
	}
}

// survivesAKill returns false if the build made fewer than n changes.
func survivesAKill(u user, root string, n int) bool {
	version := func(value string) *project {
		p := &project{root: root, build: "build", umask: "022", files: map[string]file{}}
		p.line("s = ../src")
		p.source("unlisted", value+"\n")
		p.source("listed", value+"\n")
		p.source("main.c", "#include <stdio.h>\nint main(void) { printf(\"%d\",\n#include \"value.h\"\n); }\n")
		p.edge("value.h", "", "sort $s/unlisted >$out && mkdir -p gen && sort $s/unlisted >>gen/side")
		p.edge("main.o", "$s/main.c | value.h", "gcc -I. -MD -MF $out.d -c $in -o $out",
			"depfile = $out.d", "deps = gcc")
		p.edge("app", "main.o", "gcc $in -o $out")
		p.edge("due", "$s/listed", "sort $in >$out")
		p.edge("settings", "", "echo default >$s/settings && touch $out")
		p.files["build/build.ninja"] = file{text: p.manifest.String(), mode: 0o644}
		return p
	}
	t, first, second := u.t, version("1"), version("2")
	u.needViews()
	checkOut(t, nil, first, inPlace)
	if built := u.quarry(first); built.code != 0 {
		t.Fatalf("the first build exits with %d\n%s", built.code, built.output)
	}
	checkOut(t, first, second, inPlace)
	before, ninjas := readTree(t, second), u.rehearse(second)
	killed := u.interrupted(second, interruption{unix.SIGKILL, n})
	t.Logf("killed at change %d\n%s", n, killed.output)
	checkAgainstNinja(t, second, before, killed, ninjas)
	if after := u.rehearse(second); slices.Contains(after.ran, "value.h") || slices.Contains(after.ran, "settings") {
		t.Fatalf("after the kill, ninja runs %q", after.ran)
	}
	next := u.quarry(second)
	checkNothingIsLost(t, second, before, next, ninjas)
	for _, name := range []string{"value.h", "gen/side", "due"} {
		if next.code != 0 || !strings.HasSuffix(next.files[name].content, `"2\n"`) {
			t.Fatalf("the next build exits with %d, and leaves %s as %v\n%s",
				next.code, name, next.files[name], next.output)
		}
	}
	if said := u.run(second, interruption{}, "./app").output; said != "2\n" {
		t.Fatalf("the program prints %q\n%s", said, next.output)
	}
	return killed.code < 0
}
