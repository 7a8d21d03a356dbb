package execute

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox"
)

func TestSignalsOfAnotherKindHideNoKillFromAnUnguardedBuilder(t *testing.T) {
	needConnector(t)
	const likeGo = `perl -e 'kill URG, $$ for 1..9; kill KILL, $$' || true; `
	if withoutFuse.newRig(t, 1<<30).killed(t, likeGo, 2) == "first\n" {
		t.Error("a result without its last line was taken")
	}
}

func TestASessionWithoutATerminalHidesNoKillFromAnUnguardedBuilder(t *testing.T) {
	needConnector(t)
	const script = `exec 3>&2 2>/dev/null; setsid -w perl -e 'warn "ready\n"; sleep 100' 2>&3 | cat; echo cut >out`
	hangUp := func() { _ = syscall.Kill(process("perl"), syscall.SIGHUP) }
	if got := withoutFuse.newRig(t, 1<<30).outputUnlessIntruded(t, script, false, hangUp); got != "" {
		t.Errorf("got %q", got)
	}
}

func TestAnUnguardedBuilderSuspectsAChildThatEndsAsAJVMDoes(t *testing.T) {
	needConnector(t)
	const script = `perl -e '$SIG{TERM} = sub { exit 143 }; $SIG{URG} = sub { $go = 1 }; print "first\n";
		warn "ready\n"; sleep 1 until $go; print "last\n"' | cat >out`
	signal := syscall.SIGTERM
	got := withoutFuse.newRig(t, 1<<30).outputUnlessIntruded(t, script, false, func() {
		_ = syscall.Kill(process("perl"), signal)
		signal = syscall.SIGURG
	})
	if got != "first\nlast\n" {
		t.Errorf("got %q", got)
	}
}

func TestAnUnguardedBuilderHearsOfTheBriefestDebugger(t *testing.T) {
	needConnector(t)
	const script = `perl -e '$SIG{URG} = sub { $go = 1 }; warn "ready\n"; sleep 1 until $go'; echo taken >out`
	var refused error
	got := withoutFuse.newRig(t, 1<<30).meddled(script, func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		pid := process("perl")
		if refused = unix.PtraceSeize(pid); refused == nil {
			_ = unix.PtraceInterrupt(pid)
			_, _ = unix.Wait4(pid, nil, unix.WALL, nil)
			_ = unix.PtraceDetach(pid)
		}
		_ = syscall.Kill(pid, syscall.SIGURG)
	})
	if refused != nil {
		t.Skip(refused)
	} else if got != "" {
		t.Error("the run was taken")
	}
}

func TestALowLimitOfMemoryChangesNothingElseOnAnUnguardedBuilder(t *testing.T) {
	needConnector(t)
	r := withoutFuse.openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{MemoryBytes: 100 << 20}})
	runs := 0
	r.starting = func() { runs++ }
	script := fmt.Sprintf(`for id in -1 1 %d; do kill -9 $id || true; done; ! prlimit --pid $id --cpu=1 || exit 1
		sleep 100 & echo $$ $PPID >out`, sandbox.DefaultProcesses+299)
	for i := range 5 {
		if got := r.text(shell(script, "out")); got != "2 1\n" || runs != i+1 {
			t.Fatalf("got %q in run %d", got, runs)
		}
	}
	if got := r.killed(t, "", 1); got != "first\nlast\n" {
		t.Errorf("after a kill, got %q", got)
	}
}
