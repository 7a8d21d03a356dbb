package seams

// A tmpfs moves a file's time of change for all that a step can do to it, but for two things: a write through a shared
// mapping, and a hint of how long writes live. The first takes a descriptor that is open for reading and writing.
// These notes go by registers alone, which no other thread can change under a call.

import (
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
)

// unstamped is a part of a row.
type unstamped struct {
	Reopened uint8 // a file that may have been there before was opened for reading and writing, and not emptied
	Shared   uint8 // any file was mapped as shared
	Hinted   uint8
	_        uint8 // so that a row has no padding
}

const (
	unstampedAt = unsafe.Offsetof(row{}.Unstamped)
	reopenedAt  = int16(unstampedAt + unsafe.Offsetof(unstamped{}.Reopened))
	sharedAt    = int16(unstampedAt + unsafe.Offsetof(unstamped{}.Shared))
	hintedAt    = int16(unstampedAt + unsafe.Offsetof(unstamped{}.Hinted))
)

// MayHaveChangedUnstamped is false only if each file that the step changed in a tmpfs has a new time of change.
func (f *Findings) MayHaveChangedUnstamped() bool {
	u := f.row.Unstamped
	return f.row.Unsure != 0 || u.Hinted != 0 || u.Reopened != 0 && u.Shared != 0
}

// stamps goes on at "stamped". As the kernel does, it heeds only the lower half of a call's number.
func stamps() code {
	const anew, nameless = unix.O_CREAT | unix.O_EXCL, unix.O_TMPFILE &^ unix.O_DIRECTORY
	done := asm.Ja.Label("stamped")
	return code{
		load(asm.R1, registers, number), load(asm.R2, registers, result),
		asm.JEq.Imm32(asm.R1, unix.SYS_MMAP, "may share"), asm.JEq.Imm32(asm.R1, unix.SYS_FCNTL, "may hint"),
		asm.JSLT.Imm(asm.R2, 0, "stamped"),
		asm.JEq.Imm32(asm.R1, unix.SYS_OPENAT2, "reopens"), asm.JEq.Imm32(asm.R1, unix.SYS_OPEN_BY_HANDLE_AT, "reopens"),
		load(asm.R3, registers, third), asm.JEq.Imm32(asm.R1, unix.SYS_OPENAT, "may reopen"),
		load(asm.R3, registers, second), asm.JNE.Imm32(asm.R1, sysOpen, "stamped"),

		asm.JSet.Imm32(asm.R3, unix.O_TRUNC|nameless, "stamped").WithSymbol("may reopen"),
		asm.JSet.Imm32(asm.R3, unix.O_RDWR, "may write"), done,
		asm.And.Imm(asm.R3, anew).WithSymbol("may write"), asm.JEq.Imm(asm.R3, anew, "stamped"),
		asm.StoreImm(bpf.Row, reopenedAt, 1, asm.Byte).WithSymbol("reopens"), done,

		load(asm.R3, registers, fourth).WithSymbol("may share"), asm.And.Imm(asm.R3, unix.MAP_SHARED|unix.MAP_ANONYMOUS),
		asm.JNE.Imm(asm.R3, unix.MAP_SHARED, "stamped"), asm.StoreImm(bpf.Row, sharedAt, 1, asm.Byte), done,

		load(asm.R3, registers, second).WithSymbol("may hint"), asm.JNE.Imm32(asm.R3, unix.F_SET_RW_HINT, "stamped"),
		asm.StoreImm(bpf.Row, hintedAt, 1, asm.Byte), label("stamped"),
	}
}
