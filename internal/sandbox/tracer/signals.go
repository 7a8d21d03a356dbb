package tracer

// Without privileges, nothing tells who sent a signal. But a step that never asked for one did not send it.

import (
	"maps"
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// Signals is a set of them.
type Signals uint64

// AnySignal is the set of all.
const AnySignal = ^Signals(0)

// SignalSet leaves out numbers that are no signal's.
func SignalSet(signals ...unix.Signal) (set Signals) {
	for _, signal := range signals {
		if signal > 0 {
			set |= 1 << (signal - 1)
		}
	}
	return set
}

// Handled stands for an end through a signal's handler. No process dies of this signal.
var Handled = SignalSet(unix.SIGCHLD)

// Unasked are the signals that a step can bring on itself with no call of senders: by a fault, a timer or a limit.
var Unasked = SignalSet(unix.SIGSEGV, unix.SIGBUS, unix.SIGFPE, unix.SIGILL, unix.SIGTRAP, unix.SIGSYS,
	unix.SIGALRM, unix.SIGVTALRM, unix.SIGPROF, unix.SIGXFSZ, unix.SIGIO) | Handled

// A Toll counts processes by the signal that ends them, which is not Unasked.
type Toll map[Signals]int

// Add counts so many for each of some signals.
func (t *Toll) Add(signals Signals, processes int) {
	for rest := signals &^ Unasked; rest != 0; rest &= rest - 1 {
		if *t == nil {
			*t = Toll{}
		}
		(*t)[rest&-rest] += processes // the lowest
	}
}

// Beyond returns the signals for which t counts more than most does.
func (t Toll) Beyond(most Toll) (signals Signals) {
	for signal, processes := range t {
		if processes > most[signal] {
			signals |= signal
		}
	}
	return signals
}

// A sender is a call that sends a signal, or has the kernel send one later.
type sender struct {
	only   argument // if set, it is one only where this has one of values
	values []uint32
	signal argument // names it
	event  argument // points to a struct sigevent that names it, or is null
	limit  argument // points to a new struct rlimit, or is null
	others Signals
}

// terminalSignals can come from a terminal, once it has been unlocked.
var terminalSignals = SignalSet(unix.SIGHUP, unix.SIGINT, unix.SIGQUIT)

var processorLimits = []uint32{unix.RLIMIT_CPU, unix.RLIMIT_RTTIME}

var senders = map[uint32]sender{
	unix.SYS_KILL:              {signal: 2},
	unix.SYS_TKILL:             {signal: 2},
	unix.SYS_TGKILL:            {signal: 3},
	unix.SYS_RT_SIGQUEUEINFO:   {signal: 2},
	unix.SYS_RT_TGSIGQUEUEINFO: {signal: 3},
	unix.SYS_PIDFD_SEND_SIGNAL: {signal: 2},
	unix.SYS_PRCTL:             {only: 1, values: []uint32{unix.PR_SET_PDEATHSIG}, signal: 2},
	unix.SYS_FCNTL:             {only: 2, values: []uint32{unix.F_SETSIG}, signal: 3},
	unix.SYS_SETRLIMIT:         {only: 1, values: processorLimits, limit: 2},
	unix.SYS_PRLIMIT64:         {only: 2, values: processorLimits, limit: 3},
	unix.SYS_IOCTL:             {only: 2, values: []uint32{unix.TIOCSPTLCK}, others: terminalSignals},
	unix.SYS_TIMER_CREATE:      {event: 2},
	unix.SYS_MQ_NOTIFY:         {event: 2},
	unix.SYS_PTRACE:            {others: AnySignal},
}

// HoldSenders goes before a Filter or a LogFilter, and makes Conduct.Sent complete.
func HoldSenders() (program []unix.SockFilter) {
	for _, number := range slices.Sorted(maps.Keys(senders)) {
		s, code := senders[number], []unix.SockFilter{hold}
		if s.only != 0 {
			code = []unix.SockFilter{load(low(s.only))}
			for _, value := range s.values {
				code = append(code, unix.SockFilter{Code: equal, K: value, Jf: 1}, hold)
			}
		}
		program = slices.Concat(program, []unix.SockFilter{load(0), {Code: equal, K: number, Jf: uint8(len(code))}}, code)
	}
	return program
}

// isBriefSender reports whether a call is one of senders, and so cannot be interrupted unless it is held.
func isBriefSender(number, secondArgument uint32) bool {
	s, sends := senders[number]
	return sends && (s.only != 2 || slices.Contains(s.values, secondArgument))
}

func (t *trace) noteSender() {
	s := senders[t.now.number]
	sent := s.others | SignalSet(unix.Signal(int32(t.argument(s.signal))))
	if at := t.argument(s.event); at != 0 {
		sent |= t.readEvent(at)
	}
	if at := t.argument(s.limit); at != 0 {
		sent |= t.readLimit(at)
	}
	if sent&SignalSet(unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU) != 0 {
		sent |= SignalSet(unix.SIGHUP) // which a stopped group gets when it is orphaned
	}
	t.conduct.Sent |= sent
	t.conduct.Victims.Add(sent, t.victims(sent))
}

// victims returns how many processes the held call can end.
func (t *trace) victims(sent Signals) int {
	const many = math.MaxInt32
	if sent != SignalSet(unix.Signal(int32(t.argument(senders[t.now.number].signal)))) {
		return many
	}
	switch t.now.number {
	case unix.SYS_KILL, unix.SYS_TKILL, unix.SYS_TGKILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_RT_TGSIGQUEUEINFO:
		if int32(t.argument(1)) > 0 { // or else it names a group
			return 1
		}
	case unix.SYS_PIDFD_SEND_SIGNAL:
		if uint32(t.argument(4)) == 0 { // likewise
			return 1
		}
	}
	return many
}

// readLimit returns the signals that a limit on processor time can raise.
func (t *trace) readLimit(at uint64) Signals {
	var limit unix.Rlimit
	t.streak.end() // which may be another thread's
	if readValue(t, at, &limit) && limit.Cur == unix.RLIM_INFINITY {
		return 0
	}
	return SignalSet(unix.SIGXCPU, unix.SIGKILL)
}

// readEvent returns the signal of a struct sigevent.
func (t *trace) readEvent(at uint64) Signals {
	var event struct {
		_      uint64
		signal int32
	}
	t.streak.end() // which may be another thread's
	if !readValue(t, at, &event) {
		return AnySignal
	}
	return SignalSet(unix.Signal(event.signal))
}
