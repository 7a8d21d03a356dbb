package intruders

// A thread that waits for a served file sleeps uninterruptibly. So the time that a step's threads spend in such sleeps
// bounds how long a file server has held it up. But a kill ends such a sleep early, and then nothing tells how long it
// would have lasted. So the times of those kills are noted too. See journal/timing-sleeps.md.

import (
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
)

const (
	uninterruptible = 2     // TASK_UNINTERRUPTIBLE, which a sleep that only a kill can end has too
	killable        = 0x100 // TASK_WAKEKILL
	timedThreads    = 256
)

// sleeps is a part of a row. Its times are in nanoseconds.
type sleeps struct {
	Ended   uint64               // the sum of those
	Untimed uint64               // a thread whose id is too high has had one
	Began   [timedThreads]uint64 // by the thread's id in its step, or zero

	FirstCut, LastCut uint64 // when a kill ended one, or zero
}

const (
	sleepsAt  = unsafe.Offsetof(row{}.Sleeps)
	endedAt   = int32(sleepsAt + unsafe.Offsetof(sleeps{}.Ended))
	untimedAt = int16(sleepsAt + unsafe.Offsetof(sleeps{}.Untimed))
	beganAt   = int16(sleepsAt + unsafe.Offsetof(sleeps{}.Began))

	firstCutAt = int16(sleepsAt + unsafe.Offsetof(sleeps{}.FirstCut))
	lastCutAt  = int16(sleepsAt + unsafe.Offsetof(sleeps{}.LastCut))
)

// total leaves out those that seem to last, whose threads were woken in the instant before they fell asleep.
func (s *sleeps) total() time.Duration {
	if s.Untimed != 0 {
		return math.MaxInt64
	}
	return time.Duration(s.Ended)
}

// A SleepProbe lets a supervisor see the sleeps that its builder's Counter follows.
type SleepProbe struct{ table *ebpf.Map }

// TableID is for OpenSleepProbe.
func (c *Counter) TableID() (ebpf.MapID, error) {
	info, err := c.shared.Table.Info()
	if err != nil {
		return 0, err
	}
	id, _ := info.ID() // every kernel that can guard has one
	return id, nil
}

// OpenSleepProbe returns one that sees nothing if the kernel refuses.
func OpenSleepProbe(id ebpf.MapID) SleepProbe {
	table, _ := ebpf.NewMapFromID(id)
	return SleepProbe{table}
}

// MayBeBlocked is false only if no thread of a step is now in a sleep of the kind that a file causes.
func (p SleepProbe) MayBeBlocked(step uint32) bool {
	var r row
	return p.table == nil || p.table.Lookup(step, &r) != nil ||
		r.Sleeps.Untimed != 0 || r.Sleeps.Began != [timedThreads]uint64{}
}

// fallsAsleep is for sched_switch. It ends the program if the last task begins such a sleep.
func (l layout) fallsAsleep(table *ebpf.Map) code {
	return slices.Concat(
		code{bpf.Argument(asm.R0, 3), asm.And.Imm(asm.R0, uninterruptible), asm.JEq.Imm(asm.R0, 0, "awake")},
		code{bpf.Argument(bpf.Task, 1)}, l.FindRow(table), toSlot("untimed"),
		code{asm.Mov.Imm(asm.R0, 0), asm.StoreMem(bpf.Spare, beganAt, asm.R0, asm.DWord)}, // see total
		l.unlessLockedOutOfProc(), code{
			asm.FnKtimeGetNs.Call(), asm.StoreMem(bpf.Spare, beganAt, asm.R0, asm.DWord), asm.Ja.Label("end"),
			bpf.Argument(bpf.Task, 1).WithSymbol("untimed"),
		},
		// Init's sentinel has a high id, and is no thread of the step's.
		bpf.Read(bpf.Task, bpf.Task, l.Leader, asm.DWord), l.ToNamespace(), code{
			asm.JEq.Imm(bpf.Spare, 1, "end"), asm.StoreImm(bpf.Row, untimedAt, 1, asm.Word), asm.Ja.Label("end"),
			asm.Mov.Imm(asm.R0, 0).WithSymbol("awake"),
		})
}

