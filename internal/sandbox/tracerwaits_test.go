package sandbox

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAWaitForTheTracerCountsThoughItsProcessIsKilledMeanwhile(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{})
	// With no handler it gets no shield, whose stops would tell of it.
	spec := f.spec("python3", "-c", `import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGURG])
def await_news(text): os.write(1, text); signal.sigwait([signal.SIGURG])
await_news(b"ready\n")
if not os.fork(): signal.alarm(2); os.mkdir("held"); os._exit(0)
os.wait(); await_news(b"killed\n"); os.mkdir("later")`)
	spec.Observe, spec.Hindered = new(tracer.Report), true
	delay := f.delayOf(spec, func(text string) {
		if text == "ready\n" {
			f.stopSupervisor()
		} else {
			_ = f.supervisor.Signal(unix.SIGCONT)
			time.Sleep(waits.Limit) // for the look that ends its gap
		}
		signalAll(descendants(f.supervisor.Pid, "python3"), unix.SIGURG)
	})
	if delay < waits.Limit {
		t.Errorf("it was held up for %v", delay)
	}
}

func TestAStepThatAsksForItsMemoryOnlyAtItsStartIsNotHeldUpLater(t *testing.T) {
	if !kernelIsAtLeast(5, 19) {
		t.Skip("this kernel holds no such call")
	}
	f := start(t, Config{Limits: Limits{MemoryBytes: 100 << 20}})
	spec := f.spec("perl", "-e", fmt.Sprintf(`$SIG{URG} = sub { exit }; $info = "x" x 256; syscall %d, $info;
		warn "ready\n"; sleep 1 while 1`, unix.SYS_SYSINFO))
	const stop = 4 * waits.Limit
	delay := f.delayOf(spec, func(string) {
		time.Sleep(waits.Limit)
		f.stopSupervisor()
		time.Sleep(stop)
		_ = f.supervisor.Signal(unix.SIGCONT)
		time.Sleep(waits.Limit) // for the look that ends its gap
		signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
	})
	if delay >= stop {
		t.Errorf("it was held up for %v", delay)
	}
}
