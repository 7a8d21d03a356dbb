// Package intruders has the kernel note each signal that a step's processes get from outside it, and each debugger
// that holds one. No step can feel that, and nothing is polled or can be dropped.
//
// A step is all the processes of one PID namespace, since it can create no other. A few BPF programs share a table
// of those namespaces, and write into a step's row before its process can act on what happened.
package intruders

import (
	"fmt"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// Findings are those of one run.
type Findings struct {
	Signal        syscall.Signal // the last that came from outside, or from the kernel for want of memory
	Held          bool           // by a debugger from outside
	SysinfoFailed bool           // a signal of its own made sysinfo fail, which only a held call can
	// Blocked is at least the time that its threads have spent in sleeps of the kind that a file causes, added up.
	Blocked time.Duration
	// Cuts lasts from the first kill that ended such a sleep to the last. It is zero if none did.
	Cuts waits.Span
}

// A row is a value of the table. Its key is the inode number of the step's namespace.
type row struct {
	Owner                       uint32 // see bpf.Design
	Friend                      uint32 // the namespace of the step's supervisor, which is no intruder
	Signal, Held, SysinfoFailed uint32
	_                           uint32 // so that it has no padding
	Sleeps                      sleeps
}

// A Counter follows the steps of this process.
type Counter struct {
	Layout bpf.Layout // which is slow to read

	shared *bpf.Shared
}

// Open returns this process's Counter. It needs root, and Linux 5.18 with BTF.
var Open = sync.OnceValues(func() (*Counter, error) {
	offsets, err := bpf.ReadLayout()
	if err != nil {
		return nil, fmt.Errorf("read the kernel's types (CONFIG_DEBUG_INFO_BTF): %w", err)
	}
	const mostSteps = 1 << 16
	shared, err := bpf.Share(bpf.Design{
		Maps: []ebpf.MapSpec{{
			Type: ebpf.Hash, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(row{})),
			MaxEntries: mostSteps, Flags: unix.BPF_F_NO_PREALLOC,
		}},
		Assemble: func(maps []*ebpf.Map) map[string]code { return layout{offsets}.programs(maps[0]) },
	})
	if err != nil {
		return nil, err
	}
	return &Counter{Layout: offsets, shared: shared}, nil
})

// Begin is for a step that is about to start. It takes the inode numbers of its PID namespace and of its supervisor's.
func (c *Counter) Begin(step, supervisor uint32) error {
	return c.shared.Add(step, row{Owner: c.shared.Owner, Friend: supervisor})
}

// End is for a step that has no process left.
func (c *Counter) End(step uint32) (Findings, error) {
	var r row
	err := c.shared.Table.LookupAndDelete(step, &r)
	return Findings{
		Signal: syscall.Signal(r.Signal), Held: r.Held != 0, SysinfoFailed: r.SysinfoFailed != 0, Blocked: r.Sleeps.total(),
		Cuts: waits.Span{From: waits.Instant(r.Sleeps.FirstCut), To: waits.Instant(r.Sleeps.LastCut)},
	}, err
}
