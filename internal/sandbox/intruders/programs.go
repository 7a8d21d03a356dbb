package intruders

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"
)

// A layout has the offsets that lead from a task to its parent, and to
// task->thread_pid->numbers[level].ns->ns.inum, which names its PID namespace.
type layout struct{ parent, pid, level, numbers, numberBytes, number, namespace, inode int32 }

func readLayout() (layout, error) {
	kernel, err := btf.LoadKernelSpec()
	if err != nil {
		return layout{}, err
	}
	member := func(structure, name string) (offset, structureBytes int32) {
		var s *btf.Struct
		if kernel.TypeByName(structure, &s) == nil {
			if offset, found := find(s.Members, name); found {
				return offset, int32(s.Size)
			}
		}
		err = errors.Join(err, fmt.Errorf("no struct %s has a member %s", structure, name))
		return 0, 0
	}
	at := func(structure, name string) int32 {
		offset, _ := member(structure, name)
		return offset
	}
	l := layout{
		parent: at("task_struct", "parent"), pid: at("task_struct", "thread_pid"),
		level: at("pid", "level"), numbers: at("pid", "numbers"), number: at("upid", "nr"),
		inode: at("pid_namespace", "ns") + at("ns_common", "inum"),
	}
	l.namespace, l.numberBytes = member("upid", "ns")
	return l, err
}

// find also searches the members that have no name.
func find(members []btf.Member, name string) (offset int32, found bool) {
	for _, m := range members {
		var inner []btf.Member
		switch t := m.Type.(type) {
		case *btf.Struct:
			inner = t.Members
		case *btf.Union:
			inner = t.Members
		}
		if found = m.Name == name; m.Name == "" {
			offset, found = find(inner, name)
		}
		if found {
			return int32(m.Offset.Bytes()) + offset, true
		}
	}
	return 0, false
}

// Calls leave these registers alone.
const (
	arguments = asm.R6 // the tracepoint's
	theRow    = asm.R7 // of the step
	task      = asm.R8 // and then its namespace
	spare     = asm.R9
)

// Places on the stack.
const word, key = -8, -16

type code = asm.Instructions

// programs returns the code for each tracepoint.
func (l layout) programs(table *ebpf.Map) map[string]code {
	const taskTraced = 8
	const signalAt, heldAt = int16(unsafe.Offsetof(row{}.Signal)), int16(unsafe.Offsetof(row{}.Held))
	begin := code{asm.Mov.Reg(arguments, asm.R1)}
	end := code{asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return()}
	current := code{asm.FnGetCurrentTask.Call(), asm.Mov.Reg(task, asm.R0)}
	return map[string]code{
		// Its arguments are the signal, its siginfo, the receiver, whether that is a group, and the result.
		"signal_generate": slices.Concat(begin,
			code{argument(task, 2)}, l.findRow(table), fromAProcess(), current, l.isOutside(),
			code{argument(asm.R0, 0), asm.StoreMem(theRow, signalAt, asm.R0, asm.Word)}, end),
		// The kernel kills for memory in the name of whoever asked for some, which may be the step itself.
		"mark_victim": slices.Concat(begin,
			current, l.findRow(table), code{asm.StoreImm(theRow, signalAt, int64(unix.SIGKILL), asm.Word)}, end),
		// Its arguments are whether it preempts, the last task, the next one, and the last one's state.
		"sched_switch": slices.Concat(begin,
			code{argument(asm.R0, 3), asm.And.Imm(asm.R0, taskTraced), asm.JEq.Imm(asm.R0, 0, "end")},
			code{argument(task, 1)}, l.findRow(table),
			code{argument(task, 1)}, read(task, task, l.parent, asm.DWord), l.isOutside(),
			code{asm.StoreImm(theRow, heldAt, 1, asm.Word)}, end),
	}
}

// fromAProcess ends the program unless a signal has an effect, and the running task is its sender.
// One that a timer or a terminal raises comes in the name of any task that happens to run.
func fromAProcess() code {
	const noInfo, fromKernel, ignored, codeAt = 0, 1, 1, 8
	const byKill, bySigqueue, byTgkill = 0, -1, -6
	c := code{argument(asm.R0, 4), asm.JEq.Imm32(asm.R0, ignored, "end"), argument(asm.R0, 0)}
	for _, news := range []unix.Signal{unix.SIGCHLD, unix.SIGCONT, unix.SIGURG, unix.SIGWINCH} {
		c = append(c, asm.JEq.Imm32(asm.R0, int32(news), "end"))
	}
	described := read(spare, spare, codeAt, asm.Word)
	described[0] = described[0].WithSymbol("described")
	return slices.Concat(c, code{
		argument(spare, 1),
		asm.JEq.Imm(spare, noInfo, "sent"),
		asm.JNE.Imm(spare, fromKernel, "described"),
		asm.JEq.Imm32(asm.R0, int32(unix.SIGKILL), "sent"), // for memory, or for a debugger
		asm.JEq.Imm32(asm.R0, int32(unix.SIGSTOP), "sent"),
		asm.Ja.Label("end"),
	}, described, code{
		asm.JEq.Imm32(spare, byKill, "sent"),
		asm.JEq.Imm32(spare, bySigqueue, "sent"),
		asm.JNE.Imm32(spare, byTgkill, "end"),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("sent"),
	})
}

// findRow ends the program unless task belongs to a step. Its init does not: the supervisor wakes that, or sees it die.
func (l layout) findRow(table *ebpf.Map) code {
	return append(l.toNamespace(),
		asm.JEq.Imm(spare, 1, "end"),
		asm.StoreMem(asm.RFP, key, task, asm.Word),
		asm.LoadMapPtr(asm.R1, table.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, key),
		asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "end"), asm.Mov.Reg(theRow, asm.R0))
}

// isOutside ends the program if task belongs to the row's step, or to its supervisor.
func (l layout) isOutside() code {
	return append(l.toNamespace(),
		asm.LoadMem(asm.R0, asm.RFP, key, asm.Word), asm.JEq.Reg(asm.R0, task, "end"),
		asm.LoadMem(asm.R0, theRow, int16(unsafe.Offsetof(row{}.Friend)), asm.Word), asm.JEq.Reg(asm.R0, task, "end"))
}

// toNamespace also leaves in spare the id that the task has there.
func (l layout) toNamespace() code {
	return slices.Concat(
		read(task, task, l.pid, asm.DWord), read(spare, task, l.level, asm.Word),
		code{asm.Mul.Imm(spare, l.numberBytes), asm.Add.Reg(task, spare)},
		read(spare, task, l.numbers+l.number, asm.Word),
		read(task, task, l.numbers+l.namespace, asm.DWord), read(task, task, l.inode, asm.Word))
}

func argument(into asm.Register, index int16) asm.Instruction {
	return asm.LoadMem(into, arguments, 8*index, asm.DWord)
}

// read loads from the kernel's memory. A bad address gives zero.
func read(into, from asm.Register, offset int32, size asm.Size) code {
	return code{
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, word), asm.Mov.Imm(asm.R2, int32(size.Sizeof())),
		asm.Mov.Reg(asm.R3, from), asm.Add.Imm(asm.R3, offset),
		asm.FnProbeReadKernel.Call(), asm.LoadMem(into, asm.RFP, word, size),
	}
}
