package sandbox

import (
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// observe runs a step that must succeed.
func (f fixture) observe(spec Spec) (tracer.Report, string) {
	f.t.Helper()
	spec.Observe = new(tracer.Report)
	exit, output := f.run(spec)
	if !exit.Success() {
		f.t.Fatalf("%q %v and printed\n%s", spec.Argv, exit, output)
	}
	return *spec.Observe, output
}

// expectAccesses runs a step whose report must be sure, and hold want.
func (f fixture) expectAccesses(spec Spec, want ...tracer.Access) tracer.Report {
	f.t.Helper()
	report, _ := f.observe(spec)
	missing := slices.DeleteFunc(want, func(a tracer.Access) bool { return slices.Contains(report.Accesses, a) })
	if report.Unsure != "" || len(missing) > 0 {
		f.t.Errorf("%q lacks %+v in\n%+v", spec.Argv, missing, report)
	}
	return report
}

func followed(kind tracer.Kind, path string) tracer.Access {
	return tracer.Access{Kind: kind, Path: path, Follow: true}
}

func glanced(at tracer.Glance, path string, follow bool) tracer.Access {
	return tracer.Access{Kind: tracer.Look, Glance: at, Path: path, Follow: follow}
}

func TestObservesAShell(t *testing.T) {
	f := start(t, Config{})
	for _, p := range []string{"/home/a \xff/p", "/tmp/p", "/usr/local/quarry-test", "/dev/shm/p"} {
		report := f.expectAccesses(
			f.placed(`set -e; cat a; test ! -e absent/x; test ! -h sub/../a; ls sub; test ! -e /opt/x; mkdir new; rmdir new
				ln -s ../a sub/soft; ln a hard; mv hard moved; rm moved; (cd sub; cat b)`, p),
			followed(tracer.Look, p), followed(tracer.Look, p+"/a"), followed(tracer.Look, p+"/sub/b"),
			followed(tracer.List, p+"/sub"), followed(tracer.Execute, "/usr/bin/cat"),
			glanced(tracer.AtStatus, p+"/absent/x", true), glanced(tracer.AtStatus, "/opt/x", true),
			glanced(tracer.AtStatus, p+"/sub/../a", false),
			tracer.Access{Kind: tracer.Create, Path: p + "/new"},
			tracer.Access{Kind: tracer.List, Path: p + "/new"},
			tracer.Access{Kind: tracer.Symlink, Path: p + "/sub/soft", Other: "../a"},
			tracer.Access{Kind: tracer.HardLink, Path: p + "/a", Other: p + "/hard"},
			tracer.Access{Kind: tracer.Rename, Path: p + "/hard", Other: p + "/moved"},
			tracer.Access{Kind: tracer.Remove, Path: p + "/moved"})
		for _, a := range report.Accesses {
			if a.Kind != tracer.Execute && (holds("/usr/lib", a.Path) || holds("/proc", a.Path)) {
				t.Errorf("the system's %+v is reported", a)
			}
		}
	}
}

// calls are what the test binary does as an observed step, in the place /p.
var calls = map[string]func(){
	"new calls": func() {
		sub, _ := unix.Openat2(unix.AT_FDCWD, "sub", &unix.OpenHow{Flags: unix.O_PATH})
		_ = unix.Statx(sub, "statx", unix.AT_SYMLINK_NOFOLLOW, 0, new(unix.Statx_t))
		_ = unix.Faccessat2(sub, "faccessat2", 0, unix.AT_EMPTY_PATH)
		for _, number := range []uintptr{unix.SYS_FCHMODAT2, unix.SYS_GETXATTRAT, unix.SYS_FILE_GETATTR, unix.SYS_NAME_TO_HANDLE_AT} {
			name, _ := unix.BytePtrFromString(fmt.Sprint(number))
			_, _, _ = unix.Syscall6(number, uintptr(sub), uintptr(unsafe.Pointer(name)), 0, 0, 0, 0)
		}
		_, _ = unix.InotifyAddWatch(-1, "watched", unix.IN_MODIFY)
		_, _ = net.Dial("unix", "dialled")
		socket, _ := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
		_ = unix.Sendto(socket, nil, 0, &unix.SockaddrUnix{Name: "sendto"})
		_ = unix.Sendmsg(socket, nil, nil, &unix.SockaddrUnix{Name: "sendmsg"}, 0)
		_ = unix.Bind(socket, &unix.SockaddrUnix{Name: "bound"})
		_, _ = os.Stat(strings.Repeat("long/", 600))
		_, _ = os.Stat(fmt.Sprintf("/dev/fd/%d/by-descriptor", sub))
		_, _ = os.Stat("/proc/self/root/proc/2/cwd/by-proc")
		_, _ = os.Stat("/lib/../../p/by-climbing")
		if _, _, errno := unix.Syscall(900, 0, 0, 0); errno != unix.ENOSYS {
			panic(errno)
		}
	},
	"threads": func() {
		runtime.LockOSThread()
		for _, dir := range []string{"/p/sub", "/p", "/tmp"} {
			fd, _ := unix.Open(dir, unix.O_PATH, 0)
			var other sync.WaitGroup
			other.Go(func() { _ = unix.Fchdir(fd); _ = unix.Access("/", 0) })
			other.Wait()
			for range 50 {
				_ = unix.Access("x", 0)
			}
		}
	},
	"undumpable": func() {
		_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
		_ = unix.Access("x", 0)
	},
	"in root": func() {
		_, _ = unix.Openat2(unix.AT_FDCWD, "/a", &unix.OpenHow{Resolve: unix.RESOLVE_IN_ROOT})
	},
}

func init() { roles["call"] = func(name string) { calls[name]() } }

func (f fixture) calling(t *testing.T, name string) Spec {
	program, err := os.ReadFile(self(t))
	must(t, err)
	spec := f.placed("exec ./test call '"+name+"'", "/p")
	must(t, os.WriteFile(f.path(spec.Lower)+"/0/test", program, 0o755))
	return spec
}

func TestObservesEveryKindOfCall(t *testing.T) {
	f := start(t, Config{})
	want := []tracer.Access{glanced(tracer.AtStatus, "/p/sub/statx", false),
		glanced(tracer.AtKind, "/p/sub/faccessat2", true), {Kind: tracer.Create, Path: "/p/bound"},
		{Kind: tracer.Look, Path: fmt.Sprint("/p/sub/", unix.SYS_NAME_TO_HANDLE_AT)}}
	for _, name := range []string{"sub", "sub/452", "sub/464", "sub/468", "watched", "dialled", "sendto", "sendmsg"} {
		want = append(want, followed(tracer.Look, "/p/"+name))
	}
	for _, name := range []string{strings.Repeat("long/", 600), "sub/by-descriptor", "by-proc", "by-climbing"} {
		want = append(want, glanced(tracer.AtStatus, "/p/"+name, true))
	}
	f.expectAccesses(f.calling(t, "new calls"), want...)
	f.expectAccesses(f.calling(t, "threads"), glanced(tracer.AtKind, "/p/sub/x", true),
		glanced(tracer.AtKind, "/p/x", true), glanced(tracer.AtKind, "/tmp/x", true))
	f.expectAccesses(f.calling(t, "undumpable"), glanced(tracer.AtKind, "/p/x", true))
}

func TestSaysWhatItCannotTell(t *testing.T) {
	f := start(t, Config{})
	for want, spec := range map[string]Spec{
		"openat2":      f.calling(t, "in root"),
		"has no name":  f.placed("mkdir d; cd d; rmdir ../d; cat ../a", "/p"),
		"above one of": f.placed("mv /tmp/x /tmp/y", "/tmp/x/p"),
	} {
		if report, _ := f.observe(spec); !strings.Contains(report.Unsure, want) {
			t.Errorf("%q is unsure for %q, want %q", spec.Argv, report.Unsure, want)
		}
	}
}

func TestObservesInterpreters(t *testing.T) {
	f := start(t, Config{})
	spec := f.placed(`printf '#! /p/inner -x\n' >outer; printf '#!sub/sh\n' >inner; chmod +x outer inner; cp /bin/sh sub/sh; ./outer`, "/p")
	report := f.expectAccesses(spec, followed(tracer.Execute, "/p/./outer"), followed(tracer.Execute, "/p/inner"), followed(tracer.Execute, "/p/sub/sh"))
	if !slices.ContainsFunc(report.Accesses, func(a tracer.Access) bool { return a.Kind == tracer.Execute && strings.Contains(a.Path, "/ld-") }) {
		t.Errorf("no ELF interpreter is in %+v", report)
	}
}

func TestFollowsLinksOutOfTheSystem(t *testing.T) {
	system, err := os.MkdirTemp("/var/tmp", "system")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(system)) })
	must(t, os.Symlink("/p/sub", system+"/link"))
	must(t, os.Chmod(system, 0o755))
	f := start(t, Config{System: []string{system}})
	f.expectAccesses(f.placed("cat "+system+"/link/b /proc/cpuinfo", "/p"), followed(tracer.Look, "/p/sub/b"), followed(tracer.Look, tracer.Processors))
}

