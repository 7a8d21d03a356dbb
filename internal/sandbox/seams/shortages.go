package seams

// The kernel counts none of the descriptors, terminals and watches of files that it refuses, and a step can pass over each.

import (
	"slices"
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
)

// limitSlots is a prime, so that round limits fall into different ones.
const limitSlots = 1021

const sysOpen, sysInotifyInit = 2, 253 // which arm64 lacks

// shortages is a part of a row.
type shortages struct {
	NoFiles, NoTerminals, NoWatches uint8
	_                               [3]uint8          // so that a row has no padding
	Chosen, Met                     [limitSlots]uint8 // the limits on open files that the step set, and that refused it one
}

const (
	shortagesAt   = unsafe.Offsetof(row{}.Shortages)
	noFilesAt     = int16(shortagesAt + unsafe.Offsetof(shortages{}.NoFiles))
	noTerminalsAt = int16(shortagesAt + unsafe.Offsetof(shortages{}.NoTerminals))
	noWatchesAt   = int16(shortagesAt + unsafe.Offsetof(shortages{}.NoWatches))
	chosenAt      = int16(shortagesAt + unsafe.Offsetof(shortages{}.Chosen))
	metAt         = int16(shortagesAt + unsafe.Offsetof(shortages{}.Met))
)

// LackedFiles reports whether a call failed since the machine had too many open.
func (f *Findings) LackedFiles() bool { return f.row.Shortages.NoFiles != 0 }

// LackedTerminals reports whether the machine refused the step a pseudo-terminal.
func (f *Findings) LackedTerminals() bool { return f.row.Shortages.NoTerminals != 0 }

// LackedWatches reports whether the machine refused the step an instance or a watch of inotify or fanotify.
func (f *Findings) LackedWatches() bool { return f.row.Shortages.NoWatches != 0 }

// MetForeignLimit reports whether a descriptor was refused by a limit that is neither the usual nor the step's choice.
func (f *Findings) MetForeignLimit(usual uint64) bool {
	for slot, met := range f.row.Shortages.Met {
		if met > f.row.Shortages.Chosen[slot] && uint64(slot) != usual%limitSlots {
			return true
		}
	}
	return false
}

// lacks notes the errors that any call may give, with its number in R1 and its result in R2. Others go on after it.
func lacks(l bpf.Layout) code {
	return slices.Concat(code{
		asm.JSLT.Imm(asm.R1, 0, "end"), // it is the return from a handler, whose result is any register's value
		asm.JNE.Imm(asm.R2, -int32(unix.ENFILE), "has files"),
		asm.StoreImm(bpf.Row, noFilesAt, 1, asm.Byte), asm.Ja.Label("end"),
		asm.JNE.Imm(asm.R2, -int32(unix.EMFILE), "has descriptors").WithSymbol("has files"),
	}, instances(l), ownLimit(l), noteLimit(metAt), code{asm.Ja.Label("end"), label("has descriptors")})
}

// instances follows an EMFILE. A call that begins to watch files also gives that if its user has too many instances,
// which is taken to be the cause unless the process has no descriptor left. Other calls go on after it.
func instances(l bpf.Layout) code {
	return slices.Concat(code{
		asm.JEq.Imm32(asm.R1, sysInotifyInit, "begins to watch"),
		asm.JEq.Imm32(asm.R1, unix.SYS_INOTIFY_INIT1, "begins to watch"),
		asm.JNE.Imm32(asm.R1, unix.SYS_FANOTIFY_INIT, "met its limit"),
		label("begins to watch"),
	}, ownLimit(l), code{asm.StoreMem(asm.RFP, kept, asm.R0, asm.DWord)},
		bpf.Read(asm.R0, bpf.Task, l.Files, asm.DWord), bpf.Read(asm.R0, asm.R0, l.LowestFree, asm.Word),
		code{load(asm.R1, asm.RFP, kept), asm.JLT.Reg(asm.R0, asm.R1, "lacks watches"), label("met its limit")})
}

// watches notes a watch that was refused for want of room in its user's stock.
func watches() code {
	return code{
		label("watches"), asm.JNE.Imm(asm.R2, -int32(unix.ENOSPC), "end"),
		label("lacks watches"), asm.StoreImm(bpf.Row, noWatchesAt, 1, asm.Byte),
	}
}

// limits notes a limit on open files that the step has given to one of its processes.
func limits(l bpf.Layout) code {
	ofFiles := func(part string, resource, limit int32) code {
		return code{
			label(part), asm.JNE.Imm(asm.R2, 0, "end"),
			load(asm.R0, registers, resource), asm.JNE.Imm32(asm.R0, unix.RLIMIT_NOFILE, "end"),
			load(asm.R3, registers, limit), asm.JEq.Imm(asm.R3, 0, "end"), asm.Ja.Label("chooses"),
		}
	}
	return slices.Concat(ofFiles("limits itself", first, second), ofFiles("limits any", second, third),
		code{label("chooses")}, readWord(), noteLimit(chosenAt),
		ownLimit(l), noteLimit(chosenAt)) // the call may have put the old limit in the place of the new
}

func ownLimit(l bpf.Layout) code {
	const offset = unix.RLIMIT_NOFILE * int32(unsafe.Sizeof(unix.Rlimit{}))
	return append(bpf.Read(asm.R0, bpf.Task, l.Group, asm.DWord), bpf.Read(asm.R0, asm.R0, l.Limits+offset, asm.Word)...)
}

// noteLimit takes it from R0.
func noteLimit(at int16) code {
	return code{
		asm.Mod.Imm(asm.R0, limitSlots), asm.JGE.Imm(asm.R0, limitSlots, "end"), // the verifier bounds no remainder
		asm.Mov.Reg(asm.R1, bpf.Row), asm.Add.Reg(asm.R1, asm.R0), asm.StoreImm(asm.R1, at, 1, asm.Byte),
	}
}
