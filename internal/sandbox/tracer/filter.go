package tracer

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// Pass, in the upper half of sendmsg's flags, lets that call by. That is how the listener leaves the step.
// See unseen.go for its other uses.
const Pass = 0x71756172

// Filter returns the seccomp program for Trace. Another filter must keep out foreign architectures.
// Calls that are newer than this package fail with ENOSYS, since they may take paths.
var Filter = sync.OnceValue(func() []unix.SockFilter { return nativeFilter(absent, verdict) })

var (
	allow, hold = answer(unix.SECCOMP_RET_ALLOW), answer(unix.SECCOMP_RET_USER_NOTIF)
	absent      = answer(unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS))
)

const equal = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K

// WatchFilter returns the seccomp program for Watch. It lets every program run, and holds the calls that it does not know.
func WatchFilter() []unix.SockFilter {
	const architecture = 4 // its offset in struct seccomp_data
	foreign := []unix.SockFilter{{Code: equal, K: narrowArchitecture, Jt: 1}, hold, load(0)}
	for number := range narrowCalls {
		foreign = append(foreign, unix.SockFilter{Code: equal, K: number, Jf: 1}, hold)
	}
	foreign = append(foreign, allow)
	return slices.Concat([]unix.SockFilter{load(architecture), {Code: equal, K: nativeArchitecture, Jt: uint8(len(foreign))}},
		foreign, nativeFilter(hold, watchVerdict))
}

func nativeFilter(unknown unix.SockFilter, verdict func(number uint32) []unix.SockFilter) []unix.SockFilter {
	var spans []span
	for number := range uint32(newestCall + 1) {
		if code := verdict(number); number == 0 || !slices.Equal(code, spans[len(spans)-1].code) {
			spans = append(spans, span{number, code})
		}
	}
	spans = append(spans, span{newestCall + 1, []unix.SockFilter{unknown}})
	return append([]unix.SockFilter{load(0)}, search(spans)...)
}

// A span is a run of call numbers that share a verdict.
type span struct {
	first uint32
	code  []unix.SockFilter
}

// search bisects, since the kernel runs the filter for every number when it is installed.
func search(spans []span) []unix.SockFilter {
	if len(spans) == 1 {
		return spans[0].code
	}
	middle := len(spans) / 2
	lower := search(spans[:middle])
	if len(lower) > 255 {
		panic("the seccomp filter needs too long a jump")
	}
	skip := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: spans[middle].first, Jt: uint8(len(lower))}
	return slices.Concat([]unix.SockFilter{skip}, lower, search(spans[middle:]))
}

// low is the offset of an argument's lower half in struct seccomp_data, on a little-endian machine.
func low(a argument) uint32 { return 16 + 8*uint32(a-1) }

func verdict(number uint32) []unix.SockFilter {
	switch c := calls[number]; {
	case number == unix.SYS_IO_URING_SETUP: // a ring opens files unseen, and programs do without one
		return []unix.SockFilter{absent}
	case c.form == 0:
		return []unix.SockFilter{allow}
	case c.pass != 0:
		return []unix.SockFilter{load(low(c.pass) + 4), {Code: equal, K: Pass, Jf: 1}, allow, hold}
	case c.form == handling:
		return slices.Concat(allowUnshielded(), holdUnlessNull(c.needs))
	case c.needs != 0:
		return holdUnlessNull(c.needs)
	default:
		return []unix.SockFilter{hold}
	}
}

func holdUnlessNull(a argument) []unix.SockFilter {
	return []unix.SockFilter{load(low(a)), {Code: equal, Jf: 3}, load(low(a) + 4), {Code: equal, Jf: 1}, allow, hold}
}

// allowUnshielded lets by the handlers that examineHandler would. A compile sets 18 of them.
func allowUnshielded() []unix.SockFilter {
	var signals uint32
	for _, signal := range unshielded {
		signals |= 1 << signal
	}
	return []unix.SockFilter{
		load(low(1)), {Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: 32, Jt: 5},
		{Code: unix.BPF_MISC | unix.BPF_TAX}, {Code: unix.BPF_LD | unix.BPF_IMM, K: 1},
		{Code: unix.BPF_ALU | unix.BPF_LSH | unix.BPF_X},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: signals, Jf: 1}, allow,
	}
}

func load(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

func answer(action uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action}
}
