package sandbox

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// Each script passes over a refusal, and cleans up before it ends.
func TestALimitNeverCutsAResultShort(t *testing.T) {
	f := start(t, Config{Limits: Limits{MemoryBytes: 4 << 20, DiskBytes: 2 << 20, Processes: 8}})
	for script, want := range map[string]string{
		`(head -c 5000000 /dev/zero >/tmp/x) 2>/dev/null; wc -c </tmp/x; rm /tmp/x`:             "5000000",
		`{ head -c 3000000 /dev/zero >x; } 2>/dev/null; wc -c <x; rm x`:                         "3000000",
		`{ truncate -s 1T x; } 2>/dev/null; stat -c %s x; rm x`:                                 "1099511627776",
		`{ fallocate -l 3000000 x; } 2>/dev/null; stat -c %s x; rm x`:                           "3000000",
		`(for i in $(seq 330); do echo; sleep 0.3 >/dev/null & done; wait) 2>/dev/null | wc -l`: "330",
	} {
		for _, spec := range []Spec{f.shell(script), f.disk().shell(script)} {
			spec.Timeout = time.Minute
			if exit, output := f.run(spec); exit.Ending != LimitPassed && (!exit.Success() || output != want) {
				t.Errorf("%s: %v, and printed %q", script, exit, output)
			}
		}
	}
}

func TestAStepWhoseFilesOutgrowItsMemoryFitsOnDisk(t *testing.T) {
	f := start(t, Config{Limits: Limits{MemoryBytes: 16 << 20}})
	for _, script := range []string{
		"head -c 20000000 /dev/zero >x", "head -c 20000000 /dev/zero >/tmp/x", "fallocate -l 20000000 x",
		"head -c 9000000 /dev/zero | tee x >/tmp/x", "seq 20000 | xargs touch",
	} {
		for _, lower := range []Dir{{}, f.layer(nil)} {
			if exit, output := f.inTurn(f.shell(script, lower)); !f.diskOnly && (exit.Ending != LimitPassed || !exit.Outgrew) {
				t.Errorf("%s: %#v %s", script, exit, output)
			}
			f.expect(f.disk().shell(script, lower), "")
		}
	}
	exit, _ := f.run(f.shell(`x=$(head -c 20000000 /dev/zero | tr '\0' x); sleep 1000; echo $x`))
	if exit != f.Limits().passedMemory() {
		t.Errorf("a step with no files: %#v", exit)
	}
	given := f.shell("sleep 0.3")
	f.fill(given.Space.Upper(), map[string]string{"input": strings.Repeat("x", 20<<20)})
	f.expect(given, "")
}

func TestOneReservationCannotFillTheDisk(t *testing.T) {
	f := start(t, Config{}).disk()
	// No call could take any room if it got through: the descriptor is not open for writing.
	const try = `perl -e 'syscall(%d, 0, %d, 0, %d); print "$!\n"'`
	const refused = "No buffer space available"
	for _, c := range []struct {
		mode, bytes int64
		want        string
	}{{0, f.Limits().DiskBytes + 1, refused}, {0, 1 << 60, refused}, {0, f.Limits().DiskBytes, "Bad file descriptor"}, {3, 1 << 60, "Bad file descriptor"}} {
		spec := f.shell(fmt.Sprintf(try, unix.SYS_FALLOCATE, c.mode, c.bytes))
		if exit, output := f.run(spec); output != c.want || c.want == refused && exit != f.Limits().PassedDisk() || c.want != refused && !exit.Success() {
			t.Errorf("%q %v and printed %s", spec.Argv, exit, output)
		}
		spec = f.spec(spec.Argv...)
		spec.Hindered = true
		if exit, output := f.run(spec); !exit.Success() || !exit.Unheld || output != c.want {
			t.Errorf("unheld, %q gave %#v and printed %s", spec.Argv, exit, output)
		}
	}
}

func TestMemoryThatAChildBorrowsCountsOnce(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{Limits: Limits{MemoryBytes: 100 << 20}})
	// The child of posix_spawn waits at the pipe, before its exec.
	spec := f.shell(`mkfifo pipe; (until [ -e held ]; do sleep 0.01; done; sleep 3; echo >pipe) & exec python3 -c '
import os
held = b"x" * (60 << 20)
open("held", "w")
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "pipe", os.O_RDONLY, 0)])'`)
	f.expect(spec, "")
}

func TestMemoryCountsAfterTheFirstThreadHasEnded(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{Limits: Limits{MemoryBytes: 50 << 20}})
	spec := f.spec("python3", "-c", `
import ctypes, threading, time
def hold():
    while ") Z" not in open("/proc/self/stat").read(): time.sleep(0.01)
    held = b"x" * (100 << 20)
    time.sleep(1000)
threading.Thread(target=hold).start()
ctypes.CDLL(None).pthread_exit(None)`)
	spec.Timeout = time.Minute
	if exit, output := f.run(spec); exit.Ending != LimitPassed {
		t.Errorf("it %v\n%s", exit, output)
	}
}