// compiled is a step that runs a C program.
func (f fixture) compiled(source string) Spec {
	testkit.Need(f.t, "cc")
	spec := f.placed("cc -w main.c -o main && ./main", "/p")
	must(f.t, os.WriteFile(f.path(spec.Lower)+"/0/main.c", []byte(source), 0o644))
	return spec
}

func TestSignalsDoNotInterruptHeldCalls(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("calls are repeated only on x86-64")
	}
	f := start(t, Config{})
	_, output := f.observe(f.compiled(`
		#include <signal.h>
		#include <stdio.h>
		#include <sys/time.h>
		#include <sys/wait.h>
		#include <unistd.h>
		volatile int signals;
		void count(int _) { signals++; }
		int main() {
			sigaction(SIGALRM, &(struct sigaction){.sa_handler = count}, 0);
			int child = fork(), failures = 0, ends[2];
			setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, 0);
			while (signals < 500) failures += access("a", 0) != 0;
			pipe(ends);
			int interrupted = read(ends[0], ends, 1) < 0;
			while (child && wait(0) < 0) {}
			printf("%d %d;", failures, interrupted);
		}`))
	if output != "0 1;0 1;" {
		t.Errorf("failures and interrupted reads: %s", output)
	}
	// With job control, a wait ends at the child's own stop, and at none for the tracer.
	spec := f.shell(`bash -c 'set -m; sh -c "kill -STOP \$\$; echo woke" &
		wait $!; test $? = 147 && printf stopped, && set +m && kill -CONT $!' 2>/dev/null | cat; (sleep 1000; :) &`)
	if _, output := f.observe(spec); output != "stopped,woke" {
		t.Errorf("a stopped shell printed %q", output)
	}
}

