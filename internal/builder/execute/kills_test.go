package execute

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// process returns a descendant of this process that has a name and lives, or else an id that none has.
func process(name string) (found int) {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		pid, _ := strconv.Atoi(filepath.Base(dir))
		if statusOf(pid, "Name") != name || statusOf(pid, "State") == "Z" {
			continue
		}
		for above := pid; above > 1; above, _ = strconv.Atoi(statusOf(above, "PPid")) {
			if above == os.Getpid() {
				return pid
			}
		}
	}
	return math.MaxInt32
}

// meddled runs a script, and calls meddle when that first prints. It returns the output, or nothing if the run did not
// count.
func (r *rig) meddled(script string, meddle func()) string {
	attempt, err := r.tryWith(
		Hooks{Printed: &steplog.Buffer{Echo: onPrint(sync.OnceFunc(meddle))}},
		shell(script, "out"),
	)
	if err != nil {
		return ""
	}
	return string(r.bytes(attempt.Outputs[0].Ref))
}

// killed kills a step's child in so many of its runs, and lets it finish in the others. It returns the output, or
// nothing if no run counted.
func (r *rig) killed(t *testing.T, before string, runs int) string {
	script := `perl -e '$| = 1; $SIG{URG} = sub { $go = 1 }; print "first\n";
		warn "ready\n"; sleep 1 until $go; print "last\n"' 2>&3 | cat >out`
	return r.outputUnlessIntruded(t, "exec 3>&2 2>/dev/null; "+before+script, false, func() {
		if runs--; runs >= 0 {
			_ = syscall.Kill(process("perl"), syscall.SIGKILL)
		} else {
			_ = syscall.Kill(process("perl"), syscall.SIGURG)
		}
	})
}

// outputUnlessIntruded calls meddle whenever the step prints. It returns nothing if a signal from outside spoiled the
// run, or a pause, if meddle pauses the supervisor.
func (r *rig) outputUnlessIntruded(t *testing.T, script string, pauses bool, meddle func()) string {
	attempt, err := r.Run(
		r.Context(),
		r.taskOf(shell(script, "out"), nil),
		Hooks{Printed: &steplog.Buffer{Echo: onPrint(meddle)}},
	)
	if attempt.Release(); err != nil {
		if !errors.Is(err, errIntruder) && (!pauses || !errors.Is(err, errPaused)) {
			t.Errorf("the run was spoiled for another reason: %v", err)
		}
		return ""
	}
	return string(r.bytes(attempt.Outputs[0].Ref))
}

func TestAChildThatIsKilledFromOutsideSpoilsTheRun(t *testing.T) {
	r := guarded.newRig(t, 1<<30)
	for _, before := range []string{"", "ulimit -t 1000; "} {
		if got := r.killed(t, before, 2); got != "" {
			t.Errorf("after %q, the result %q was taken", before, got)
		}
	}
}

func TestOnlyAnUnguardedBuilderRunsAStepAgainThatKillsItsOwn(t *testing.T) {
	const killsItsOwn = "sh -c 'kill $$' || true; "
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		_, deaf := intruders.Connect()
		for script, most := range map[string]int{
			"yes | head -1 >out; sh -c 'kill -PIPE $$' || true": 1,
			"echo >out; sh -c 'kill -ABRT $$' || true":          2,
			"sleep 100 & sleep 100 & echo >out":                 1,
			killsItsOwn + "echo >out":                           2,
			killsItsOwn + "head -c 16 /dev/urandom >out":        3,

			`perl -Mthreads -e 'threads->create(sub { sleep 100 }); threads->create(sub { exec "true" })->join' >out`: 1,
		} {
			runs := 0
			r.starting = func() { runs++ }
			r.output(shell(script, "out"))
			if runs > most || m == guarded && runs > 1 || m != guarded && deaf == nil && runs < most {
				t.Errorf("%s ran %d times", script, runs)
			}
		}
	})
}

func needConnector(t *testing.T) {
	if _, err := intruders.Connect(); err != nil {
		t.Skip(err)
	}
}

func TestAnUnguardedBuilderRunsAStepAgainAfterAKill(t *testing.T) {
	needConnector(t)
	if got := withoutFuse.newRig(t, 1<<30).killed(t, "", 1); got != "first\nlast\n" {
		t.Errorf("got %q", got)
	}
}

func TestAnUnguardedBuilderIsNotMisledByTwoKills(t *testing.T) {
	needConnector(t)
	if withoutFuse.newRig(t, 1<<30).killed(t, "", 2) == "first\n" {
		t.Error("a result without its last line was taken")
	}
}

// statusOf returns the first word of a line of a process's status.
func statusOf(pid int, name string) (word string) {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status"))
	_, rest, _ := strings.Cut("\n"+string(text), "\n"+name+":")
	_, _ = fmt.Sscan(rest, &word)
	return word
}

// paused stops and continues a step and so many of its ancestors, which are init and the supervisor, while the step
// waits in a write. It returns how much that wrote.
func (r *rig) paused(t *testing.T, ancestors int) string { return r.pausedAfter(t, "exec", ancestors) }

// pausedAfter takes the word with which the shell starts the writer.
func (r *rig) pausedAfter(t *testing.T, word string, ancestors int) string {
	script := word + ` perl -e 'pipe R, W; $SIG{URG} = sub { $go = 1 };
		if (!fork) { $0 = "reader"; close W; sysread R, $all, 1; warn "ready\n"; sleep 1 until $go; local $/; $all = <R>; exit }
		print syswrite W, "x" x 1000000' >out`
	await := func(pid int, state string) {
		for now := statusOf(pid, "State"); now != state && now != ""; now = statusOf(pid, "State") {
			time.Sleep(time.Millisecond)
		}
	}
	var once atomic.Bool
	pause := func() {
		reader, line := process("reader"), []int{process("perl")}
		if once.Swap(true) { // an unguarded builder runs the step again
			_ = syscall.Kill(reader, syscall.SIGURG)
			return
		}
		for range ancestors {
			parent, _ := strconv.Atoi(statusOf(line[0], "PPid"))
			line = append([]int{parent}, line...)
		}
		if max(reader, line[ancestors]) == math.MaxInt32 || line[0] <= 1 || line[0] == os.Getpid() {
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
	inEachMode(t, func(t *testing.T, m mode) {
		if got := m.newRig(t, 1<<30).paused(t, 2); got != "" && got != "1000000" {
			t.Errorf("a write of %s bytes was taken", got)
		}
	})
}

func TestABriefPauseOfOneProcessSpoilsTheRun(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		for range 50 { // an unguarded builder may happen to look during one of them
			if got := r.paused(t, 0); got != "" && got != "1000000" {
				t.Fatal("a short write was taken")
			}
		}
	})
}

func TestABriefPauseOfAChildSpoilsTheRun(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		if m != guarded {
			testkit.KnownBug(t, "paused-steps", "a short write was taken")
		}
		for range 50 { // as above
			if got := r.pausedAfter(t, "timeout 600", 0); got != "" && got != "1000000" {
				t.Fatal("a short write was taken")
			}
		}
	})
}

func TestAFrozenRunIsNeverTheStepsAlone(t *testing.T) {
	for code, want := range []error{errPaused, ErrKilled} {
		exit := sandbox.Exit{Ending: sandbox.Exited, Code: code, Paused: true}
		if got := judge(
			exit,
			&log{Buffer: new(steplog.Buffer)},
			shortage.Findings{},
			sandbox.Limits{}, true,
		); !errors.Is(
			got,
			want,
		) {
			t.Errorf("with the code %d, got %v", code, got)
		}
	}
}
