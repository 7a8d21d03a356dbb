package execute

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// cutReceipt has one child end while it waits for two bytes, and another then send the second.
const cutReceipt = `
near, far = socket.socketpair()
parent = os.getpid()
def until(pid, state):
    while open(f"/proc/{pid}/stat").read().split(") ")[1][0] != state: pass
far.send(b"a")
first = os.fork()
if not first:
    while select.select([near], [], [], 0)[0]: pass
    until(parent, "S"); os._exit(0)
if not os.fork():
    until(first, "Z"); until(parent, "S"); far.send(b"b"); os._exit(0)
os.write(1, near.recvmsg(2, 0, socket.MSG_WAITALL)[0])`

func TestAStepThatObservingMayHaveCutShortRunsAgainUnobserved(t *testing.T) {
	testkit.Need(t, "python3")
	if runtime.GOARCH != "amd64" {
		t.Skip("nothing is put under ptrace here")
	}
	const (
		handler = "signal.signal(signal.SIGALRM, print)\n"
		// Nothing is left of this thread when the next line runs.
		thread = "threading.Thread(target=int).start()\nwhile len(os.listdir('/proc/self/task')) > 1: pass\n"
		// This child ends while its parent waits for it, as a compiler's linker does.
		child = "if not os.fork():\n while open(f'/proc/{os.getppid()}/stat').read().split()[2] != 'S' or not os.path.exists('/tmp/go'): pass\n os._exit(0)\n" +
			"open('/tmp/go', 'w').close(); os.wait()\n"
		// The kernel wakes another thread, if there is one, for the end of this one.
		blockedChild = "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD]); subprocess.run('true'); signal.pthread_sigmask(signal.SIG_SETMASK, [])\n"
		// And the thread that started this one has gone.
		orphan = "r, w = os.pipe(); t = threading.Thread(target=lambda: os.fork() or (os.read(r, 1), os._exit(0))); t.start()\n" +
			"while len(os.listdir('/proc/self/task')) > 1: pass\nos.write(w, b'x'); os.wait()\n"
	)
	run := func(r *rig, program string) (*Attempt, *observe.Record) {
		program = "import os, select, signal, socket, subprocess, threading\n" + program
		return r.observed(inWorkspace("python3 - <../code/program >out"), files{"s/program": program, "s/unread": "", "b": "/"})
	}
	r := newRig(t, 1<<30)
	if attempt, _ := run(r, handler+cutReceipt); attempt.Outputs[0].Node != r.expected(files{"b/out": "ab"}) {
		t.Error("a short transfer was taken")
	}
	run(r, handler+cutReceipt+"\nassert os.path.getsize('out') == 2") // nor does one fail the step

	r = unguarded.newRig(t, 1<<30) // where the tracer alone decides, since the kernel tells of no cut
	for _, c := range []struct {
		program string
		runs    int
		precise bool
	}{
		{handler + thread + blockedChild, 2, false},
		{handler + orphan, 2, false},
		{handler + thread + child, 1, true},
		{handler + blockedChild, 1, true},
		{handler + thread, 1, true},
		{thread + blockedChild, 1, true},
		{"signal.signal(signal.SIGRTMAX - 2, print)\n" + thread + blockedChild, 2, false}, // as Java does
		{handler + strings.Replace(child, "os.wait()", "select.epoll().poll(3); os.wait()", 1), 2, false},
		{handler + "signal.signal(signal.SIGCHLD, lambda *_: None)\n" + thread + blockedChild, 1, true},
	} {
		runs := 0
		r.starting = func() { runs++ }
		_, record := run(r, c.program)
		precise := !slices.ContainsFunc(record.Looks, func(look observe.Look) bool { return look.Path == "." && look.Sight == observe.Whole })
		if runs != c.runs || precise != c.precise {
			t.Errorf("%s\nran %d times, and looked at %v", c.program, runs, record.Looks)
		}
	}
}

func TestAStepThatHangsOnACutTransferRunsAgainUnobserved(t *testing.T) {
	testkit.Need(t, "python3")
	const program = "import os, select, signal, socket\nsignal.signal(signal.SIGALRM, print)" + cutReceipt +
		"\nif os.path.getsize('out') < 2: signal.pause()"
	command := inWorkspace("python3 - <../code/program >out")
	command.Timeout = 10 * time.Second
	newRig(t, 1<<30).observed(command, files{"s/program": program, "b": "/"})
}

// cutWait has one child end while it is in epoll_wait, which Python would repeat, and another then end the wait.
const cutWait = `
parent, (near, far), poll = os.getpid(), os.pipe(), select.epoll()
poll.register(near)
def until(pid, state):
    while open(f"/proc/{pid}/stat").read().split(") ")[1][0] != state: pass
wait, event = ctypes.CDLL(None).epoll_wait, ctypes.create_string_buffer(16)
first = os.fork()
if not first:
    while not os.path.getsize("out"): pass
    until(parent, "S"); os._exit(0)
if not os.fork():
    until(first, "Z"); until(parent, "S"); os.write(far, b"x"); os._exit(0)
os.write(1, b"events: ")
os.write(1, b"%d" % wait(poll.fileno(), event, 1, -1))`

func TestAGuardedStepsWaitForEventsIsNotCutShortByObserving(t *testing.T) {
	testkit.Need(t, "python3")
	const program = "import ctypes, os, select, signal\nsignal.signal(signal.SIGALRM, print)" + cutWait
	r, runs := guarded.newRig(t, 1<<30), 0
	r.starting = func() { runs++ }
	attempt, _ := r.observed(inWorkspace("python3 - <../code/program >out"), files{"s/program": program, "b": "/"})
	if attempt.Outputs[0].Node != r.expected(files{"b/out": "events: 1"}) {
		t.Error("a wait that was interrupted was taken")
	} else if runs < 2 { // the tracer repeats the call, but its time limit then starts afresh
		t.Error("the run whose wait was repeated was taken")
	}
}
