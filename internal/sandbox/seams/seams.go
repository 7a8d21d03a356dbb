// Package seams has the kernel note the calls at which an overlay may act unlike a plain directory of copies, which
// observing may have cut short, or which the machine refused. A BPF program sees each as it returns, which no step can
// feel. See silent-cross-device.md, mapped-inputs.md, cut-transfers.md and unseen-refusals.md in journal/bugs.
package seams

import (
	"errors"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// linger is how long the program stays after the last step. Meanwhile it slows each call of the machine a little.
const linger = 3 * time.Second

const mappedSlots = 1 << 12

// tickShift turns nanoseconds of the monotonic clock into ticks of about a millisecond. Their count wraps around.
const tickShift = 20

// A row is what the program knows of one run. Its key is the inode number of the step's PID namespace.
type row struct {
	Serial  uint32 // tells its refusals from those of earlier runs
	Unmade  uint32 // how many copies were refused, and not made by other means
	Refused uint32 // anything else was
	Unsure  uint32 // a call may have gone unseen
	Cut     uint32 // a signal may have ended one early
	Flagged uint32 // see pendingFlags
	// Mapped tells when the step last mapped an input that its overlay had not copied up, or has zero.
	// It goes by the low bits of inode numbers, and counts in ticks.
	Mapped [mappedSlots]uint32

	Shortages shortages
}

// Findings are those of one run.
type Findings struct{ row row }

// Refused reports whether an overlay refused something that a plain directory does, and the step let it go at that.
func (f *Findings) Refused() bool { return f.row.Unmade != 0 || f.row.Refused != 0 }

// MayHaveMapped is false only if the step mapped no original of an input with that inode number.
func (f *Findings) MayHaveMapped(inode uint64) bool {
	return f.row.Unsure != 0 || f.row.Mapped[inode%mappedSlots] != 0
}

// MayHaveMappedSince is MayHaveMapped for the time from an instant on.
func (f *Findings) MayHaveMappedSince(inode uint64, since waits.Instant) bool {
	last := f.row.Mapped[inode%mappedSlots]
	return f.row.Unsure != 0 || last != 0 && int32(last-uint32(since>>tickShift)) >= 0
}

// MayHaveBeenCut is false only if no signal ended a call of the step's early.
func (f *Findings) MayHaveBeenCut() bool {
	return f.row.Unsure != 0 || f.row.Cut != 0 || f.row.Flagged == 0
}

// A watcher follows the steps of this process.
type watcher struct {
	mutex sync.Mutex
	tables
	program  *ebpf.Program
	attached link.Link
	serial   uint32
	users    int
}

var shared watcher

// Follow is for a step that is about to start in that PID namespace, and end for when it has no process left.
// It needs root.
func Follow(layout bpf.Layout, namespace uint32) (end func() (*Findings, error), _ error) {
	w := &shared
	serial, err := w.acquire(layout)
	if err != nil {
		return nil, fmt.Errorf("attach a BPF program to the tracepoint sys_exit: %w", err)
	}
	before, err := w.program.Stats()
	if err = errors.Join(err, w.rows.Put(namespace, &row{Serial: serial})); err != nil {
		w.release()
		return nil, err
	}
	return func() (*Findings, error) {
		defer time.AfterFunc(linger, w.release)
		found := new(Findings)
		after, err := w.program.Stats()
		if err = errors.Join(err, w.rows.LookupAndDelete(namespace, &found.row)); err != nil {
			return nil, err
		}
		if after.RecursionMisses != before.RecursionMisses { // the kernel has skipped the program for someone's call
			found.row.Unsure = 1
		}
		return found, nil
	}, nil
}

func (w *watcher) acquire(layout bpf.Layout) (serial uint32, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.program == nil {
		err = w.load(layout)
	}
	if err == nil && w.users == 0 {
		w.attached, err = link.AttachRawTracepoint(link.RawTracepointOptions{Name: "sys_exit", Program: w.program})
	}
	if err == nil {
		w.users++
		w.serial++
	}
	return w.serial, err
}

func (w *watcher) release() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.users--; w.users == 0 {
		_ = w.attached.Close() // it only closes a descriptor
	}
}

func (w *watcher) load(layout bpf.Layout) (err error) {
	w.rows, err = ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Hash, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(row{})), MaxEntries: 1 << 14,
		Flags: unix.BPF_F_NO_PREALLOC,
	})
	if err == nil { // a refusal that is pushed out stays unmade, which costs only a run
		w.refusals, err = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.LRUHash, KeySize: 12, ValueSize: 4, MaxEntries: 1 << 14})
	}
	if err == nil {
		w.program, err = bpf.Load(assemble(layout, w.tables))
	}
	return err
}
