package execute

import (
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestTheLastRunAfterHoldUpsLeavesItsBuilderAProcessor(t *testing.T) {
	runs, held := 0, 0
	holdUp := func() {
		if held < min(runs, mostHoldUps) {
			held++
			time.Sleep(3 * waits.Limit)
		}
	}
	hooks := Hooks{Starting: func() { runs++ }, Printed: &steplog.Buffer{Echo: onPrint(holdUp)}}
	voids := 0
	hooks.HeldUp = func() { voids++ }
	r := newRig(t, 1<<30)
	attempt, err := r.tryWith(hooks, shell(`perl -e 'syswrite STDOUT, "x" x 1e6'; nproc >out`, "out"))
	if err != nil {
		t.Fatal(err)
	}
	got, want := string(r.bytes(attempt.Outputs[0].Ref)), fmt.Sprintln(max(runtime.NumCPU()-1, 1))
	if got != want || voids != mostHoldUps {
		t.Errorf("after %d void runs it had %q processors, want %q", voids, got, want)
	}
}

func TestARunThatWaitedForTheTracerIsFollowedByOneWithout(t *testing.T) {
	runs := 0
	meddle := func() {
		step := process("perl")
		if runs > 1 {
			_ = syscall.Kill(step, syscall.SIGWINCH)
			return
		}
		whileSupervisorStops(t, step, func() {
			_ = syscall.Kill(step, syscall.SIGURG)
			time.Sleep(2 * waits.Limit)
		})
	}
	r := newRig(t, 1<<30)
	hooks := Hooks{Starting: func() { runs++ }, Printed: &steplog.Buffer{Echo: onPrint(meddle)}}
	attempt, err := r.tryWith(hooks, inWorkspace(`exec perl -e '$SIG{URG} = sub { $go = 1 }; $SIG{WINCH} = sub { exit };
		warn "ready\n"; sleep 1 until $go; mkdir "held"; exit 1'`), r.mounts(files{"b": "/", "s": "/"})...)
	if err != nil {
		t.Fatal(err)
	} else if attempt.workspace.report.Unsure == "" {
		t.Error("the next run was observed")
	}
}

func TestAGapOfBuilderAndSupervisorCountsOnlyIfAFileWasAskedFor(t *testing.T) {
	r := unguarded.newRig(t, 1<<30)
	isHeldUp := func(meanwhile syscall.Signal) (held bool) {
		var first sync.Once
		meddle := func() {
			step := process("perl")
			first.Do(func() {
				time.Sleep(waits.Limit)
				whileSupervisorStops(t, step, func() {
					_ = syscall.Kill(step, meanwhile)
					missRounds()
				})
				time.Sleep(waits.Limit)
			})
			_ = syscall.Kill(step, syscall.SIGWINCH)
		}
		hooks := Hooks{HeldUp: func() { held = true }, Printed: &steplog.Buffer{Echo: onPrint(meddle)}}
		_, _ = r.tryWith(hooks, shell(`exec perl -e '$SIG{URG} = sub { -e "/usr/new" }; $SIG{WINCH} = sub { exit 1 };
			warn "ready\n"; sleep 1 while 1'`, "out"))
		return held
	}
	held := isHeldUp(0)
	if held && isHeldUp(0) { // on a loaded machine, the first run's own start may fall into the gap
		t.Error("a run that asked for nothing was void")
	}
	if !isHeldUp(syscall.SIGURG) {
		t.Error("a run that asked for a file stood")
	}
}

func TestAStepThatSleepsThroughAGapIsNotHeldUpThoughAnotherAsksForAFile(t *testing.T) {
	r, held := unguarded.newRig(t, 1<<30), false
	var first sync.Once
	meddle := func() {
		step := process("perl")
		first.Do(func() {
			for range 2 { // as on a loaded machine
				whileSupervisorStops(t, step, func() { time.Sleep(waits.Limit / 5) })
				time.Sleep(waits.Limit)
			}
			whileSupervisorStops(t, step, func() {
				_ = exec.Command("test", "-e", fmt.Sprint("/proc/", step, "/root/usr/new", step)).Run()
				missRounds()
			})
			time.Sleep(waits.Limit)
		})
		_ = syscall.Kill(step, syscall.SIGWINCH)
	}
	hooks := Hooks{HeldUp: func() { held = true }, Printed: &steplog.Buffer{Echo: onPrint(meddle)}}
	for range 3 { // a loaded machine may truly hold up its start
		first, held = sync.Once{}, false
		_, _ = r.tryWith(hooks, shell(`exec perl -e '$SIG{WINCH} = sub { exit 1 }; warn "ready\n"; sleep 20; exit 1'`, "out"))
		if !held {
			return
		}
	}
	t.Error("a run that only slept was void")
}

// missRounds relies on a builder's taking each round in which it is continued for one that it has missed.
func missRounds() {
	for began := time.Now(); time.Since(began) < 2*waits.Limit; time.Sleep(10 * time.Millisecond) {
		_ = syscall.Kill(syscall.Getpid(), syscall.SIGCONT)
	}
}

// whileSupervisorStops takes a step's main process.
func whileSupervisorStops(t *testing.T, step int, do func()) {
	supervisor := parentOf(parentOf(step))
	if supervisor <= 1 {
		t.Error("the step has no supervisor")
		return
	}
	_ = syscall.Kill(supervisor, syscall.SIGSTOP)
	_ = unix.Waitid(unix.P_PID, supervisor, nil, unix.WSTOPPED, nil)
	do()
	_ = syscall.Kill(supervisor, syscall.SIGCONT)
}

func parentOf(pid int) (parent int) {
	_, _ = fmt.Sscan(statusOf(pid, "PPid"), &parent)
	return parent
}

func TestAGuardedStepThatAsksForNothingIsNotHeldUpByAGap(t *testing.T) {
	for name, limits := range map[string]sandbox.Limits{"alone": {}, "with a sentinel": {MemoryBytes: 500 << 20}} {
		t.Run(name, func(t *testing.T) {
			isNotHeldUpByAGap(t, limits, `exec perl -MPOSIX -e '
				sigaction 28, POSIX::SigAction->new(sub { exit 1 }, POSIX::SigSet->new, SA_RESTART);
				warn "ready\n"; select undef, undef, undef, 0.01 while 1'`)
		})
	}
}

// Three processes read their mounts until each has slept for half a second, while the test keeps the lock busy.
func TestAWaitForTheMachinesMountsIsNoWaitForTheBuilder(t *testing.T) {
	testkit.Need(t, "unshare")
	const doubling = `mount -t tmpfs none $0; for i in 1 2 3 4 5 6 7 8 9 10; do mkdir $0/$i; mount -R $0 $0/$i; done`
	dir := t.TempDir()
	var mounting sync.WaitGroup
	t.Cleanup(mounting.Wait)
	mounting.Go(func() {
		for t.Context().Err() == nil {
			if time.Sleep(10 * time.Millisecond); process("reader") != math.MaxInt32 {
				_ = exec.Command("unshare", "-m", "sh", "-ec", doubling+"; for i in 1 2 3 4; do unshare -m true; done", dir).Run()
			}
		}
	})
	isNotHeldUpByAGap(t, sandbox.Limits{}, `exec perl -e '
		sub text { open my $file, "/proc/" . shift; sysread $file, $text, 4096; $text }
		sub asleep { ($ran, $queued) = split " ", text "self/schedstat"; text("uptime") - ($ran + $queued) / 1e9 }
		fork or do { $0 = "reader"; $end = 0.5 + asleep; text "self/mountinfo" while asleep() < $end && time < $^T + 20; exit }
		for 1..3; 1 while wait > 0; $SIG{WINCH} = sub { exit 1 };
		warn "ready\n"; select undef, undef, undef, 0.01 while 1'`)
}

// isNotHeldUpByAGap takes a script whose perl prints when it is ready, and ends at SIGWINCH.
func isNotHeldUpByAGap(t *testing.T, limits sandbox.Limits, script string) {
	r := guarded.openRig(t, Config{CacheBytes: 1 << 30, Limits: limits})
	isHeldUp := func(meanwhile func(step int)) (held bool) {
		var first sync.Once
		meddle := func() {
			step := process("perl")
			first.Do(func() { whileSupervisorStops(t, step, func() { meanwhile(step) }) })
			_ = syscall.Kill(step, syscall.SIGWINCH)
		}
		hooks := Hooks{HeldUp: func() { held = true }, Printed: &steplog.Buffer{Echo: onPrint(meddle)}}
		_, _ = r.tryWith(hooks, shell(script, "out"))
		return held
	}
	anotherAsks := func(step int) {
		_ = exec.Command("test", "-e", fmt.Sprint("/proc/", step, "/root/usr/new", step)).Run()
		missRounds()
	}
	for range 3 { // a loaded machine may truly hold up its start
		if !isHeldUp(anotherAsks) {
			return
		}
	}
	t.Error("a run that was awake, and asked for nothing, was void")
}
