package execute

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/insight/steplog"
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
	printed := &steplog.Buffer{Echo: onPrint(func() {
		for _, dir := range r.find("b*/u") {
			if pid := workingIn(dir, "perl"); pid > 0 && runs > 0 {
				runs--
				_ = syscall.Kill(pid, syscall.SIGKILL)
			} else if pid > 0 {
				_ = syscall.Kill(pid, syscall.SIGURG)
			}
		}
	})}
	attempt, err := r.Run(r.Context(), r.taskOf(shell("exec 3>&2 2>/dev/null; "+before+script, "out"), nil), Hooks{Printed: printed})
	if attempt.Release(); err != nil {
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
