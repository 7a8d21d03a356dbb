package tracer

import (
	"encoding/binary"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A signal interrupts a held call that Trace has not yet received, even with WAIT_KILLABLE_RECV.
// If its handler lacks SA_RESTART, as dash's for SIGCHLD does, the call fails with EINTR, and
// `test -f` denies that a file exists. So a process that sets such a handler is shielded: it and
// its offspring are under ptrace until they exec, stop only for signals and forks, and repeat the call.

// unshielded are the signals that a thread brings on itself, and those that ask for its end.
// Most programs that handle only these can thus still be debugged, as LeakSanitizer needs.
var unshielded = []unix.Signal{
	unix.SIGSEGV, unix.SIGBUS, unix.SIGFPE, unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGSYS, unix.SIGPIPE, unix.SIGXFSZ,
	unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGXCPU,
}

func isWatched(c *call) bool { return c.form != 0 }

// uninterruptible tells the held calls from which programs expect no EINTR.
func (c *call) uninterruptible() bool {
	return c.form != 0 && c.form != messaging && c.form != messagingMany && (c.form != addressing || c.kind == Create)
}

// examineHandler looks at a held rt_sigaction.
func (t *trace) examineHandler() {
	const ignore, restart = 1, 0x10000000 // SIG_IGN and SA_RESTART
	if !canMend || t.unshielded || slices.Contains(unshielded, unix.Signal(t.argument(1))) {
		return
	}
	var action [16]byte
	if !t.read(t.argument(2), action[:]) {
		return
	}
	handler, flags := binary.NativeEndian.Uint64(action[:]), binary.NativeEndian.Uint64(action[8:])
	if t.now.architecture == narrowArchitecture {
		handler, flags = uint64(uint32(handler)), handler>>32
	}
	if handler > ignore && flags&restart == 0 {
		thread, seized := int(t.now.thread), make(chan struct{})
		t.shields.Go(func() { t.shield(thread, seized) })
		<-seized
	}
}

// examineDebugger makes way for a watched process that would trace another, as LeakSanitizer does.
func (t *trace) examineDebugger() {
	if t.watcher != nil {
		t.dropShields()
	}
}

// dropShields returns once no process is under a shield, and sets none from then on.
func (t *trace) dropShields() {
	if !t.unshielded {
		t.unshielded = true
		close(t.drop)
		t.shields.Wait()
	}
}

// shield serves the process of a thread, and returns when nothing is left to shield.
func (t *trace) shield(thread int, seized chan<- struct{}) {
	if t.watcher == nil {
		runtime.LockOSThread() // a tracer is a thread
		defer runtime.UnlockOSThread()
		t.serveShield(thread, seized, 0, nil)
		return
	}
	// Only the end of a thread frees all that it traces at once, so this one must be able to hear of t.drop.
	stops := make(chan os.Signal, 1)
	signal.Notify(stops, unix.SIGCHLD)
	defer signal.Stop(stops)
	onDoomedThread(func() {
		t.serveShield(thread, seized, unix.WNOHANG, func() bool {
			select {
			case <-stops:
				return true
			case <-t.drop:
				return false
			}
		})
	})
}

// ignores reports whether a signal, which may be zero, would not have reached a thread but for ptrace.
// SIGPIPE and SIGXFSZ do not count, since they follow the end of the thread's own call.
func ignores(thread int, signal unix.Signal) bool {
	if signal == 0 || signal == unix.SIGPIPE || signal == unix.SIGXFSZ {
		return false
	}
	byDefault := signal == unix.SIGCHLD || signal == unix.SIGURG || signal == unix.SIGWINCH || signal == unix.SIGCONT
	return byDefault && !hasSignal(thread, "SigCgt", signal) || hasSignal(thread, "SigIgn", signal)
}

// hasSignal looks at one of the sets in a thread's status.
func hasSignal(thread int, set string, signal unix.Signal) bool {
	signals, _ := strconv.ParseUint(readProc(thread, "status").last(set), 16, 64)
	return signals>>(signal-1)&1 != 0
}

// onDoomedThread calls do on a thread of its own, and returns once the kernel is done with that.
func onDoomedThread(do func()) {
	ended := make(chan int)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // Go never ends the first thread
			defer runtime.UnlockOSThread()
			onDoomedThread(do)
			close(ended)
			return
		}
		do()
		ended <- unix.Gettid()
	}()
	for thread := <-ended; thread != 0 && unix.Tgkill(unix.Getpid(), thread, 0) == nil; { // no event tells of a thread's end
		time.Sleep(50 * time.Microsecond)
	}
}

// serveShield calls await whenever it would block with WNOHANG among its options, and ends if that says false.
func (t *trace) serveShield(thread int, seized chan<- struct{}, options int, await func() bool) {
	threaded := false
	if seize(thread) { // or else it has a shield already
		others, _ := os.ReadDir("/proc/" + strconv.Itoa(thread) + "/task") // fails if it has been killed
		for _, other := range others {
			if id, err := strconv.Atoi(other.Name()); err == nil && id != thread {
				seize(id)
				threaded = true
			}
		}
	}
	close(seized)
	cut, woken := transfers{}, newWakeUps()
	// These options match all that this thread traces, and no child of the caller that ends with SIGCHLD.
	options |= unix.WCLONE | unix.WNOTHREAD
	defer t.activity.served()
	for ; ; t.activity.served() {
		// The Activity must show a stop before the kernel ceases to. An error comes again below.
		for unix.Waitid(unix.P_ALL, 0, nil, unix.WEXITED|unix.WNOWAIT|options, nil) == unix.EINTR {
		}
		t.activity.takeStop()
		var status unix.WaitStatus
		stopped, err := unix.Wait4(-1, &status, options, nil)
		switch {
		case err == unix.EINTR:
		case err != nil:
			return
		case stopped == 0 && !await():
			cut.abandon()
			return
		case !status.Stopped():
			delete(cut, stopped)
		default:
			threaded = threaded || status>>16 == unix.PTRACE_EVENT_CLONE
			// The kernel may wake one thread for a signal, and let another take it. The first then never stops.
			alone := !threaded || woken.noteStop(stopped, status)
			signal := pendingSignal(status)
			if signal != 0 && (!alone || endsUnmendable(stopped)) && ignores(stopped, signal) { // which is slow
				t.woken.Store(true)
			}
			// An exec ends its handlers. And its parent could not reap it at once if it died under ptrace, although a pidfd would say so.
			cut.resume(stopped, status, isWatched, status>>16 == unix.PTRACE_EVENT_EXEC || status>>16 == unix.PTRACE_EVENT_EXIT)
		}
	}
}
