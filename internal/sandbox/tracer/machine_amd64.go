package tracer

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/lookups"
)

// oldCalls are those that newer architectures do without.
var oldCalls = map[int]call{
	unix.SYS_OPEN:      {form: opening, path: 1, flags: 2},
	unix.SYS_CREAT:     altering.with(Overwrite).rewriting(),
	unix.SYS_STAT:      following.with(Stat).only(AtStatus),
	unix.SYS_ACCESS:    following.only(AtKind),
	unix.SYS_CHMOD:     altering,
	unix.SYS_CHOWN:     altering,
	unix.SYS_UTIME:     altering.rewriting(),
	unix.SYS_UTIMES:    altering.rewriting(),
	unix.SYS_FUTIMESAT: alteringAt.rewriting(),
	unix.SYS_LSTAT:     notFollowing.with(Stat).only(AtStatus),
	unix.SYS_LCHOWN:    notFollowing.with(Write),
	unix.SYS_READLINK:  {form: plain, kind: Look, path: 1, glance: AtKind},
	unix.SYS_GETDENTS:  {form: listing, dir: 1},
	unix.SYS_MKDIR:     {form: plain, kind: Create, path: 1},
	unix.SYS_MKNOD:     {form: plain, kind: Create, path: 1},
	unix.SYS_UNLINK:    {form: unlinking, path: 1},
	unix.SYS_RMDIR:     {form: removingDir, path: 1},
	unix.SYS_SYMLINK:   {form: linking, other: 1, path: 2},
	unix.SYS_LINK:      {form: hardLinking, path: 1, other: 2},
	unix.SYS_RENAME:    {form: renaming, path: 1, other: 2},
	unix.SYS_USELIB:    {form: obscure},
}

const nativeArchitecture, narrowArchitecture = unix.AUDIT_ARCH_X86_64, unix.AUDIT_ARCH_I386

// narrowCalls gives, for each call of a 32-bit program that must be held, a native one with the same paths and flags.
// Those of sockets, mounts and the rest have none, and so make a report unsure.
var narrowCalls = map[uint32]uint32{
	5: unix.SYS_OPEN, 8: unix.SYS_CREAT, 9: unix.SYS_LINK, 10: unix.SYS_UNLINK, 11: unix.SYS_EXECVE, 12: unix.SYS_CHDIR, 14: unix.SYS_MKNOD,
	15: unix.SYS_CHMOD, 16: unix.SYS_LCHOWN, 18: unix.SYS_STAT, 26: unix.SYS_PTRACE, 30: unix.SYS_UTIME, 33: unix.SYS_ACCESS, 38: unix.SYS_RENAME,
	39: unix.SYS_MKDIR, 40: unix.SYS_RMDIR, 83: unix.SYS_SYMLINK, 84: unix.SYS_LSTAT, 85: unix.SYS_READLINK, 89: unix.SYS_GETDENTS,
	92: unix.SYS_TRUNCATE, 94: unix.SYS_FCHMOD, 99: unix.SYS_STATFS, 106: unix.SYS_STAT, 107: unix.SYS_LSTAT, 133: unix.SYS_FCHDIR, 141: unix.SYS_GETDENTS,
	174: unix.SYS_RT_SIGACTION, 182: unix.SYS_CHOWN, 193: unix.SYS_TRUNCATE, 195: unix.SYS_STAT, 196: unix.SYS_LSTAT, 198: unix.SYS_LCHOWN,
	212: unix.SYS_CHOWN, 220: unix.SYS_GETDENTS64, 229: unix.SYS_GETXATTR, 230: unix.SYS_LGETXATTR, 268: unix.SYS_STATFS, 271: unix.SYS_UTIMES,
	295: unix.SYS_OPENAT, 296: unix.SYS_MKDIRAT, 297: unix.SYS_MKNODAT, 298: unix.SYS_FCHOWNAT, 299: unix.SYS_FUTIMESAT, 300: unix.SYS_NEWFSTATAT,
	301: unix.SYS_UNLINKAT, 302: unix.SYS_RENAMEAT, 303: unix.SYS_LINKAT, 304: unix.SYS_SYMLINKAT, 305: unix.SYS_READLINKAT, 306: unix.SYS_FCHMODAT,
	307: unix.SYS_FACCESSAT, 320: unix.SYS_UTIMENSAT, 353: unix.SYS_RENAMEAT2, 358: unix.SYS_EXECVEAT, 383: unix.SYS_STATX, 412: unix.SYS_UTIMENSAT,
	437: unix.SYS_OPENAT2, 439: unix.SYS_FACCESSAT2, 452: unix.SYS_FCHMODAT2,
	95: unix.SYS_FCHOWN, 207: unix.SYS_FCHOWN, 226: unix.SYS_SETXATTR, 227: unix.SYS_LSETXATTR, 228: unix.SYS_FSETXATTR,
	235: unix.SYS_REMOVEXATTR, 236: unix.SYS_LREMOVEXATTR, 237: unix.SYS_FREMOVEXATTR,
	21: unknownCall, 61: unknownCall, 102: unknownCall, 217: unknownCall, 342: unknownCall, 359: unknownCall, 360: unknownCall,
	425: unknownCall,
}

// canMend says that a tracer can undo what a signal does to a call. Nothing is put under ptrace without that.
const canMend = true

// narrowSegment holds the code of a 32-bit program.
const narrowSegment = 0x23

// restartCall has a thread that is about to take a signal repeat the call that this interrupted, if only the filter made that wait.
// So too if it has no handler: only under ptrace does such a signal interrupt anything. It fails only if the thread has been killed.
func restartCall(thread int, held func(*call) bool) {
	var registers unix.PtraceRegs
	if unix.PtraceGetRegs(thread, &registers) != nil {
		return
	}
	number, known := uint32(registers.Orig_rax), true
	if registers.Cs == narrowSegment {
		number, known = narrowCalls[number]
	}
	switch errno := -int64(registers.Rax); {
	case !known || number > newestCall:
		return
	case errno == restartIfAsked && held(&calls[number]) && calls[number].uninterruptible(),
		errno == restartIfAsked && (number == unix.SYS_SYSINFO || isBriefSender(number, uint32(registers.Rsi))):
		registers.Rax = 1<<64 - restartAlways
	case errno == int64(unix.EINTR) && number != unix.SYS_CLOSE:
		registers.Rax = 1<<64 - restartIfUnhandled
	default:
		return
	}
	_ = unix.PtraceSetRegs(thread, &registers)
}

// logged are the calls that a LogFilter can let by. They are nearly all that a compiler makes.
var logged = []uint32{unix.SYS_READLINK, unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_ACCESS}

// answers has each of logged that writes to its caller's memory.
var answers = map[uint32]lookups.Form{
	unix.SYS_READLINK:   {Answer: 2, AnswerSize: 3},
	unix.SYS_NEWFSTATAT: {Answer: 3, AnswerBytes: int(unsafe.Sizeof(unix.Stat_t{}))},
}
