package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestNoRunCountsWhoseQuestionForMemoryWasInterrupted(t *testing.T) {
	testkit.Need(t, "python3")
	ask := func(interrupts string) string {
		return python(`import signal
answer = ctypes.create_string_buffer(200)
signal.signal(signal.SIGALRM, lambda *_: None); signal.siginterrupt(signal.SIGALRM, `+interrupts+`)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
failed = any(libc.sysinfo(answer) for _ in range(200000 if `+interrupts+` else 5000))
signal.setitimer(signal.ITIMER_REAL, 0); print(failed)`) + " >out"
	}
	r, runs := guarded.openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{MemoryBytes: 100 << 20}}), 0
	if r.text(shell(ask("True"), "out")) != "False\n" {
		t.Error("a run was taken in which sysinfo failed")
	}
	r.starting = func() { runs++ }
	if r.output(shell(ask("False"), "out")); runs != 1 {
		t.Errorf("with a handler that restarts calls, it ran %d times", runs)
	}
}
