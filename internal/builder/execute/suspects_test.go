package execute

import (
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// signalled sends a step's child the signals, one in each run, and lets it finish in all further runs.
func (r *rig) signalled(t *testing.T, signals ...syscall.Signal) string {
	const script = `exec 3>&2 2>/dev/null; perl -e '$| = 1; $SIG{URG} = sub { $go = 1 }; print "first\n";
		warn "ready\n"; sleep 1 until $go; print "last\n"' 2>&3 | cat >out`
	return r.outputUnlessIntruded(t, script, false, func() {
		signal := syscall.SIGURG
		if len(signals) > 0 {
			signal, signals = signals[0], signals[1:]
		}
		_ = syscall.Kill(process("perl"), signal)
	})
}

func TestAnUnguardedBuilderSuspectsEveryFatalSignal(t *testing.T) {
	needConnector(t)
	r := withoutFuse.newRig(t, 1<<30)
	const realTime = 40
	for _, signal := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGALRM, syscall.SIGSEGV, syscall.SIGABRT, realTime} {
		if got := r.signalled(t, signal); got != "first\nlast\n" {
			t.Errorf("after %v, got %q", signal, got)
		}
	}
}

func TestNoNumberOfEqualKillsMisleadsAnUnguardedBuilder(t *testing.T) {
	needConnector(t)
	r := withoutFuse.newRig(t, 1<<30)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGUSR1} {
		for _, second := range []syscall.Signal{signal, syscall.SIGURG} {
			if got := r.signalled(t, signal, second, signal); got != "" {
				t.Errorf("after %v and %v, got %q", signal, second, got)
			}
		}
	}
}

func TestAStepsOwnWaysOfKillingAreNoIntrudersOnAnUnguardedBuilder(t *testing.T) {
	testkit.Need(t, "python3")
	r := withoutFuse.newRig(t, 1<<30)
	for _, script := range []string{
		"timeout 0.1 sleep 100",
		"for i in $(seq 30); do sleep 100 & all=\"$all $!\"; done; kill -9 $all; wait",
		"sh -c 'ulimit -t 1; while :; do :; done'",
		"perl -e 'setpgrp; fork or sleep 100 for 1..5; kill 9, 0'",
		"timeout 0.3 sh -c 'sleep 100 & sleep 100 & sleep 100'",
		"perl -Mthreads -e 'threads->create(sub { sleep 100 }) for 1..3; kill 9, $$'",
		"perl -e 'alarm 1; sleep 100'",
		"python3 -c 'import os; os.abort()'",
		"python3 -c 'import ctypes; ctypes.string_at(8)'",
		`python3 -c 'import os, pty
child, terminal = pty.fork()
if not child: os.execlp("sh", "sh", "-c", "echo; exec sleep 100")
os.read(terminal, 9); os.write(terminal, b"\x1c"); os.wait()'`,
	} {
		r.output(shell("("+script+") || true; echo >out", "out"))
		r.observed(inWorkspace("("+script+") || true"), files{"b": "/", "s": "/"})
	}
}

func TestAStepThatTheTracerFailsStillSucceedsAfterItsOwnKill(t *testing.T) {
	const filters = "grep Seccomp_filters /proc/self/status"
	r := withoutFuse.newRig(t, 1<<30)
	untraced := r.mounts(files{"untraced": r.text(shell(filters+" >out", "out"))})
	r.output(shell(filters+" | cmp - untraced; sh -c 'kill $$' || true; echo >out", "out"), untraced...)
}

func TestAnUnguardedBuilderIsNotMisledByKillsLikeTheStepsOwn(t *testing.T) {
	needConnector(t)
	if withoutFuse.newRig(t, 1<<30).killed(t, "timeout 600 true; sh -c 'kill -9 $$' || true; ", 2) == "first\n" {
		t.Error("a result without its last line was taken")
	}
}

func TestAnUnguardedBuilderIsNotMisledByASignalThatIsHandled(t *testing.T) {
	testkit.KnownLimit(t, "killed-children", "a result without its last line")
	const script = `perl -e '$SIG{TERM} = sub { exit }; print "first\n"; warn "ready\n"; sleep 30; print "last\n"' >out`
	terminate := func() { _ = syscall.Kill(process("perl"), syscall.SIGTERM) }
	if withoutFuse.newRig(t, 1<<30).meddled(script, terminate) == "first\n" {
		t.Error("a result without its last line was taken")
	}
}
