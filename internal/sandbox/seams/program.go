package seams

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
)

// The key of a refusal is three words: its run's serial, its process, and the descriptor of its source. Its value is
// that of its target. Once the source is read, the key has the target's instead, with the bit awaitsWrite.
type tables struct{ rows, refusals *ebpf.Map }

const awaitsWrite = 1 << 30

type code = asm.Instructions

// The offsets in x86-64's struct pt_regs, which is part of its ABI.
const number, result, first, second, third, fourth, fifth = 120, 80, 112, 104, 96, 56, 72

// Places on the stack, and a register, beyond those of package bpf.
const refusal, kept, registers = -32, -40, bpf.Spare

const (
	serialAt  = int16(unsafe.Offsetof(row{}.Serial))
	unmadeAt  = int32(unsafe.Offsetof(row{}.Unmade))
	refusedAt = int16(unsafe.Offsetof(row{}.Refused))
	unsureAt  = int16(unsafe.Offsetof(row{}.Unsure))
	mappedAt  = int16(unsafe.Offsetof(row{}.Mapped))
)

// parts says where the program goes on for each call.
var parts = []struct {
	call int32
	part string
}{
	{unix.SYS_READ, "reads"}, {unix.SYS_PREAD64, "reads"}, {unix.SYS_READV, "reads"},
	{unix.SYS_WRITE, "writes"}, {unix.SYS_PWRITE64, "writes"}, {unix.SYS_WRITEV, "writes"},
	{unix.SYS_FTRUNCATE, "writes"}, {unix.SYS_SPLICE, "splices"},
	{unix.SYS_SENDFILE, "sends"}, {unix.SYS_CLOSE, "closes"}, {unix.SYS_MMAP, "maps"},
	{unix.SYS_COPY_FILE_RANGE, "copies"}, {unix.SYS_OPENAT, "opens"},
	{sysOpen, "opens otherwise"}, {unix.SYS_OPENAT2, "opens otherwise"},
	{unix.SYS_SETRLIMIT, "limits itself"}, {unix.SYS_PRLIMIT64, "limits any"},
	{unix.SYS_REMOVEXATTR, "removes"}, {unix.SYS_LREMOVEXATTR, "removes"}, {unix.SYS_FREMOVEXATTR, "removes"},
	{unix.SYS_GETXATTR, "asks"}, {unix.SYS_LGETXATTR, "asks"}, {unix.SYS_FGETXATTR, "asks"},
	{unix.SYS_INOTIFY_ADD_WATCH, "watches"}, {unix.SYS_FANOTIFY_MARK, "watches"},
}

func label(name string) asm.Instruction { return asm.Mov.Imm(asm.R0, 0).WithSymbol(name) }

func load(into, from asm.Register, offset int32) asm.Instruction {
	return asm.LoadMem(into, from, int16(offset), asm.DWord)
}

// assemble returns the program for the tracepoint sys_exit.
func assemble(l bpf.Layout, t tables) code {
	c := slices.Concat(code{
		asm.FnGetCurrentTaskBtf.Call(), asm.Mov.Reg(bpf.Task, asm.R0),
		load(asm.R1, bpf.Task, l.Namespaces), load(asm.R1, asm.R1, l.ForChildren),
		load(asm.R2, asm.R1, l.Outer), asm.JEq.Imm(asm.R2, 0, "end"),
		asm.LoadMem(asm.R1, asm.R1, int16(l.Inode), asm.Word), asm.StoreMem(asm.RFP, bpf.Key, asm.R1, asm.Word),
	}, bpf.LookUp(t.rows), code{
		asm.Mov.Reg(asm.R1, bpf.Task), asm.FnTaskPtRegs.Call(), asm.Mov.Reg(registers, asm.R0),
	}, stamps(), cuts(l), code{
		load(asm.R1, registers, number), load(asm.R2, registers, result),
	}, lacks(l))
	for _, p := range parts {
		c = append(c, asm.JEq.Imm32(asm.R1, p.call, p.part))
	}
	end := code{asm.Ja.Label("end")}
	return slices.Concat(c, end, copies(l, t), end, goesOn(t), end, maps(l), end,
		limits(l), end, opens(), end, watches(), end, removes(), end, asks(),
		code{label("refused"), asm.StoreImm(bpf.Row, refusedAt, 1, asm.Word), label("end"), asm.Return()})
}