func TestManyRealpathsHideNothing(t *testing.T) {
	f := start(t, Config{})
	spec := f.compiled(`
		#include <stdlib.h>
		#include <string.h>
		#include <unistd.h>
		int main() {
			char path[4096];
			for (int i = 0; i < 100; i++)
				if (strcmp(realpath("/usr/lib/../bin", path), "/usr/bin") || realpath("/usr/absent", path)) return 1;
			readlink("/usr/../p/direct", path, 1023);
			realpath("/usr2", path);
			return strcmp(realpath("/usr/lib/../../p/sub/b", path), "/p/sub/b");
		}`)
	f.expectAccesses(spec, glanced(tracer.AtKind, "/p/direct", false), glanced(tracer.AtKind, "/p/sub/b", false),
		glanced(tracer.AtKind, "/usr2", false))
}

func TestAnObservedStepCanBeEndedAndHoldsNoListener(t *testing.T) {
	f := start(t, Config{})
	if _, output := f.observe(f.shell("ls /proc/$$/fd; echo /proc/[0-9]*")); output != "0\n1\n2\n/proc/2" {
		t.Errorf("the step has %q", output)
	}
	spec := f.placed("while :; do (test -e x); done", "/p")
	spec.Observe, spec.Timeout = new(tracer.Report), 100*time.Millisecond
	if exit, _ := f.run(spec); exit.Ending != TimedOut {
		t.Errorf("the step %v", exit)
	}
	spec = f.placed("", "/p")
	spec.Observe, spec.Argv = new(tracer.Report), []string{"./absent"}
	if exit, _ := f.run(spec); exit.Ending != NotStarted || !slices.Contains(spec.Observe.Accesses, followed(tracer.Execute, "/p/./absent")) {
		t.Errorf("the step %v, with %+v", exit, spec.Observe)
	}
}
