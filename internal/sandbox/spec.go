package sandbox

import (
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// What every step sees, on every builder.
const (
	WorkingDirectory = "/build"
	Hostname         = "quarry"
	UserID           = 1000
	GroupID          = 1000
	Umask            = 0o022
	FixedTime        = 946684800 // of its inputs and its root, in seconds since 1970
)

// A Config describes a Sandbox.
type Config struct {
	// Dir exists, and takes the Spaces that are on disk. Steps do not see it.
	Dir string
	// Limits bound each step.
	Limits Limits
	// Guarded runs steps as another user, and has the kernel count their intruders. See CanGuard.
	Guarded bool
	// Cgroup says that this process's cgroup is delegated to it. Each step then gets one, which counts all of its memory
	// and needs no looks. Nothing tells a process whether it may do that, so it is off unless the operator says so,
	// as the shipped unit does. See journal/cgroups-for-steps.md.
	Cgroup bool
	// NoFuse does without the FUSE mount, as happens unasked where an unguarded builder cannot have it.
	NoFuse bool
	// System lists the machine's paths that a step with no Root sees, as they are mounted at Start.
	// It can neither read nor enter those in Covered.
	System, Covered []string
}

// An Owner is a user and a group.
type Owner struct{ UID, GID uint32 }

// Limits bound one step. A field that is zero takes its default.
type Limits struct {
	MemoryBytes int64 // with its files; default: half of the machine's or the cgroup's memory
	DiskBytes   int64 // written under /build; default: half of the room under Config.Dir
	Processes   int   // threads count too; default: DefaultProcesses

	// TotalMemoryBytes, if set, bounds the running steps together. Past it, the one furthest beyond its SetAside ends.
	TotalMemoryBytes int64
}

// DefaultProcesses is the default of Limits.Processes.
const DefaultProcesses = 4096

func (l Limits) withDefaults(dir string) (_ Limits, err error) {
	if l.MemoryBytes <= 0 {
		l.MemoryBytes = MachineMemory() / 2
	}
	if l.DiskBytes <= 0 {
		l.DiskBytes, err = DefaultDiskBytes(dir)
	}
	if l.Processes <= 0 {
		l.Processes = DefaultProcesses
	}
	return l, err
}

// DefaultDiskBytes returns the default of Limits.DiskBytes, as the disk is now.
func DefaultDiskBytes(dir string) (int64, error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return 0, fmt.Errorf("measure the disk of %s: %w", dir, err)
	}
	// Without a minimum, a nearly full disk would be blamed on ordinary steps.
	const minimum = 8 << 30
	return min(int64(disk.Blocks)*disk.Bsize/2, max(int64(disk.Bavail)*disk.Bsize/2, minimum)), nil
}

// MachineMemory returns the machine's memory, or the bound of this process's cgroup if that is less.
func MachineMemory() int64 {
	if bound, err := memlimit.FromCgroup(); err == nil { // an error means that there is none
		return int64(min(uint64(machineMemory()), bound))
	}
	return machineMemory()
}

var machineMemory = sync.OnceValue(func() int64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it fails only for a bad pointer
	return int64(machine.Totalram) * int64(machine.Unit)
})

// A Dir is a directory of the FUSE mount, or of the shelf. The zero value is none.
type Dir struct {
	Shelf bool
	Name  string
}

// A Spec describes one run.
type Spec struct {
	// Space has served no run yet.
	Space *Space
	// Lower, if set, lies under the Space's Upper in /build, and is never written.
	// It may change once the Space is released.
	Lower Dir
	// Redirects lets a guarded step rename the directories of Lower. Whoever reads Upper must then heed Redirect.
	Redirects bool
	// Root is the step's /, read-only, but for /build, /dev, /proc and /tmp. None means Config.System with FixedFiles.
	// A jail keeps it mounted for the next step, so it must never change, nor its name come to mean another tree.
	Root Dir

	// Places, if there are any, show top-level directories of the tree at other paths, and /build not at all.
	Places []Place
	// Dir is the working directory, which must exist. Empty means WorkingDirectory.
	Dir string
	// Observe, if set, is filled in by Run with what the step looked at, however it ended.
	Observe *tracer.Report
	// ObserveRoot reports looks into Root as accesses too.
	ObserveRoot bool
	// OwnSignals, if set, is filled in by Run with those that the step may have caused itself. That takes the tracer,
	// which a step can notice.
	OwnSignals *tracer.Signals
	// Hindered is for a step that gave ErrHindered.
	Hindered bool
	// HidesLimit lets sysinfo tell the machine's memory, whatever the run's limit.
	HidesLimit bool
	// SetAside is the memory that was reserved for this run. It is the run's limit if Limits.MemoryBytes is less.
	SetAside int64
	// Expendable runs end before any other when Limits.TotalMemoryBytes is passed.
	Expendable bool
	// Waits, if set, is given the times at which the step waited for Quarry, however it ended.
	Waits *waits.Tally
	// AwaitReads, if set, returns once the server of Lower and Root has answered the reads that it has begun, or after
	// waits.Limit. It is called after a step that may have given one up.
	AwaitReads func()
	// Apart keeps the step off one of the builder's processors, unless that is the only one. So no number of busy
	// threads or sessions lets it starve those who serve it.
	Apart bool
	// ServedInRealTime raises those who serve the step above all ordinary threads of the machine, if they
	// CanServeInRealTime. They then need no processor of their own.
	ServedInRealTime bool
	// Lowered gives the step the lowest priority, for a builder that can do neither of those.
	// Time in which anything else then keeps it from its processor counts among its Waits.
	Lowered bool
	// LastResort says that a repeat would get no more room, so the run never ends as Exit.Swarmed.
	LastResort bool
	// Unrecorded runs may be held up, and so are never ended as a swarm.
	Unrecorded bool

	Argv    []string
	Env     []string      // NAME=value: the whole environment
	Timeout time.Duration // after which all of its processes get SIGTERM, and then SIGKILL. Zero is none
	Stalled func() bool   // if set, tells whether the machine is holding steps up, which Timeout does not count
	Nice    int           // added to the builder's own
	Output  io.Writer     // standard output and error, in the order written; nil discards them
	Errors  io.Writer     // if set, takes standard error in place of Output, and is written to concurrently

	// Console, if set, is the standard input too, and takes the place of Output. If it is a terminal,
	// it must be no session's controlling one: it becomes the step's.
	Console *os.File
}

