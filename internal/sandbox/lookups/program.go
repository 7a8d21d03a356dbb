package lookups

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
)

// A record has words of four bytes at these offsets. Then comes the path and, if that is relative, the names from the
// working directory upwards, each with its NUL. There is no text if any of it could not be read.
const stepAt, numberAt, argumentsAt, textAt = 0, 4, 8, 24

// A record gives up on a working directory that is deeper or longer than this.
const mostLevels, longestRecord = 48, textAt + unix.PathMax + 2048

const scratchBytes = longestRecord + unix.NAME_MAX + 1

// The offsets in x86-64's struct pt_regs, which is part of its ABI.
const numberRegister = 120

var argumentRegisters = [len(Call{}.Arguments)]int32{112, 104, 96, 56}

type code = asm.Instructions

// tables are the maps of a Log. The row of a step says whether one of its records was lost.
type tables struct{ steps, scratch, ring *ebpf.Map }

// assemble returns the program for the tracepoint sys_exit. By then the kernel has read the path, so that is in memory.
// But the call may have written its answer over it, and then it counts as unreadable.
// Every call of the machine runs it, so a few plain loads turn away all that are not under this supervisor.
func assemble(l bpf.Layout, supervisor uint32, t tables, calls map[uint32]Form) code {
	// Places on the stack, and registers, beyond those of package bpf.
	const path, zero, rootMount, rootDentry, mount, levels = -24, -32, -40, -48, -56, -64
	const answer, answerEnd = -72, -80
	const record, length, registers, dentry = bpf.Arguments, bpf.Spare, bpf.Spare, bpf.Task
	keep := func(at int16, from asm.Register) asm.Instruction { return asm.StoreMem(asm.RFP, at, from, asm.DWord) }
	recall := func(into asm.Register, at int16) asm.Instruction { return asm.LoadMem(into, asm.RFP, at, asm.DWord) }
	label := func(name string) asm.Instruction { return asm.Mov.Imm(asm.R0, 0).WithSymbol(name) }
	// The verifier allows a plain load only from a pointer whose type it has followed from the task.
	load := func(into, from asm.Register, offset int32) asm.Instruction {
		return asm.LoadMem(into, from, int16(offset), asm.DWord)
	}
	read := func(into, from asm.Register, offset int32) code { return bpf.Read(into, from, offset, asm.DWord) }
	var c code
	add := func(parts ...code) { c = append(c, slices.Concat(parts...)...) }

	// No process of a step can change the namespace of its children.
	add(code{
		asm.FnGetCurrentTaskBtf.Call(), load(asm.R1, asm.R0, l.Namespaces), load(asm.R1, asm.R1, l.ForChildren),
		load(asm.R2, asm.R1, l.Outer), asm.JEq.Imm(asm.R2, 0, "end"),
		asm.LoadMem(asm.R2, asm.R2, int16(l.Inode), asm.Word), asm.JNE.Imm32(asm.R2, int32(supervisor), "end"),
		load(asm.R2, asm.R1, l.Init), asm.JEq.Reg(asm.R2, asm.R0, "end"),
		asm.LoadMem(asm.R1, asm.R1, int16(l.Inode), asm.Word), asm.StoreMem(asm.RFP, bpf.Key, asm.R1, asm.Word),
		asm.Mov.Reg(bpf.Task, asm.R0), asm.Mov.Reg(asm.R1, asm.R0), asm.FnTaskPtRegs.Call(),
		asm.Mov.Reg(registers, asm.R0), load(asm.R1, registers, numberRegister),
	})
	numbers := slices.Sorted(maps.Keys(calls))
	for _, number := range numbers {
		add(code{asm.JEq.Imm32(asm.R1, int32(number), fmt.Sprint("call", number))})
	}
	add(code{asm.Mov.Imm(asm.R0, 0), asm.Ja.Label("end")})
	argument := func(into asm.Register, position, otherwise int) asm.Instruction {
		if position == 0 {
			return asm.Mov.Imm(into, int32(otherwise))
		}
		return load(into, registers, argumentRegisters[position-1])
	}
	for _, number := range numbers {
		form := calls[number]
		add(code{
			label(fmt.Sprint("call", number)), argument(asm.R0, form.Path, 0), keep(path, asm.R0),
			argument(asm.R0, form.Answer, 0), keep(answer, asm.R0),
			argument(asm.R1, form.AnswerSize, form.AnswerBytes), asm.Mov.Reg32(asm.R1, asm.R1), // it is an int
			asm.Add.Reg(asm.R0, asm.R1), keep(answerEnd, asm.R0), asm.Ja.Label("logged"),
		})
	}
	add(code{label("logged")}, bpf.LookUp(t.steps), code{
		asm.Mov.Imm(asm.R0, 0), keep(zero, asm.R0), keep(levels, asm.R0),
		asm.LoadMapPtr(asm.R1, t.scratch.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, zero),
		asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "lost"), asm.Mov.Reg(record, asm.R0),
		load(asm.R0, registers, numberRegister), asm.StoreMem(record, numberAt, asm.R0, asm.Word),
		asm.LoadMem(asm.R0, asm.RFP, bpf.Key, asm.Word), asm.StoreMem(record, stepAt, asm.R0, asm.Word),
	})
	for i, register := range argumentRegisters {
		add(code{load(asm.R0, registers, register), asm.StoreMem(record, int16(argumentsAt+4*i), asm.R0, asm.Word)})
	}

	// The path. The kernel looks up neither an empty one, whose length is 0 on older kernels, nor one too long.
	add(code{
		recall(asm.R3, path),
		asm.Mov.Reg(asm.R1, record), asm.Add.Imm(asm.R1, textAt), asm.Mov.Imm(asm.R2, unix.PathMax+1),
		asm.JEq.Imm(asm.R3, 0, "end"), asm.FnProbeReadUserStr.Call(),
		asm.JSLT.Imm(asm.R0, 0, "unreadable"),
		// An answer that starts within the path leaves the bytes before it, so what is there now reaches it too.
		recall(asm.R1, path), recall(asm.R2, answerEnd), asm.JGE.Reg(asm.R1, asm.R2, "intact"),
		recall(asm.R2, answer), asm.JGE.Reg(asm.R1, asm.R2, "unreadable"),
		asm.Add.Reg(asm.R1, asm.R0), asm.JGT.Reg(asm.R1, asm.R2, "unreadable"),
		asm.JLE.Imm(asm.R0, 1, "end").WithSymbol("intact"), asm.JGT.Imm(asm.R0, unix.PathMax, "end"),
		asm.Mov.Reg(length, asm.R0), asm.Add.Imm(length, textAt),
		asm.LoadMem(asm.R0, record, textAt, asm.Byte), asm.JEq.Imm(asm.R0, '/', "send"),
		load(bpf.Task, bpf.Task, l.FS),
	})

	// The working directory, as getcwd finds it.
	add(code{
		load(asm.R0, bpf.Task, l.Root+l.PathMount), keep(rootMount, asm.R0),
		load(asm.R0, bpf.Task, l.Root+l.PathDentry), keep(rootDentry, asm.R0),
	}, read(asm.R0, bpf.Task, l.Pwd+l.PathMount), code{keep(mount, asm.R0)},
		read(dentry, bpf.Task, l.Pwd+l.PathDentry), code{
			label("climb"), recall(asm.R0, levels), asm.JGE.Imm(asm.R0, mostLevels, "unreadable"),
			asm.Add.Imm(asm.R0, 1), keep(levels, asm.R0), asm.JGT.Imm(length, longestRecord, "unreadable"),
			recall(asm.R0, rootDentry), asm.JNE.Reg(asm.R0, dentry, "below"),
			recall(asm.R0, rootMount), recall(asm.R1, mount), asm.JEq.Reg(asm.R0, asm.R1, "send"),
			label("below"), recall(asm.R0, mount),
		}, read(asm.R0, asm.R0, l.MountRoot), code{asm.JNE.Reg(asm.R0, dentry, "named"), recall(asm.R0, mount)},
		read(dentry, asm.R0, l.MountPoint-l.VFSMount), code{recall(asm.R0, mount)},
		read(asm.R0, asm.R0, l.MountParent-l.VFSMount),
		code{asm.Add.Imm(asm.R0, l.VFSMount), keep(mount, asm.R0), asm.Ja.Label("climb"), label("named")},
		read(asm.R0, dentry, l.Hashed), code{asm.JEq.Imm(asm.R0, 0, "unreadable")}, // it has been deleted
		read(asm.R3, dentry, l.Name), code{
			asm.Mov.Reg(asm.R1, record), asm.Add.Reg(asm.R1, length), asm.Mov.Imm(asm.R2, unix.NAME_MAX+1),
			asm.FnProbeReadKernelStr.Call(), asm.JSLT.Imm(asm.R0, 1, "unreadable"), asm.Add.Reg(length, asm.R0),
		}, read(dentry, dentry, l.Above), code{asm.Ja.Label("climb")})

	return append(c,
		label("unreadable"), asm.Mov.Imm(length, textAt),
		label("send"), asm.LoadMapPtr(asm.R1, t.ring.FD()), asm.Mov.Reg(asm.R2, record), asm.Mov.Reg(asm.R3, length),
		asm.Mov.Imm(asm.R4, unix.BPF_RB_NO_WAKEUP), asm.FnRingbufOutput.Call(), asm.JEq.Imm(asm.R0, 0, "end"),
		label("lost"), asm.StoreImm(bpf.Row, 0, 1, asm.Word),
		label("end"), asm.Return())
}