// unlessLockedOutOfProc ends the program if the running task waits for a lock in order to read a file of /proc.
// Every Go program reads its mounts there, and so queues behind all of the machine's mounting. Such a read can wait for
// a server only through a fault on a mapped file, and a kill can end that wait.
func (l layout) unlessLockedOutOfProc() code {
	const descriptor = bpf.Key - 8 // on the stack
	follow := func(offset int32) code { return bpf.Read(asm.R0, asm.R0, offset, asm.DWord) }
	return slices.Concat(code{
		bpf.Argument(asm.R0, 3), asm.JSet.Imm(asm.R0, killable, "counts"),
		asm.FnGetCurrentTaskBtf.Call(), asm.Mov.Reg(asm.R1, asm.R0), asm.FnTaskPtRegs.Call(),
		asm.LoadMem(asm.R1, asm.R0, firstArgumentAt, asm.DWord), asm.StoreMem(asm.RFP, descriptor, asm.R1, asm.DWord),
		asm.LoadMem(asm.R1, asm.R0, numberAt, asm.DWord),
		asm.JEq.Imm(asm.R1, unix.SYS_READ, "reads"), asm.JNE.Imm(asm.R1, unix.SYS_PREAD64, "counts"),
		bpf.Argument(bpf.Task, 1).WithSymbol("reads"),
	}, l.FileOf(asm.LoadMem(asm.R1, asm.RFP, descriptor, asm.Word)),
		follow(l.FileInode), follow(l.Superblock), follow(l.Magic),
		code{asm.JEq.Imm(asm.R0, unix.PROC_SUPER_MAGIC, "end"), asm.Mov.Imm(asm.R0, 0).WithSymbol("counts")})
}

// wakes is for sched_waking.
func (l layout) wakes(table *ebpf.Map) code {
	return slices.Concat(
		code{bpf.Argument(bpf.Task, 0)}, bpf.Read(asm.R0, bpf.Task, l.State, asm.Word),
		code{asm.And.Imm(asm.R0, uninterruptible), asm.JEq.Imm(asm.R0, 0, "end")},
		l.FindRow(table), l.noteCut(), toSlot("end"), code{
			asm.LoadMem(bpf.Task, bpf.Spare, beganAt, asm.DWord), asm.JEq.Imm(bpf.Task, 0, "end"),
			asm.Mov.Imm(asm.R0, 0), asm.StoreMem(bpf.Spare, beganAt, asm.R0, asm.DWord),
			asm.FnKtimeGetNs.Call(), asm.JLT.Reg(asm.R0, bpf.Task, "end"), asm.Sub.Reg(asm.R0, bpf.Task),
			asm.Add.Imm(bpf.Row, endedAt), asm.StoreXAdd(bpf.Row, asm.R0, asm.DWord),
		})
}

// noteCut follows FindRow. Before the kernel wakes a thread for any fatal signal, or since another has ended its
// process, it makes SIGKILL pending for that thread.
func (l layout) noteCut() code {
	return slices.Concat(
		code{bpf.Argument(bpf.Task, 0)}, bpf.Read(asm.R0, bpf.Task, l.Pending, asm.DWord), code{
			asm.And.Imm(asm.R0, 1<<(unix.SIGKILL-1)), asm.JEq.Imm(asm.R0, 0, "noted"),
			asm.FnKtimeGetNs.Call(), asm.StoreMem(bpf.Row, lastCutAt, asm.R0, asm.DWord),
			asm.LoadMem(asm.R1, bpf.Row, firstCutAt, asm.DWord), asm.JNE.Imm(asm.R1, 0, "noted"),
			asm.StoreMem(bpf.Row, firstCutAt, asm.R0, asm.DWord),
			asm.Mov.Imm(asm.R0, 0).WithSymbol("noted"),
		})
}

// toSlot follows FindRow, and turns the thread's id in Spare into the address from which beganAt leads to its slot.
func toSlot(ifTooHigh string) code {
	return code{
		asm.JGE.Imm(bpf.Spare, timedThreads, ifTooHigh), asm.LSh.Imm(bpf.Spare, 3), asm.Add.Reg(bpf.Spare, bpf.Row),
	}
}
