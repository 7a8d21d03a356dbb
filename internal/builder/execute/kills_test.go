package execute

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/insight/steplog"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/internal/sandbox/intruders/intruderstest"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// withoutTracepoints reports whether this process has only the proc connector. If it has more, it runs the test in one that has not.
func withoutTracepoints(t *testing.T) bool {
	const mark = "QUARRY_TEST_UNPRIVILEGED"
	switch watcher, err := intruders.Open(); {
	case watcher == nil:
		t.Skip(err)
	case err != nil:
		return true
	case os.Getenv(mark) != "" || os.Getuid() != 0:
		t.Skip("the tracepoints cannot be given up")
	}
	testkit.Need(t, "setpriv")
	again := exec.CommandContext(t.Context(), "setpriv", "--bounding-set=-sys_admin,-perfmon", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), mark+"=1")
	if output, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	} else if strings.Contains(string(output), "--- SKIP") {
		t.Skipf("%s", output)
	}
	return false
}

// killed kills a step's child in so many of its runs, and lets it finish in the others. It returns the output, or nothing if no run counted.
func killed(t *testing.T, before string, runs int) string {
	return intruderstest.WithoutLapse(func() string { return tryKilling(t, before, runs) })
}

func tryKilling(t *testing.T, before string, runs int) string {
	const script = `perl -e '$| = 1; $SIG{URG} = sub { $go = 1 }; print "first\n"; warn "ready\n"; sleep 1 until $go; print "last\n"' 2>&3 | cat >out`
	r := newRig(t, 1<<30)
	return r.outputUnlessIntruded(t, "exec 3>&2 2>/dev/null; "+before+script, false, func() {
		for _, dir := range r.find("b*/u") {
			if pid := workingIn(dir, "perl"); pid > 0 && runs > 0 {
				runs--
				_ = syscall.Kill(pid, syscall.SIGKILL)
			} else if pid > 0 {
				_ = syscall.Kill(pid, syscall.SIGURG)
			}
		}
	})
}

// outputUnlessIntruded calls meddle whenever the step prints. It returns nothing if a signal from outside spoiled the run,
// or a pause, if meddle pauses the supervisor.
func (r *rig) outputUnlessIntruded(t *testing.T, script string, pauses bool, meddle func()) string {
	attempt, err := r.Run(r.Context(), r.taskOf(shell(script, "out"), nil), Hooks{Printed: &steplog.Buffer{Echo: onPrint(meddle)}})
	if attempt.Release(); err != nil {
		if !errors.Is(err, errIntruder) && (!pauses || !errors.Is(err, errPaused)) {
			t.Errorf("the run was spoiled for another reason: %v", err)
		}
		return ""
	}
	return string(r.bytes(attempt.Outputs[0].Ref))
}

func TestAChildThatIsKilledFromOutsideSpoilsTheRun(t *testing.T) {
	if watcher, err := intruders.Open(); watcher == nil {
		t.Skip(err)
	}
	for _, before := range []string{"", "ulimit -t 1000; "} {
		if killed(t, before, 1) == "first\n" {
			t.Errorf("after %q, a result without its last line was taken", before)
		}
	}
}

func TestAnUnprivilegedBuilderRunsAStepAgainAfterAKill(t *testing.T) {
	if !withoutTracepoints(t) {
		return
	}
	if got := killed(t, "", 1); got != "first\nlast\n" {
		t.Errorf("got %q", got)
	}
	const killsItsOwn = "sh -c 'kill $$' || true; "
	for script, want := range map[string]int{
		"yes | head -1 >out; sh -c 'kill -ABRT $$' || true": 1,
		"sleep 100 & sleep 100 & echo >out":                 1,
		killsItsOwn + "echo >out":                           2,
		killsItsOwn + "head -c 16 /dev/urandom >out":        3,

		`perl -Mthreads -e 'threads->create(sub { sleep 100 }); threads->create(sub { exec "true" })->join' >out`: 1,
	} {
		runs := intruderstest.WithoutLapse(func() (runs int) {
			r := newRig(t, 1<<30)
			r.starting = func() { runs++ }
			r.output(shell(script, "out"))
			return runs
		})
		if runs != want {
			t.Errorf("%s ran %d times", script, runs)
		}
	}
}

