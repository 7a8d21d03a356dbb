// Package seams has the kernel note the calls at which an overlay may act unlike a plain directory of copies, which
// observing may have cut short, or which the machine refused. A BPF program sees each as it returns, which no step can
// feel. See silent-cross-device.md, mapped-inputs.md, cut-transfers.md and unseen-refusals.md in journal/bugs.
package seams

import (
	"errors"
	"math/rand/v2"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

const mappedSlots = 1 << 12

// tickShift turns nanoseconds of the monotonic clock into ticks of about a millisecond. Their count wraps around.
const tickShift = 20

// A row is what the program knows of one run. Its key is the inode number of the step's PID namespace.
type row struct {
	Owner   uint32 // see bpf.Design
	Serial  uint32 // tells its refusals from those of other runs
	Unmade  uint32 // how many copies were refused, and not made by other means
	Refused uint32 // anything else was
	Unsure  uint32 // a call may have gone unseen
	Cut     uint32 // a signal may have ended one early
	Flagged uint32 // see pendingFlags
	// Mapped tells when the step last mapped an input that its overlay had not copied up, or has zero.
	// It goes by the low bits of inode numbers, and counts in ticks.
	Mapped [mappedSlots]uint32

	Shortages shortages
	Unstamped unstamped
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

// A Watcher follows steps. Its program slows each system call of the machine a little.
type Watcher struct{ shared *bpf.Shared }

// Open returns this process's Watcher. It needs root.
var Open = sync.OnceValues(func() (*Watcher, error) {
	layout, err := bpf.ReadLayout()
	if err != nil {
		return nil, err
	}
	shared, err := bpf.Share(bpf.Design{
		Maps: []ebpf.MapSpec{
			{
				Type: ebpf.Hash, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(row{})), MaxEntries: 1 << 16,
				Flags: unix.BPF_F_NO_PREALLOC,
			},
			// A refusal that is pushed out stays unmade, which costs only a run.
			{Type: ebpf.LRUHash, KeySize: 12, ValueSize: 4, MaxEntries: 1 << 14},
		},
		Assemble: func(maps []*ebpf.Map) map[string]code {
			return map[string]code{"sys_exit": assemble(layout, tables{rows: maps[0], refusals: maps[1]})}
		},
	})
	if err != nil {
		return nil, err
	}
	return &Watcher{shared}, nil
})

// Follow is for a step that is about to start in that PID namespace, and end for when it has no process left.
func (w *Watcher) Follow(namespace uint32) (end func() (*Findings, error), _ error) {
	rows, program := w.shared.Table, w.shared.Programs[0]
	before, err := program.Stats()
	if err = errors.Join(err, w.shared.Add(namespace, &row{Owner: w.shared.Owner, Serial: rand.Uint32()})); err != nil {
		return nil, err
	}
	return func() (*Findings, error) {
		found := new(Findings)
		after, err := program.Stats()
		if err = errors.Join(err, rows.LookupAndDelete(namespace, &found.row)); err != nil {
			return nil, err
		}
		if after.RecursionMisses != before.RecursionMisses { // the kernel has skipped the program for someone's call
			found.row.Unsure = 1
		}
		return found, nil
	}, nil
}
