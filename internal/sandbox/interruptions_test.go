package sandbox

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// bothWays runs a test on a plain step and on an observed one.
func bothWays(t *testing.T, f fixture, script string, test func(*testing.T, fixture, Spec)) {
	for _, report := range []*tracer.Report{nil, {}} {
		t.Run(fmt.Sprint("observed=", report != nil), func(t *testing.T) {
			f := fixture{f.Sandbox, t, f.onDisk}
			spec := f.shell(script)
			spec.Observe = report
			test(t, f, spec)
		})
	}
}

// disturbed is for a Python program with a handler, which puts it under ptrace. One child ends
// while the program waits in its call, and only then does another let that call go on.
const disturbed = `
import ctypes, os, signal, socket, sys
signal.signal(signal.SIGALRM, lambda *_: None)
data, parent = os.urandom(3000000), os.getpid()
near, far = socket.socketpair()
def until(pid, states):
    while open(f"/proc/{pid}/stat").read().split(") ")[1][0] not in states: pass
def disturb(before, after):
    first = os.fork()
    if not first:
        before(); until(parent, "S"); os._exit(0)
    if not os.fork():
        near.close(); until(first, "Z"); until(parent, "S"); after(); os._exit(0)
def arrived(): far.recv(1, socket.MSG_PEEK)
def compare(): print(far.makefile("rb").read() == data, flush=True)
def sent(count):
    near.shutdown(socket.SHUT_WR); os.wait(); os.wait(); print(count)
`

func TestASignalThatIsIgnoredCutsNoCallShort(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{})
	const parts = "[data[:7], b'', data[7:1000000], data[1000000:]]"
	for program, want := range map[string]string{
		"disturb(arrived, compare); sent(os.write(near.fileno(), data))":           "True\n3000000",
		"disturb(arrived, compare); sent(os.writev(near.fileno(), " + parts + "))": "True\n3000000",
		"disturb(arrived, compare); sent(near.send(data))":                         "True\n3000000",
		"disturb(arrived, compare); sent(near.sendmsg(" + parts + "))":             "True\n3000000",

		"f = open('f', 'wb+'); f.write(data); f.flush(); disturb(arrived, compare); sent(os.sendfile(near.fileno(), f.fileno(), 0, 1 << 30))": "True\n3000000",

		"far.send(b'a'); disturb(int, lambda: far.send(b'b')); print(near.recv(2, socket.MSG_WAITALL))": "b'ab'",

		// A SIGCONT that nobody needs wakes each thread that is under ptrace.
		"disturb(lambda: (arrived(), os.kill(parent, signal.SIGCONT)), compare); sent(os.write(near.fileno(), data))": "True\n3000000",

		// Python itself would repeat this call.
		"signal.pthread_sigmask(signal.SIG_BLOCK, [10]); disturb(int, lambda: os.kill(parent, 10)); print(ctypes.CDLL(None).sigwaitinfo((ctypes.c_long * 16)(1 << 9), None))": "10",

		// A signal with a handler still ends the call, with the right count.
		"disturb(arrived, lambda: os.kill(parent, signal.SIGALRM)); n = near.send(data); near.close(); print(0 < n < len(data) and far.makefile('rb').read() == data[:n])": "True",
	} {
		bothWays(t, f, "", func(_ *testing.T, f fixture, spec Spec) {
			spec.Argv = []string{"python3", "-c", disturbed + program}
			f.expect(spec, want)
		})
	}
}

const cutReceipt = "far.send(b'a'); disturb(int, lambda: far.send(b'b')); print(near.recvmsg(2, 0, socket.MSG_WAITALL)[0])"

func TestAnOrdinaryStepIsWokenByNoIgnoredSignal(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{})
	spec := f.shell("")
	spec.Argv = []string{"python3", "-c", disturbed + cutReceipt}
	f.expect(spec, "b'ab'")
}

func TestAnObservedStepIsWokenByNoIgnoredSignal(t *testing.T) {
	testkit.KnownBug(t, "cut-transfers", "b'a'")
	testkit.Need(t, "python3")
	if runtime.GOARCH != "amd64" {
		t.Skip("nothing is put under ptrace here")
	}
	f := start(t, Config{})
	spec := f.shell("")
	spec.Argv, spec.Observe = []string{"python3", "-c", disturbed + cutReceipt}, new(tracer.Report)
	f.expect(spec, "b'ab'")
}

// siblingWrites has a thread write while children end, for as many rounds as its argument says or until a write is short.
// It prints whether one was.
const siblingWrites = `
import os, signal, subprocess, sys, threading
signal.signal(signal.SIGALRM, print)
counts = {200000}
for i in range(int(sys.argv[1])):
    (r, w), (far, near) = os.pipe(), os.pipe()
    children = [subprocess.Popen(["cat"], stdin=r) for i in range(40)]
    thread = threading.Thread(target=lambda: (counts.add(os.write(near, bytes(200000))), os.close(near)))
    thread.start()
    os.read(far, 1); os.close(w)
    for child in children: child.wait()
    while os.read(far, 1 << 16): pass
    thread.join()
    if len(counts) > 1: break
print("cut short" if len(counts) > 1 else "whole")`

func TestASignalThatAnotherThreadTakesCutsNoOrdinaryWriteShort(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{})
	spec := f.shell("")
	spec.Argv = []string{"python3", "-c", siblingWrites, "25"}
	f.expect(spec, "whole")
}

func TestASignalThatAnotherThreadTakesCutsNoObservedWriteShort(t *testing.T) {
	testkit.KnownBug(t, "cut-transfers", "a write was cut short")
	testkit.Need(t, "python3")
	f := start(t, Config{})
	spec := f.shell("")
	spec.Argv, spec.Observe = []string{"python3", "-c", siblingWrites, "300"}, new(tracer.Report)
	if exit, output := f.run(spec); !exit.Success() || output != "whole" {
		t.Fatalf("it %v, and says that a write was %s", exit, output)
	}
	t.Skip("the bug takes a race, so a run without it proves nothing")
}
