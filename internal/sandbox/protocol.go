package sandbox

// Builder and supervisor are one binary, so what passes between them has no version.
//
// On the control socket the builder sends its settings, and gets a reply with the shelf and the FUSE connection.
// From then on it sends one new socket for each jail. On that the supervisor replies with the jail's descriptors.
// Each request, which comes with the step's output, then gets a reply when the step has ended. Unless that is Ready,
// another follows when the jail is as new. If it will not be, the supervisor closes the socket instead, once the step's
// mounts are gone. The builder stops a step by killing its init. To have the step asked to end, it shuts down its
// side of the socket.
// A volume may come with a jail's socket, to take the place of its tmpfs, and its FUSE mount then follows the output.
// Three descriptors on the control socket are a ping, which the supervisor answers by closing them.
// See readahead.go for one more kind of socket.

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cilium/ebpf"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// settings are a Config with its defaults filled in, and Dir without links.
type settings struct {
	Config
	Kernel    bpf.Layout // if guarded
	Sleeps    ebpf.MapID // likewise: see intruders.SleepProbe
	CgroupDir string
	RealTime  bool // the supervisor may be raised to that at any time
}

// A request has its paths as a jail's init sees them.
type request struct {
	Lower, Root                     string
	Places                          []Place
	Dir                             string
	Argv, Env                       []string
	Nice                            int
	Upper                           uint64 // if it binds one: a number that no other of the jail has had
	SetAside                        int64
	Expendable, Unrecorded          bool
	Observed, Hindered, Console     bool
	ObserveRoot, Redirects          bool
	HoldsSenders, HidesLimit, Apart bool
	Lowered, LastResort             bool
	OnDisk                          bool // the Space is a volume, and holds /tmp too
}

func (r *request) limits(usual Limits) Limits {
	usual.MemoryBytes = max(usual.MemoryBytes, r.SetAside)
	return usual
}

// binds reports whether /build is just the jail's Upper. It then stays mounted for the next such step.
func (r *request) binds() bool { return r.Lower == "" && !r.OnDisk }

// isTimed reports whether the kernel's count of the step's sleeps bounds its waits for files. One that is traced can
// also wait for them through its tracer.
func (r *request) isTimed(guarded bool) bool {
	return guarded && !r.Observed && !r.HoldsSenders && !r.OnDisk
}

// top returns what the step has as /.
func (r *request) top() string {
	if len(r.Places) > 0 {
		return sceneRoot
	}
	return stepRoot
}

type reply struct {
	Exit      Exit
	Stopped   bool           // its init was killed
	Ready     bool           // the jail is as new
	Hindered  bool           // see ErrHindered
	NotOwn    tracer.Signals // those that the step is known not to have caused
	Toll      tracer.Toll    // by the census
	Victims   tracer.Toll    // if that is not empty, the most processes that its calls can have ended
	Fault     *fault
	Observed  *tracer.Report // if the step was observed, and got so far
	Namespace uint32         // of the process ids of the new supervisor or jail
	Waits     runWaits
}

// flaw says why no kernel could start the step, or is "".
func (s *Spec) flaw() string {
	hasNUL := func(text string) bool { return strings.Contains(text, "\x00") }
	switch {
	case len(s.Argv) == 0 || s.Argv[0] == "":
		return "it names no program"
	case slices.ContainsFunc(s.Argv, hasNUL) || slices.ContainsFunc(s.Env, hasNUL):
		return "an argument or a variable holds a NUL byte"
	case s.Dir != "" && !filepath.IsAbs(s.Dir) || hasNUL(s.Dir):
		return fmt.Sprintf("the working directory %q is no absolute path", s.Dir)
	default:
		return placesFlaw(s.Places)
	}
}

func newRequest(spec *Spec) (*request, error) {
	if spec.Space.line == nil || spec.Space.line.called {
		return nil, errors.New("the space has served a run already")
	}
	r := &request{
		Lower: spec.Lower.path(), Root: cmp.Or(spec.Root.path(), systemDir),
		Places: spec.Places, Dir: cmp.Or(spec.Dir, WorkingDirectory), Argv: spec.Argv, Env: spec.Env, Nice: spec.Nice,
		Observed: spec.Observe != nil, Hindered: spec.Hindered || spec.Console != nil, Console: spec.Console != nil,
		OnDisk: spec.Space.OnDisk(), HoldsSenders: spec.OwnSignals != nil, HidesLimit: spec.HidesLimit, Apart: spec.Apart,
		ObserveRoot: spec.ObserveRoot, Redirects: spec.Redirects, SetAside: spec.SetAside, Expendable: spec.Expendable,
		Unrecorded: spec.Unrecorded, Lowered: spec.Lowered, LastResort: spec.LastResort,
	}
	return r, nil
}

func (d Dir) path() string {
	switch {
	case d.Name == "":
		return ""
	case d.Shelf:
		return shelfDir + "/" + d.Name
	}
	return servedDir + "/" + d.Name
}