// copies notes an EXDEV between two files that the step sees in one file system.
func copies(l bpf.Layout, t tables) code {
	system := bpf.Read(asm.R0, asm.R0, l.Superblock, asm.DWord)
	return slices.Concat(code{label("copies"), asm.JNE.Imm(asm.R2, -int32(unix.EXDEV), "end")},
		inodeOf(l, first), system, code{asm.StoreMem(asm.RFP, kept, asm.R0, asm.DWord)},
		inodeOf(l, third), system, code{load(asm.R1, asm.RFP, kept), asm.JNE.Reg(asm.R0, asm.R1, "end")},
		code{load(asm.R0, registers, third), asm.StoreMem(asm.RFP, kept, asm.R0, asm.Word)},
		keyOf(t, load(asm.R0, registers, first)), insert("end"), addUnmade(1))
}

// goesOn takes a refusal back if the process reads the source and writes the target instead, as cp and most libraries
// do, or finds nothing to read. It can no longer once it has closed either.
func goesOn(t tables) code {
	begin := func(part string) code {
		return code{label(part), asm.LoadMem(asm.R0, bpf.Row, int16(unmadeAt), asm.Word), asm.JEq.Imm(asm.R0, 0, "end")}
	}
	source := keyOf(t, load(asm.R0, registers, first))
	target := keyOf(t, load(asm.R0, registers, first), asm.Or.Imm(asm.R0, awaitsWrite))
	remove := code{asm.FnMapDeleteElem.Call()}
	removed := code{asm.FnMapDeleteElem.Call(), asm.JNE.Imm32(asm.R0, 0, "end")}
	made, end := code{asm.Ja.Label("made")}, code{asm.Ja.Label("end")}
	return slices.Concat(
		begin("closes"), source, remove, target, remove, end,
		begin("sends"), keyOf(t, load(asm.R0, registers, second)), removed, made,
		begin("splices"), source, removed, made,
		begin("writes"), target, removed, made,
		begin("reads"), source, code{
			asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "end"),
			asm.LoadMem(asm.R0, asm.R0, 0, asm.Word), asm.StoreMem(asm.RFP, kept, asm.R0, asm.Word),
		}, source, removed, code{load(asm.R0, registers, result), asm.JSLE.Imm(asm.R0, 0, "made")},
		keyOf(t, asm.LoadMem(asm.R0, asm.RFP, kept, asm.Word), asm.Or.Imm(asm.R0, awaitsWrite)), insert("made"), end,
		code{label("made")}, addUnmade(-1))
}

// opens notes an EEXIST that was not asked for, which is how an overlay refuses to copy up an input that was removed.
// No file system of a step's is ever full, so ENOSPC is for want of terminals.
func opens() code {
	return code{
		label("opens"), asm.JNE.Imm(asm.R2, -int32(unix.EEXIST), "opens otherwise"),
		load(asm.R0, registers, third), asm.JSet.Imm(asm.R0, unix.O_EXCL, "end"), asm.Ja.Label("refused"),
		label("opens otherwise"), asm.JNE.Imm(asm.R2, -int32(unix.ENOSPC), "end"),
		asm.StoreImm(bpf.Row, noTerminalsAt, 1, asm.Byte),
	}
}

// maps notes a mapping through an overlay, unless that is of a copy in memory.
//
// An overlay's file keeps the real one that it opened in its private data, or from Linux 6.13 in the first word of that.
// Whatever is not found to be on a tmpfs in either way counts as an original, which costs at most a run.
func maps(l bpf.Layout) code {
	const slotBytes = int32(unsafe.Sizeof(row{}.Mapped[0]))
	follow := func(offset int32) code { return bpf.Read(asm.R0, asm.R0, offset, asm.DWord) }
	kindOfSystem := slices.Concat(follow(l.Superblock), follow(l.Magic))
	unlessCopy := slices.Concat(follow(l.FileInode), kindOfSystem, code{asm.JEq.Imm(asm.R0, unix.TMPFS_MAGIC, "end")})
	file := code{load(asm.R0, asm.RFP, kept)}
	return slices.Concat(
		code{label("maps"), load(asm.R0, registers, fourth), asm.JSet.Imm(asm.R0, unix.MAP_ANONYMOUS, "end")},
		fileOf(l, fifth), code{asm.JEq.Imm(asm.R0, 0, "unsure"), asm.StoreMem(asm.RFP, kept, asm.R0, asm.DWord)},
		follow(l.FileInode), kindOfSystem, code{asm.JNE.Imm(asm.R0, unix.OVERLAYFS_SUPER_MAGIC, "end")},
		file, follow(l.FileData), unlessCopy,
		file, follow(l.FileData), follow(0), unlessCopy,
		file, follow(l.FileInode), follow(l.InodeNumber), code{
			asm.And.Imm(asm.R0, mappedSlots-1), asm.Mul.Imm(asm.R0, slotBytes), asm.Add.Reg(bpf.Row, asm.R0),
			asm.FnKtimeGetNs.Call(), asm.RSh.Imm(asm.R0, tickShift), asm.Or.Imm(asm.R0, 1), // so that it is not zero
			asm.StoreMem(bpf.Row, mappedAt, asm.R0, asm.Word), asm.Ja.Label("end"),
			label("unsure"), asm.StoreImm(bpf.Row, unsureAt, 1, asm.Word),
		})
}

