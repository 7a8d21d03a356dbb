package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// interrupted comes under ptrace, and has a signal interrupt one call.
const interrupted = `
import ctypes, os, select, signal, socket, subprocess, threading
signal.signal(signal.SIGALRM, lambda *_: None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM]); signal.raise_signal(signal.SIGALRM)
ctypes.CDLL(None).sigsuspend(bytes(128))
`

func (r *rig) afterAnInterruption(program string) *Attempt {
	command := inWorkspace("exec python3 - <../code/program >out")
	attempt, _ := r.observed(command, files{"s/program": interrupted + program, "b": "/"})
	return attempt
}

func TestAGuardedStepWhoseCallsNoSignalCutRunsOnce(t *testing.T) {
	testkit.Need(t, "python3")
	if guarded.newRig(t, 1<<30).afterAnInterruption(`
threading.Thread(target=int).start()
while len(os.listdir("/proc/self/task")) > 1: pass
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD]); subprocess.run("true")
signal.pthread_sigmask(signal.SIG_SETMASK, [])`).way.unobserved {
		t.Error("it ran again")
	}
}

func TestAGuardedStepWhoseCallWasCutStillRunsAgain(t *testing.T) {
	testkit.Need(t, "python3")
	r := guarded.newRig(t, 1<<30)
	for program, want := range map[string]string{cutReceipt: "ab", `
counts = {200000}
for i in range(40):
    (r, w), (far, near) = os.pipe(), os.pipe()
    children = [subprocess.Popen(["cat"], stdin=r) for i in range(40)]
    thread = threading.Thread(target=lambda: (counts.add(os.write(near, bytes(200000))), os.close(near)))
    thread.start()
    os.read(far, 1); os.close(w)
    for child in children: child.wait()
    while os.read(far, 1 << 16): pass
    thread.join()
    if len(counts) > 1: break
print(len(counts))`: "1\n"} {
		if r.afterAnInterruption(program).Outputs[0].Node != r.expected(files{"b/out": want}) {
			t.Errorf("a short transfer was taken from%s", program)
		}
	}
}
