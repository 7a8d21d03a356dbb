package sandbox

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// What every step sees, on every builder.
const (
	WorkingDirectory = "/build"
	Hostname         = "quarry"
	UserID           = 1000
	GroupID          = 1000
	Umask            = 0o022
)

// A Config describes a Sandbox.
type Config struct {
	// Dir exists, and holds every directory that a Spec names. Steps do not see it.
	Dir string
	// System lists the host's paths that steps see, read-only. Nil means image.SystemPaths().
	System []string
	// Image, if set, returns the latest image of System. Steps cannot enter the directories that it could not list.
	Image func() image.Version `json:"-"`
	// Covered are those directories, for the supervisor. The Sandbox sets it.
	Covered [][]byte
	// Limits bound each step.
	Limits Limits
	// Reservable is the most that one fallocate may ask for, since that is faster than any watchdog. Start sets it.
	Reservable int64
}

// Limits bound one step. A field that is zero takes its default.
type Limits struct {
	MemoryBytes int64 // with the files in /tmp; default: half of the machine's or the cgroup's memory
	DiskBytes   int64 // written under /build; default: half of the room under Config.Dir
	Processes   int   // threads count too; default: DefaultProcesses
}

// DefaultProcesses is the default of Limits.Processes.
const DefaultProcesses = 4096

func (l Limits) withDefaults(dir string) (Limits, error) {
	var machine unix.Sysinfo_t
	if err := unix.Sysinfo(&machine); err != nil {
		return l, fmt.Errorf("measure the memory: %w", err)
	}
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return l, fmt.Errorf("measure the disk of %s: %w", dir, err)
	}
	if l.MemoryBytes <= 0 {
		l.MemoryBytes = int64(machine.Totalram) * int64(machine.Unit) / 2
		if bound, err := memlimit.FromCgroup(); err == nil { // an error means that there is none
			l.MemoryBytes = min(l.MemoryBytes, int64(bound/2))
		}
	}
	if l.DiskBytes <= 0 {
		// Without a minimum, a nearly full disk would be blamed on ordinary steps.
		const minimum = 8 << 30
		l.DiskBytes = min(int64(disk.Blocks)*disk.Bsize/2, max(int64(disk.Bavail)*disk.Bsize/2, minimum))
	}
	if l.Processes <= 0 {
		l.Processes = DefaultProcesses
	}
	return l, nil
}

// reservable is past the step's limit if the disk can spare that. The step then fails by name, whatever it makes of a refusal.
func (l Limits) reservable(dir string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	return max(l.DiskBytes, int64(disk.Bavail)*disk.Bsize/2), os.NewSyscallError("statfs", err)
}

// A Spec describes one run. The caller makes its directories, all below
// Config.Dir, and afterwards removes Upper and Work with RemoveAll.
type Spec struct {
	// Layers are merged into /build, top first, and never written. They may
	// hold whiteouts. No layer lies inside another.
	//
	// With none, /build is Upper itself and Work is unused. That spares the
	// kernel three directories, so a few small inputs are best copied into Upper.
	Layers []string
	// Upper receives all that the step writes, and gives /build its own mode
	// and times. Work is empty and on the same file system. Each serves one run at a time.
	Upper, Work string
	// Lasting says that Upper will soon serve another run without Layers. If this one has
	// none either, Upper stays mounted for that, which does not hinder changing or removing it.
	Lasting bool
	// Mounts, if set, is filled in by Run, and must be waited for. Only then may
	// the directories serve another run.
	Mounts *Mounts
	// Written, if set, is called when the step has ended by itself and none of its processes is left.
	// It returns the paths in Upper that hold all that the step wrote, so that the rest need not be measured.
	Written func() []string
	// Given is the room that Upper takes at the start, which is not the step's doing.
	Given int64

	// Places, if there are any, show top-level directories of the tree at other paths, and /build not at all.
	Places []Place
	// Bare leaves the system out. Beside its Places the step has only /dev, /proc and /tmp.
	Bare bool
	// Dir is the working directory, which must exist. Empty means WorkingDirectory.
	Dir string
	// Observe, if set, is filled in by Run with what the step looked at, however it ended.
	Observe *tracer.Report
	// Unheld is for a step that gave ErrHindered. Its Exit has no Unmet. Nor has that of a step with a Console.
	Unheld bool

	Argv    []string
	Env     []string      // NAME=value: the whole environment
	Timeout time.Duration // zero: none
	Stalled func() bool   // if set, tells whether the machine is holding steps up, which Timeout does not count
	Nice    int           // added to the builder's own
	Started func()        // if set, is called once the sandbox is set up, unless the step has a Console or does not get so far
	Output  io.Writer     // standard output and error, in the order written; nil discards them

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
	Name string // of the directory; in a Bare step, any clean path of the tree
	Path string // absolute and clean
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
	// Written is what the step wrote, to pipes too, even if it deleted that.
	Written int64
	// Forks is how many processes and threads it started. The count begins again near 300 when the process ids are used up.
	Forks int64
	// Intruder is a signal that one of its processes got from outside the step, or zero.
	// Where senders are unknown it tells only of a pause that reached init too.
	Intruder syscall.Signal
	// Paused says that a freezer, a debugger or the like held it up from outside.
	Paused bool
	// Suspect says that one was killed, stopped or signalled, perhaps by the step itself. It takes the place of Intruder where senders are unknown.
	Suspect bool
	// Unmet says that it asked fallocate for more room than the disk had.
	Unmet bool
	// Woken says that observing it may have cut one of its transfers short.
	Woken bool
	// Unheld says that none of its calls was held, so Unmet tells nothing.
	Unheld bool
}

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
