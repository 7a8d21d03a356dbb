package sandbox

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func withLowMemory(t *testing.T) fixture {
	testkit.Need(t, "python3")
	if !kernelIsAtLeast(5, 19) {
		t.Skip("the call is not held")
	}
	return start(t, Config{Limits: Limits{MemoryBytes: 100 << 20}})
}

const handleAlarms = `import ctypes, os, signal
libc, answer = ctypes.CDLL(None), ctypes.create_string_buffer(200)
signal.signal(signal.SIGALRM, lambda *_: None)
`

func TestAFailedQuestionForMemoryIsToldOfThoughItIsTheLast(t *testing.T) {
	f := withLowMemory(t)
	spec := f.spec("python3", "-c", handleAlarms+`signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGURG])
os.write(1, b"ready"); signal.sigwait([signal.SIGURG])
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
result = libc.sysinfo(answer); os.write(1, b"asked"); os._exit(-result)`)
	spec.Output = cue(func(text string) {
		if text == "ready" {
			f.stopSupervisor()
			signalAll(descendants(f.supervisor.Pid, "python3"), unix.SIGURG)
		} else {
			_ = f.supervisor.Signal(unix.SIGCONT)
		}
	})
	exit, err := f.Run(t.Context(), spec)
	if must(t, err); exit.Code != 1 || !exit.SysinfoFailed {
		t.Errorf("got %#v", exit)
	}
	if exit, _ := f.run(f.spec("getconf", "_PHYS_PAGES")); exit.SysinfoFailed {
		t.Error("a question that was answered counts as failed")
	}
}

func TestASignalDoesNotFailAnObservedStepsQuestionForMemory(t *testing.T) {
	f := withLowMemory(t)
	spec := f.spec("python3", "-c", handleAlarms+`signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
os._exit(any(libc.sysinfo(answer) for _ in range(50000)))`)
	spec.Observe = new(tracer.Report)
	f.expect(spec, "")
}