func TestEachStepsForksAreCounted(t *testing.T) {
	f := start(t, Config{})
	for _, want := range []int64{20, 0, 3, 0} {
		if exit, output := f.run(f.shell(fmt.Sprintf("i=0; while [ $i -lt %d ]; do (:); i=$((i+1)); done", want))); !exit.Success() || exit.Forks != want {
			t.Errorf("after %d forks: %#v %s", want, exit, output)
		}
	}
}

func init() {
	roles["nest"] = func(dir string) {
		s, err := Start(roleConfig(dir, Limits{DiskBytes: 2 << 20}))
		if err != nil {
			panic(err)
		}
		defer release(s)
		space, err := s.NewSpace(true)
		fmt.Println(err)
		argv := []string{"/usr/bin/perl", "-e", "mkdir(q(d)) && chdir(q(d)) || die for 1..1000; chmod 0, q(.)"}
		fmt.Println(s.Run(context.Background(), Spec{Space: space, Argv: argv}))
		fmt.Println(Unlock(space.Upper()), RemoveAll(space.Upper()))
	}
	roles["limits"] = printing("ulimit -s; ulimit -f")
	roles["persona"] = printing("/bin/uname -mr; /bin/cat /proc/self/personality; /usr/bin/id")
}

const guardedRole = "QUARRY_TEST_GUARDED"

func roleEnv() []string { return append(os.Environ(), fmt.Sprint(guardedRole, "=", guarded)) }

func roleConfig(dir string, limits Limits) Config {
	return Config{Dir: dir, Limits: limits, System: system, NoFuse: true, Guarded: os.Getenv(guardedRole) == "true"}
}

func printing(script string) func(dir string) {
	return func(dir string) {
		s, err := Start(roleConfig(dir, Limits{}))
		if err == nil {
			defer release(s)
			space, _ := s.NewSpace(false)
			argv := []string{"/bin/sh", "-c", script}
			_, err = s.Run(context.Background(), Spec{Space: space, Output: os.Stdout, Argv: argv, Env: testEnv})
		}
		fmt.Println(err)
	}
}

// under runs a role after a shell command.
func under(t *testing.T, command, role string) string {
	shell := exec.CommandContext(t.Context(), "sh", "-ec", command+`; exec "$@"`, "sh", self(t), role, t.TempDir())
	shell.Env = roleEnv()
	output, _ := shell.CombinedOutput()
	return string(output)
}

func TestATreeDeeperThanTheDescriptorsIsMeasuredAndRemoved(t *testing.T) {
	// The kernel holds a sender to its limit for the descriptors that all of its user's programs have in flight. So with
	// this low one, other tests can keep the sandbox from starting, before there is any tree.
	got := under(t, "ulimit -n 128", "nest")
	for tries := 0; tries < 30 && strings.Contains(got, syscall.ETOOMANYREFS.Error()); tries++ {
		time.Sleep(time.Second)
		got = under(t, "ulimit -n 128", "nest")
	}
	if got != "<nil>\npassed its limit of 2 MiB of disk <nil>\n<nil> <nil>\n" {
		t.Errorf("%.500s", got)
	}
}

func TestTheBuildersUlimitsReachNoStep(t *testing.T) {
	if got := under(t, "ulimit -S -s 4096; ulimit -S -f 2000000", "limits"); got != "8192\nunlimited\n<nil>\n" {
		t.Errorf("under soft limits: %s", got)
	}
	if got := under(t, "ulimit -f 2000000", "limits"); !strings.Contains(got, "ulimit -f") {
		t.Errorf("under a hard limit: %s", got)
	}
}

func TestTheBuildersPersonalityAndGroupsReachNoStep(t *testing.T) {
	plain := under(t, ":", "persona")
	if !strings.HasSuffix(plain, "groups=1000(build)\n<nil>\n") {
		t.Fatalf("got %s", plain)
	}
	for _, wrapper := range []string{"setarch linux32", "setarch -R", "setpriv --groups 50"} {
		t.Run(wrapper, func(t *testing.T) {
			if err := exec.CommandContext(t.Context(), "sh", "-c", wrapper+" true").Run(); err != nil {
				t.Skip("not possible here:", err)
			}
			if got := under(t, "set -- "+wrapper+` "$@"`, "persona"); got != plain {
				t.Errorf("got\n%swant\n%s", got, plain)
			}
		})
	}
}