// removes notes the ENODATA with which only an overlay answers the removal of an access control list.
func removes() code {
	return slices.Concat(
		code{label("removes"), asm.JNE.Imm(asm.R2, -int32(unix.ENODATA), "asks"), load(asm.R3, registers, second)},
		readWord(), code{asm.JEq.Imm32(asm.R0, word("system."), "refused")})
}

// asks ends the program unless a file was said to support no attributes of a kind that a copy has.
// It passes over ls, which asks for the label of each file that it lists at length, and prints the same either way.
func asks() code {
	return slices.Concat(
		code{label("asks"), asm.JNE.Imm(asm.R2, -int32(unix.ENOTSUP), "end"), load(asm.R3, registers, second)},
		readWord(),
		code{asm.JEq.Imm32(asm.R0, word("user."), "refused"), asm.JNE.Imm32(asm.R0, word("security."), "end")},
		fillWord(asm.FnGetCurrentComm), code{asm.JEq.Imm32(asm.R0, word("ls\x00\x00"), "end")})
}

// word returns the first four bytes of a text.
func word(text string) int32 { return int32(binary.NativeEndian.Uint32([]byte(text))) }

// readWord leaves in R0 four bytes of the step's memory, from the address in R3.
func readWord() code { return fillWord(asm.FnProbeReadUser) }

func fillWord(by asm.BuiltinFunc) code {
	return code{
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, kept), asm.Mov.Imm(asm.R2, 4),
		by.Call(), asm.LoadMem(asm.R0, asm.RFP, kept, asm.Word),
	}
}

// inodeOf leaves in R0 the inode of the descriptor in an argument, or zero if that is closed.
func inodeOf(l bpf.Layout, argument int32) code {
	return append(fileOf(l, argument), bpf.Read(asm.R0, asm.R0, l.FileInode, asm.DWord)...)
}

// fileOf is inodeOf for the struct file.
func fileOf(l bpf.Layout, argument int32) code {
	return l.FileOf(asm.LoadMem(asm.R1, registers, int16(argument), asm.Word))
}

// keyOf readies the first two arguments of a call on the table of refusals.
// It takes code that leaves a descriptor in R0.
func keyOf(t tables, descriptor ...asm.Instruction) code {
	return slices.Concat(descriptor, code{
		asm.StoreMem(asm.RFP, refusal+8, asm.R0, asm.Word),
		asm.FnGetCurrentPidTgid.Call(), asm.RSh.Imm(asm.R0, 32), asm.StoreMem(asm.RFP, refusal+4, asm.R0, asm.Word),
		asm.LoadMem(asm.R0, bpf.Row, serialAt, asm.Word), asm.StoreMem(asm.RFP, refusal, asm.R0, asm.Word),
		asm.LoadMapPtr(asm.R1, t.refusals.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, refusal),
	})
}

// insert follows keyOf, and takes its value from kept.
func insert(ifPresent string) code {
	return code{
		asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, kept), asm.Mov.Imm(asm.R4, unix.BPF_NOEXIST),
		asm.FnMapUpdateElem.Call(),
		asm.JEq.Imm32(asm.R0, -int32(unix.EEXIST), ifPresent), asm.JNE.Imm32(asm.R0, 0, "refused"),
	}
}

func addUnmade(change int32) code {
	return code{asm.Add.Imm(bpf.Row, unmadeAt), asm.Mov.Imm(asm.R0, change), asm.StoreXAdd(bpf.Row, asm.R0, asm.Word)}
}
