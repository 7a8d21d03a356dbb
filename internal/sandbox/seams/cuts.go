package seams

// A call ends early only if its thread is flagged as having a signal to take. Only the thread itself clears that flag,
// and only after the call has returned, even if another thread has taken the signal by then.

import (
	"slices"
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
)

// pendingFlags has TIF_SIGPENDING, which is one or the other by the kernel's version. No type tells which, so a run
// must also show a call that was interrupted with one of them set.
const pendingFlags = 1<<1 | 1<<2

const cutAt, flaggedAt = int16(unsafe.Offsetof(row{}.Cut)), int16(unsafe.Offsetof(row{}.Flagged))

// whole lists common calls whose success is never a part of what they were asked for.
var whole = []int32{
	unix.SYS_CLONE, unix.SYS_CLONE3, unix.SYS_WAIT4, unix.SYS_MMAP, unix.SYS_BRK, unix.SYS_FUTEX, unix.SYS_OPENAT,
	unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_FCNTL, unix.SYS_LSEEK, unix.SYS_PPOLL, sysPoll, sysVfork,
}

const sysPoll, sysVfork = 7, 58 // which arm64 lacks

// cuts notes whether a signal may have ended the call early, and goes on at "uncut".
func cuts(l bpf.Layout) code {
	const restarts = -512 // and the few below it: the kernel makes the call again, unless a handler of the step's runs
	c := code{
		load(asm.R3, bpf.Task, l.ThreadFlags), asm.And.Imm(asm.R3, pendingFlags),
		load(asm.R1, registers, number), load(asm.R2, registers, result),
		asm.JSLT.Imm(asm.R1, 0, "uncut"), // it is the return from a handler
		asm.JSGT.Imm(asm.R2, restarts, "returned"),
		asm.JEq.Imm(asm.R3, 0, "cut"), asm.StoreImm(bpf.Row, flaggedAt, 1, asm.Word), asm.Ja.Label("uncut"),
		asm.JEq.Imm(asm.R2, -int32(unix.EINTR), "cut").WithSymbol("returned"),
		asm.JEq.Imm(asm.R3, 0, "uncut"), asm.JSLE.Imm(asm.R2, 0, "uncut"),
	}
	for _, call := range whole {
		c = append(c, asm.JEq.Imm32(asm.R1, call, "uncut"))
	}
	return slices.Concat(c, code{
		load(asm.R3, registers, third), asm.JNE.Reg(asm.R2, asm.R3, "cut"),
		asm.JEq.Imm32(asm.R1, unix.SYS_READ, "uncut"), asm.JEq.Imm32(asm.R1, unix.SYS_WRITE, "uncut"),
		asm.StoreImm(bpf.Row, cutAt, 1, asm.Word).WithSymbol("cut"), label("uncut"),
	})
}
