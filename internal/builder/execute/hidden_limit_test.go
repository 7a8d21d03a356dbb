package execute

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/testkit"
)

const likeAJVM = `exec python3 -c 'import os, signal
signal.signal(signal.SIGALRM, lambda *_: None); signal.siginterrupt(signal.SIGALRM, %s)
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
told = {os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") >> 20 for _ in range(20000)}
signal.setitimer(signal.ITIMER_REAL, 0)
if told != {100}: heap = b"x" * (200 << 20); signal.pause()
print(told, %s)' >out`

func (m mode) toldRig(t *testing.T) *rig {
	r := m.openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{MemoryBytes: 100 << 20}})
	if r.text(shell("getconf _PHYS_PAGES >out", "out")) != "25600\n" {
		t.Skip("this kernel tells no limit")
	}
	return r
}

func TestAStepWhoseQuestionsForMemoryMeetSignalsStillLearnsItsLimit(t *testing.T) {
	testkit.Need(t, "python3")
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.toldRig(t)
		runs := 0
		r.starting = func() { runs++ }
		if r.output(shell(fmt.Sprintf(likeAJVM, "False", "0"), "out")); runs > 2 {
			t.Errorf("with no call that failed, it ran %d times", runs)
		}
		got := r.text(shell(fmt.Sprintf(likeAJVM, "True", "os.urandom(9)"), "out"))
		if !strings.HasPrefix(got, "{100} ") {
			t.Errorf("got %q", got)
		}
	})
}

func TestAnUnguardedStepWhoseQuestionsForMemoryAreRepeatedRunsOnce(t *testing.T) {
	testkit.Need(t, "python3")
	testkit.KnownBug(t, "held-sysinfo", "it ran more than once")
	r := withoutFuse.toldRig(t)
	for range 20 { // signals may happen to miss every call
		runs := 0
		r.starting = func() { runs++ }
		if r.output(shell(fmt.Sprintf(likeAJVM, "False", "0"), "out")); runs > 1 {
			t.Fatal("it ran more than once")
		}
	}
}
