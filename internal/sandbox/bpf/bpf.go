// Package bpf has the pieces of BPF programs that find a task's step, in a table whose keys name PID namespaces.
// They are assembled here, with offsets from the kernel's BTF, so there is no C and no generated object.
package bpf

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
)

// A Layout has the offsets that lead from a task to its parent, and to
// task->thread_pid->numbers[level].ns->ns.inum, which names its PID namespace.
type Layout struct {
	Parent, PID, Level, Numbers, NumberBytes, Number, Namespace, Inode int32

	// These lead to task->nsproxy->pid_ns_for_children, and from that to the namespace around it and to its init.
	Namespaces, ForChildren, Outer, Init int32

	// These lead from a task's working directory up to its root.
	FS, Root, Pwd, PathMount, PathDentry, Above, Name, Hashed, VFSMount, MountRoot, MountParent, MountPoint int32

	// These lead to task->files->fdt->fd[n]->f_inode, and from that to its file system and its number.
	Files, FileTable, Descriptors, FileInode, Superblock, InodeNumber int32

	FileData, Magic int32 // file->private_data and super_block->s_magic
	LowestFree      int32 // task->files->next_fd, below which no descriptor is free

	ThreadFlags, State int32 // task->thread_info.flags and task->__state

	Group, Limits int32 // task->signal->rlim
	Pending       int32 // task->pending.signal
	Leader        int32 // task->group_leader
}

// ReadLayout asks the running kernel, which is slow the first time.
var ReadLayout = sync.OnceValues(readLayout)

func readLayout() (Layout, error) {
	kernel, err := btf.LoadKernelSpec()
	if err != nil {
		return Layout{}, err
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
	l := Layout{
		Parent: at("task_struct", "parent"), PID: at("task_struct", "thread_pid"),
		Level: at("pid", "level"), Numbers: at("pid", "numbers"), Number: at("upid", "nr"),
		Inode: at("pid_namespace", "ns") + at("ns_common", "inum"),

		Namespaces: at("task_struct", "nsproxy"), ForChildren: at("nsproxy", "pid_ns_for_children"),
		Outer: at("pid_namespace", "parent"), Init: at("pid_namespace", "child_reaper"),

		FS: at("task_struct", "fs"), Root: at("fs_struct", "root"), Pwd: at("fs_struct", "pwd"),
		PathMount: at("path", "mnt"), PathDentry: at("path", "dentry"), Above: at("dentry", "d_parent"),
		Name: at("dentry", "d_name") + at("qstr", "name"), Hashed: at("dentry", "d_hash") + at("hlist_bl_node", "pprev"),
		VFSMount: at("mount", "mnt"), MountRoot: at("vfsmount", "mnt_root"),
		MountParent: at("mount", "mnt_parent"), MountPoint: at("mount", "mnt_mountpoint"),

		Files: at("task_struct", "files"), FileTable: at("files_struct", "fdt"), Descriptors: at("fdtable", "fd"),
		FileInode: at("file", "f_inode"), Superblock: at("inode", "i_sb"), InodeNumber: at("inode", "i_ino"),

		FileData: at("file", "private_data"), Magic: at("super_block", "s_magic"), LowestFree: at("files_struct", "next_fd"),

		ThreadFlags: at("task_struct", "thread_info") + at("thread_info", "flags"), State: at("task_struct", "__state"),

		Group: at("task_struct", "signal"), Limits: at("signal_struct", "rlim"),
		Pending: at("task_struct", "pending") + at("sigpending", "signal"), Leader: at("task_struct", "group_leader"),
	}
	l.Namespace, l.NumberBytes = member("upid", "ns")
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
	Arguments = asm.R6 // the tracepoint's
	Row       = asm.R7 // of the step
	Task      = asm.R8 // and then its namespace
	Spare     = asm.R9
)

// Places on the stack.
const word, Key = -8, -16

type code = asm.Instructions

// FindRow goes to "end" unless Task belongs to a step. Its init does not: the supervisor wakes that, or sees it die.
func (l Layout) FindRow(table *ebpf.Map) code {
	return slices.Concat(l.ToNamespace(),
		code{asm.JEq.Imm(Spare, 1, "end"), asm.StoreMem(asm.RFP, Key, Task, asm.Word)}, LookUp(table))
}

// LookUp goes to "end" unless Key has a Row.
func LookUp(table *ebpf.Map) code {
	return code{
		asm.LoadMapPtr(asm.R1, table.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, Key),
		asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "end"), asm.Mov.Reg(Row, asm.R0),
	}
}

// ToNamespace also leaves in Spare the id that the task has there.
func (l Layout) ToNamespace() code {
	return slices.Concat(
		Read(Task, Task, l.PID, asm.DWord), Read(Spare, Task, l.Level, asm.Word),
		code{asm.Mul.Imm(Spare, l.NumberBytes), asm.Add.Reg(Task, Spare)},
		Read(Spare, Task, l.Numbers+l.Number, asm.Word),
		Read(Task, Task, l.Numbers+l.Namespace, asm.DWord), Read(Task, Task, l.Inode, asm.Word))
}

// FileOf leaves in R0 the struct file of one of Task's descriptors, or zero if that is closed.
// It takes an instruction that loads the descriptor into R1.
func (l Layout) FileOf(descriptor asm.Instruction) code {
	follow := func(offset int32) code { return Read(asm.R0, asm.R0, offset, asm.DWord) }
	return slices.Concat(Read(asm.R0, Task, l.Files, asm.DWord), follow(l.FileTable), follow(l.Descriptors),
		code{descriptor, asm.Mul.Imm(asm.R1, 8), asm.Add.Reg(asm.R0, asm.R1)}, follow(0))
}

// Argument loads one of the tracepoint's.
func Argument(into asm.Register, index int16) asm.Instruction {
	return asm.LoadMem(into, Arguments, 8*index, asm.DWord)
}

// Read loads from the kernel's memory. A bad address gives zero.
func Read(into, from asm.Register, offset int32, size asm.Size) code {
	return code{
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, word), asm.Mov.Imm(asm.R2, int32(size.Sizeof())),
		asm.Mov.Reg(asm.R3, from), asm.Add.Imm(asm.R3, offset),
		asm.FnProbeReadKernel.Call(), asm.LoadMem(into, asm.RFP, word, size),
	}
}

// Load loads a program for a raw tracepoint.
func Load(program asm.Instructions) (*ebpf.Program, error) { return load("quarry", program) }

func load(name string, program asm.Instructions) (*ebpf.Program, error) {
	// The kernel lets only programs under a licence that suits the GPL read its memory.
	return ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: name, Type: ebpf.RawTracepoint, Instructions: program, License: "Dual BSD/GPL",
	})
}
