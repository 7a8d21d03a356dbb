package intruders

import (
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
)

type layout struct{ bpf.Layout }

type code = asm.Instructions

const resultAt, firstArgumentAt, numberAt = 80, 112, 120 // in x86-64's struct pt_regs

// programs returns the code for each tracepoint.
func (l layout) programs(table *ebpf.Map) map[string]code {
	const taskTraced = 8
	const signalAt, heldAt = int16(unsafe.Offsetof(row{}.Signal)), int16(unsafe.Offsetof(row{}.Held))
	const sysinfoFailedAt = int16(unsafe.Offsetof(row{}.SysinfoFailed))
	begin := code{asm.Mov.Reg(bpf.Arguments, asm.R1)}
	end := code{asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return()}
	current := code{asm.FnGetCurrentTask.Call(), asm.Mov.Reg(bpf.Task, asm.R0)}
	return map[string]code{
		// Its arguments are the signal, its siginfo, the receiver, whether that is a group, and the result.
		"signal_generate": slices.Concat(begin,
			code{bpf.Argument(bpf.Task, 2)}, l.FindRow(table), fromAProcess(), current, l.isOutside(),
			code{bpf.Argument(asm.R0, 0), asm.StoreMem(bpf.Row, signalAt, asm.R0, asm.Word)}, end),
		// Its arguments are the signal, its siginfo, and its struct sigaction.
		"signal_deliver": slices.Concat(begin,
			failsSysinfo(), current, l.FindRow(table), code{asm.StoreImm(bpf.Row, sysinfoFailedAt, 1, asm.Word)}, end),
		// The kernel kills for memory in the name of whoever asked for some, which may be the step itself.
		"mark_victim": slices.Concat(begin,
			current, l.FindRow(table), code{asm.StoreImm(bpf.Row, signalAt, int64(unix.SIGKILL), asm.Word)}, end),
		// Its arguments are whether it preempts, the last task, the next one, and the last one's state.
		"sched_switch": slices.Concat(begin, l.fallsAsleep(table),
			code{bpf.Argument(asm.R0, 3), asm.And.Imm(asm.R0, taskTraced), asm.JEq.Imm(asm.R0, 0, "end")},
			code{bpf.Argument(bpf.Task, 1)}, l.FindRow(table),
			code{bpf.Argument(bpf.Task, 1)}, bpf.Read(bpf.Task, bpf.Task, l.Parent, asm.DWord), l.isOutside(),
			code{asm.StoreImm(bpf.Row, heldAt, 1, asm.Word)}, end),
		// Its argument is the task, which still has the state of its sleep.
		"sched_waking": slices.Concat(begin, l.wakes(table), end),
	}
}

// fromAProcess ends the program unless a signal has an effect, and the running task is its sender.
// One that a timer or a terminal raises comes in the name of any task that happens to run.
func fromAProcess() code {
	const noInfo, fromKernel, ignored, codeAt = 0, 1, 1, 8
	const byKill, bySigqueue, byTgkill = 0, -1, -6
	c := code{bpf.Argument(asm.R0, 4), asm.JEq.Imm32(asm.R0, ignored, "end"), bpf.Argument(asm.R0, 0)}
	for _, news := range []unix.Signal{unix.SIGCHLD, unix.SIGCONT, unix.SIGURG, unix.SIGWINCH} {
		c = append(c, asm.JEq.Imm32(asm.R0, int32(news), "end"))
	}
	described := bpf.Read(bpf.Spare, bpf.Spare, codeAt, asm.Word)
	described[0] = described[0].WithSymbol("described")
	return slices.Concat(c, code{
		bpf.Argument(bpf.Spare, 1),
		asm.JEq.Imm(bpf.Spare, noInfo, "sent"),
		asm.JNE.Imm(bpf.Spare, fromKernel, "described"),
		asm.JEq.Imm32(asm.R0, int32(unix.SIGKILL), "sent"), // for memory, or for a debugger
		asm.JEq.Imm32(asm.R0, int32(unix.SIGSTOP), "sent"),
		asm.Ja.Label("end"),
	}, described, code{
		asm.JEq.Imm32(bpf.Spare, byKill, "sent"),
		asm.JEq.Imm32(bpf.Spare, bySigqueue, "sent"),
		asm.JNE.Imm32(bpf.Spare, byTgkill, "end"),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("sent"),
	})
}

// failsSysinfo ends the program unless a signal has interrupted that call, and its handler does not restart it.
func failsSysinfo() code {
	const handlerAt, flagsAt = 0, 8
	const restartIfAsked, ignore, restart = -512, 1, 0x10000000 // -ERESTARTSYS, SIG_IGN and SA_RESTART
	return slices.Concat(
		code{asm.FnGetCurrentTaskBtf.Call(), asm.Mov.Reg(asm.R1, asm.R0), asm.FnTaskPtRegs.Call()},
		code{asm.LoadMem(asm.R1, asm.R0, numberAt, asm.DWord), asm.JNE.Imm(asm.R1, unix.SYS_SYSINFO, "end")},
		code{asm.LoadMem(asm.R1, asm.R0, resultAt, asm.DWord), asm.JNE.Imm(asm.R1, restartIfAsked, "end")},
		code{bpf.Argument(bpf.Spare, 2)},
		bpf.Read(asm.R0, bpf.Spare, handlerAt, asm.DWord), code{asm.JLE.Imm(asm.R0, ignore, "end")},
		bpf.Read(asm.R0, bpf.Spare, flagsAt, asm.DWord), code{asm.JSet.Imm(asm.R0, restart, "end")})
}

// isOutside ends the program if task belongs to the row's step, or to its supervisor.
func (l layout) isOutside() code {
	return append(l.ToNamespace(),
		asm.LoadMem(asm.R0, asm.RFP, bpf.Key, asm.Word), asm.JEq.Reg(asm.R0, bpf.Task, "end"),
		asm.LoadMem(asm.R0, bpf.Row, int16(unsafe.Offsetof(row{}.Friend)), asm.Word),
		asm.JEq.Reg(asm.R0, bpf.Task, "end"))
}
