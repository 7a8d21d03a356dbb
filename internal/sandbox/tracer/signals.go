package tracer

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A signal names its sender, by an id that is zero for one outside the step. Only SIGKILL
// does not, so the filter holds each call that sends it, and the escort notes whom that dooms.

// idleSignals only pause a process, or tell it news.
var idleSignals = []unix.Signal{unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU, unix.SIGCONT, unix.SIGCHLD, unix.SIGURG, unix.SIGWINCH}

// A target is what kill takes, by the step's own ids: a process, a negated process group, or everyone.
type target int

const everyone target = -1

// noteSignal looks at the signal that a stopped thread is about to take.
func (e *escort) noteSignal(thread int, signal unix.Signal) {
	if signal != unix.SIGSTOP && slices.Contains(idleSignals, signal) {
		return
	}
	const user, queue, tkill = 0, -1, -6 // SI_USER, SI_QUEUE and SI_TKILL
	var info signalInfo
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(thread), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	switch outside := info.pid == 0; {
	case errno != 0 || info.code != user && info.code != queue && info.code != tkill:
	case outside && signal != unix.SIGSTOP:
		e.conduct.Intruder = signal
	case !outside && signal == unix.SIGSTOP && !e.Observed: // the sender may wait for the state T, and under ptrace it would be t
		e.leaving[thread] = true
	}
}

// wasKilled reports whether a thread is dying of SIGKILL.
func wasKilled(thread int) bool {
	const exitCode = 52 - 3 // its place in the line, after the name
	stat := string(readProc(thread, "stat"))
	fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
	return len(fields) > exitCode && fields[exitCode] == strconv.Itoa(int(unix.SIGKILL))
}

// noteKill looks whether it was the step that killed a thread.
func (e *escort) noteKill(thread int) {
	status := readProc(thread, "status")
	process, group := target(status.number("NStgid")), target(status.number("NSpgid"))
	if process == 0 || e.doomed[process] || e.doomed[-group] || e.doomed[everyone] {
		return
	}
	var time unix.Rlimit // the kernel kills at the hard limit, which only the step can have set
	if unix.Prlimit(thread, unix.RLIMIT_CPU, nil, &time) != nil || time.Max == unix.RLIM_INFINITY {
		e.conduct.Intruder = unix.SIGKILL
	}
}

// examineKill notes whom the held call is about to kill, or to leave to be killed with its parent or by a timer.
func (t *trace) examineKill(c *call) {
	if doomed := t.victim(c); doomed != 0 {
		t.escort.mutex.Lock()
		defer t.escort.mutex.Unlock()
		t.escort.doomed[doomed] = true
	}
}

// victim is zero for none.
func (t *trace) victim(c *call) target {
	caller, id := int(t.now.thread), int(int32(t.argument(c.victim)))
	switch {
	case c.form == orphaning && unix.Signal(t.argument(2)) != unix.SIGKILL, c.form == timing && !t.timerKills():
		return 0
	case c.form == orphaning, c.form == timing:
		return target(readProc(caller, "status").number("NStgid"))
	case c.form == killingByDescriptor:
		if id = readProc(caller, "fdinfo/"+strconv.Itoa(id)).number("NSpid"); id == 0 || uint32(t.argument(4)) != 0 {
			return everyone // it may name a directory of /proc, the caller itself or a group
		}
		return processOf(caller, max(id, 0)) // -1 is one that has gone
	case id > 0:
		return processOf(caller, id)
	case id == 0:
		return -target(readProc(caller, "status").number("NSpgid"))
	default:
		return target(id)
	}
}

// timerKills reads the struct sigevent of a held timer_create.
func (t *trace) timerKills() bool {
	var event [12]byte
	return t.read(t.argument(2), event[:]) && unix.Signal(binary.NativeEndian.Uint32(event[8:])) == unix.SIGKILL
}

// processOf takes the id that a thread has in the caller's step.
func processOf(caller, id int) target {
	if process := readProc(caller, "root/proc/"+strconv.Itoa(id)+"/status").number("Tgid"); process > 0 {
		return target(process)
	}
	return target(id)
}
