package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// A step that was lowered for its busy children would starve beside its neighbours.
func TestAStepHasItsPriorityAgainAfterItsSwarm(t *testing.T) {
	f := start(t, Config{})
	f.expect(f.spec("perl", "-e", fmt.Sprintf(`$first = getpriority 0, 0; @all = map { fork or do { 1 while 1 } } 1..%d;
		sleep 1; kill PIPE, @all; 1 while wait > 0; print getpriority(0, 0) - $first`, 9+2*runtime.NumCPU())), "0")
}

// confine moves a process's threads to the first of this one's processors, and gives them a niceness.
func confine(pid, nice int) {
	var all, one unix.CPUSet
	_ = unix.SchedGetaffinity(0, &all)
	for cpu := 0; one.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	threads, _ := os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_, _ = unix.SchedSetaffinity(id, &one), unix.Setpriority(unix.PRIO_PROCESS, id, nice)
	}
}

// With the supervisor at niceness 19, a few busy processes stand for thousands.
func TestAStepThatStarvesItsOwnTracerIsNotHeldUp(t *testing.T) {
	onlyIf(t, false)
	if niceness() > 0 {
		t.Skip("the supervisor cannot be put so far below its step")
	}
	testkit.KnownBug(t, "sound-runs-are-void", "it counts as held up")
	for range 5 { // the tracer may happen to get its turn
		f := start(t, Config{})
		spec := f.spec("perl", "-e", `$SIG{URG} = sub { $go = 1 }; warn "ready\n"; sleep 1 until $go;
			exec "perl", "-e", '$end = time + 5; fork or do { 1 while time < $end; exit } for 1..24;
				mkdir "held" while time < $end; 1 while wait > 0'`)
		spec.Observe, spec.Hindered = new(tracer.Report), true
		delay := f.delayOf(spec, func(string) {
			step := descendants(f.supervisor.Pid, "perl")
			confine(f.supervisor.Pid, 19)
			confine(step[0], 0)
			signalAll(step, unix.SIGURG)
		})
		if delay >= waits.Limit {
			t.Fatalf("it counts as held up for %v", delay)
		}
	}
}