// A Place is where a step sees one top-level directory of its tree. A Place that cannot
// be made gives NotStarted.
//
// Places may lie inside each other. A directory that one needs and the tree lacks, its
// own or that which it covers in another, is made in Upper.
type Place struct {
	Name string // of the directory
	Path string // absolute and clean

	// Deep says that Name is a path that the caller has found in the tree, and that leads through no link.
	Deep bool
	Link string // if set, a link with this target stands at Path instead
	File bool   // Name is a file's
}

// An Ending is one of the ways in which a step ends.
type Ending uint8

// The endings.
const (
	Exited      Ending = iota + 1 // with Exit.Code
	Signalled                     // by Exit.Signal
	NotStarted                    // Exit.Reason says why
	TimedOut                      // after Spec.Timeout
	LimitPassed                   // Exit.Reason says which
)

// An Exit is how a step ended. It is the step's own doing, unless a signal came from outside.
type Exit struct {
	Ending Ending
	Code   int
	Signal syscall.Signal
	Reason string
	// PeakMemory is the most that it was seen to hold, with its files. That is at least what its largest process had,
	// if that was more than the supervisor has.
	PeakMemory int64
	// OutOfMemory says that the limit which it passed is its own of memory, or Limits.TotalMemoryBytes.
	OutOfMemory bool
	// Outgrew says that it passed its limit of memory, with files as a real part of that. It may fit with those on disk.
	Outgrew bool
	// Starved, if set, says why the counters of its cgroup void the run, which is then Signalled.
	Starved string
	// Swarmed says that it was ended since the busy threads of steps starved the supervisor.
	Swarmed bool
	// Overloaded says that, while it ran, the steps together may have had enough busy threads to starve the supervisor.
	Overloaded bool
	// Forks is how many processes and threads it started. The count begins again near 300 when the process ids are used up.
	Forks int64
	// Intruder is a signal that one of its processes got from outside the step, or zero.
	// Unguarded, it tells only of a pause that reached init too.
	Intruder syscall.Signal
	// Paused says that a freezer, a debugger or the like held it up from outside.
	Paused bool
	// Suspect says that one was killed or stopped, perhaps by the step itself. A guarded step is never that.
	Suspect bool
	// Deaths are the signals that made it so.
	Deaths tracer.Signals
	// NoTerminal says that it is known to have looked for none. That takes Spec.OwnSignals.
	NoTerminal bool
	// Woken says that observing it may have cut one of its transfers short.
	Woken bool
	// Rewrote says that it was observed to change a file of a Lower on the shelf in place.
	Rewrote bool
	// SysinfoFailed says that a signal made a held sysinfo fail. Unguarded, the call may have been repeated instead.
	SysinfoFailed bool
	// Unheld says that it ran on disk and none of its calls was held, so only its log can tell of ErrUnreservable.
	Unheld bool
}

// EndingSignals are those with which a person or a daemon ends a process.
var EndingSignals = []syscall.Signal{unix.SIGKILL, unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT}

// Success reports whether the step exited with 0.
func (e Exit) Success() bool { return e.Ending == Exited && e.Code == 0 }

// String completes the sentence "The step ...".
func (e Exit) String() string {
	switch e.Ending {
	case Exited:
		return fmt.Sprintf("exited with code %d", e.Code)
	case Signalled:
		return fmt.Sprintf("was ended by signal %d (%v)", int(e.Signal), e.Signal)
	case NotStarted:
		return "could not start: " + e.Reason
	case TimedOut:
		return "ran past its timeout"
	case LimitPassed:
		return "passed its limit of " + e.Reason
	default:
		return "did not end"
	}
}