func TestAnUnprivilegedBuilderIsNotMisledByTwoKills(t *testing.T) {
	testkit.KnownBug(t, "killed-children", "a result without its last line")
	if withoutTracepoints(t) && killed(t, "", 2) == "first\n" {
		t.Error("a result without its last line was taken")
	}
}

// statusOf returns the first word of a line of a process's status.
func statusOf(pid int, name string) (word string) {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status"))
	_, rest, _ := strings.Cut(string(text), "\n"+name+":")
	_, _ = fmt.Sscan(rest, &word)
	return word
}

// paused stops and continues a step and so many of its ancestors, which are init and the supervisor, while the step waits in a write. It returns how much that wrote.
func paused(t *testing.T, ancestors int) string {
	const script = `exec perl -e 'pipe R, W; $SIG{URG} = sub { $go = 1 };
		if (!fork) { $0 = "reader"; close W; sysread R, $all, 1; warn "ready\n"; sleep 1 until $go; local $/; $all = <R>; exit }
		print syswrite W, "x" x 1000000' >out`
	r := newRig(t, 1<<30)
	await := func(pid int, state string) {
		for now := statusOf(pid, "State"); now != state && now != ""; now = statusOf(pid, "State") {
			time.Sleep(time.Millisecond)
		}
	}
	var once atomic.Bool
	pause := func() {
		reader, line := 0, []int{0}
		for _, dir := range r.find("b*/u") { // some are idle
			if pid := workingIn(dir, "reader"); pid > 0 {
				reader, line[0] = pid, workingIn(dir, "perl")
			}
		}
		if once.Swap(true) { // a builder that had lost events runs the step again
			if reader > 0 {
				_ = syscall.Kill(reader, syscall.SIGURG)
			}
			return
		}
		for range ancestors {
			parent, _ := strconv.Atoi(statusOf(line[0], "PPid"))
			line = append([]int{parent}, line...)
		}
		if reader <= 0 || line[0] <= 1 || line[0] == os.Getpid() {
			t.Errorf("found the processes %d and %v", reader, line)
			return
		}
		await(line[ancestors], "S")
		for _, pid := range line {
			_ = syscall.Kill(pid, syscall.SIGSTOP)
			await(pid, "T")
		}
		for _, pid := range line {
			_ = syscall.Kill(pid, syscall.SIGCONT)
		}
		_ = syscall.Kill(reader, syscall.SIGURG)
	}
	return r.outputUnlessIntruded(t, script, ancestors == 2, pause)
}

func TestAPauseSpoilsTheRun(t *testing.T) {
	if got := intruderstest.WithoutLapse(func() string { return paused(t, 2) }); got != "" && got != "1000000" {
		t.Errorf("a write of %s bytes was taken", got)
	}
}

func TestAPauseSpoilsTheRunOfAnUnprivilegedBuilder(t *testing.T) {
	if withoutTracepoints(t) {
		TestAPauseSpoilsTheRun(t)
	}
}

func TestABriefPauseOfOneProcessSpoilsTheRunOfAnUnprivilegedBuilder(t *testing.T) {
	testkit.KnownBug(t, "paused-steps", "a short write was taken")
	if !withoutTracepoints(t) {
		return
	}
	for range 50 { // the supervisor may happen to look during one of them
		if got := paused(t, 0); got != "" && got != "1000000" {
			t.Fatal("a short write was taken")
		}
	}
}

func TestAFrozenRunIsNeverTheStepsAlone(t *testing.T) {
	for code, want := range []error{errPaused, ErrKilled} {
		exit := sandbox.Exit{Ending: sandbox.Exited, Code: code, Paused: true}
		if got := judge(exit, &log{Buffer: new(steplog.Buffer)}, shortage.Findings{}, sandbox.Limits{}); !errors.Is(got, want) {
			t.Errorf("with the code %d, got %v", code, got)
		}
	}
}