func TestADeletedFileThatIsStillOpenCountsTowardsTheLimit(t *testing.T) {
	f := start(t, Config{Limits: Limits{DiskBytes: 2 << 20}})
	for _, lower := range []Dir{{}, f.layer(nil)} {
		const script = "exec 3>x; rm x; head -c 3000000 /dev/zero >&3; sleep 1000"
		for _, spec := range []Spec{f.shell(script, lower), f.disk().shell(script, lower)} {
			spec.Timeout = time.Minute
			if exit, output := f.run(spec); exit != f.Limits().PassedDisk() {
				t.Errorf("over %q, on disk %t, the step %v: %s", lower.Name, spec.Space.OnDisk(), exit, output)
			}
		}
	}
	f.expect(f.shell("exec 3>/tmp/x; rm /tmp/x; head -c 3000000 /dev/zero >&3; sleep 0.5"), "")
}

func TestStrictOvercommitIsRefused(t *testing.T) {
	const script = `echo 2 >"$2/mode"; mount --bind "$2/mode" /proc/sys/vm/overcommit_memory; exec "$1" limits "$2"`
	output, _ := exec.CommandContext(t.Context(), "unshare", "-rm", "sh", "-ec", script, "sh", self(t), t.TempDir()).CombinedOutput()
	if !strings.Contains(string(output), "set vm.overcommit_memory") {
		t.Errorf("got %s", output)
	}
}

// holdMemory has two functions that keep so many MiB in memory, but not in the process's own.
const holdMemory = `
import ctypes, mmap, os, time
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_void_p
def memfd(size):
    fd = os.memfd_create("held")
    for _ in range(size): os.write(fd, bytes(1 << 20))
    return fd
def segments(size, detach=True):
    for _ in range(size):
        at = libc.shmat(libc.shmget(0, 1 << 20, 0o600), None, 0)
        ctypes.memset(at, 1, 1 << 20)
        if detach: libc.shmdt(ctypes.c_void_p(at))
`

func TestMemoryThatNoProcessMapsCounts(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{Limits: Limits{MemoryBytes: 100 << 20}})
	for _, hold := range []string{"memfd(120)", "segments(120)", "memfd(60); segments(60)"} {
		spec := f.spec("python3", "-c", holdMemory+hold+"; time.sleep(1000)")
		spec.Timeout = time.Minute
		if exit, output := f.run(spec); exit != f.Limits().passedMemory() {
			t.Errorf("after %s, it %v\n%s", hold, exit, output)
		}
	}
}

func TestSharedMemoryCountsOnceAndOnlyWhereItIsUsed(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{Limits: Limits{MemoryBytes: 100 << 20}})
	for _, hold := range []string{
		"segments(60, detach=False); libc.shmget(0, 1 << 30, 0o600)",
		"fd = memfd(60); m = mmap.mmap(fd, 0); m.find(b'x'); os.ftruncate(fd, 1 << 40); os.fork()",
	} {
		f.expect(f.spec("python3", "-c", holdMemory+hold+"; time.sleep(2.5)"), "")
	}
}

const mapMemfds = `
for _ in range(30):
    fd = memfd(5); libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0)); os.close(fd)
`

func TestAMemfdFileThatIsOnlyMappedCounts(t *testing.T) {
	testkit.Need(t, "python3")
	if !guarded {
		testkit.KnownBug(t, "unmapped-memory", "it kept its memory")
	}
	f := start(t, Config{Limits: Limits{MemoryBytes: 100 << 20}})
	stay := "time.sleep(2.5)"
	if guarded { // until it is seen
		stay = "time.sleep(60)"
	}
	if exit, output := f.run(f.spec("python3", "-c", holdMemory+mapMemfds+stay)); exit.Ending != LimitPassed {
		t.Errorf("it kept its memory, and %v\n%s", exit, output)
	}
}

func TestALowLimitIsToldAsTheMachinesMemory(t *testing.T) {
	if !kernelIsAtLeast(5, 19) {
		t.Skip("a step can give up a held call")
	}
	const ask = "echo $(($(getconf _PHYS_PAGES) * $(getconf PAGESIZE)))"
	bothWays(t, start(t, Config{Limits: Limits{MemoryBytes: 100 << 20}}), ask, func(_ *testing.T, f fixture, spec Spec) {
		f.expect(spec, fmt.Sprint(100<<20))
	})
	roomy := start(t, Config{Limits: Limits{MemoryBytes: machineMemory() / 2}})
	roomy.expect(roomy.shell(ask), fmt.Sprint(machineMemory()))
}

func TestASignalDoesNotFailTheQuestionForMemory(t *testing.T) {
	testkit.Need(t, "python3")
	if !kernelIsAtLeast(5, 19) {
		t.Skip("the call is not held")
	}
	f := start(t, Config{Limits: Limits{MemoryBytes: 100 << 20}})
	exit, output := f.run(f.spec("python3", "-c", `
import ctypes, os, signal
libc, answer = ctypes.CDLL(None), ctypes.create_string_buffer(200)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
os._exit(7 * any(libc.sysinfo(answer) for _ in range(5000000)))`))
	if exit.Code == 7 && !exit.SysinfoFailed {
		t.Error("it was interrupted, and the run would count")
	} else if exit.Code != 7 && !exit.Success() {
		t.Error(exit, output)
	}
}
