// Package sandbox runs each step alone in Linux namespaces, as root or as an
// ordinary user.
//
// A step sees its inputs in /build, the system directories read-only, an empty
// /tmp, and nothing else of the machine: no network, no other process, and no
// other file. It has no capabilities and cannot gain any. It changes nothing
// but its Spec's Upper, and no process of it outlives Run or the builder.
//
// A step may instead see its inputs at other paths (places.go), and may be observed (observe.go).
//
// Three kinds of process take part:
//
//	builder         Sandbox.Run              sandbox.go, connection.go
//	└─ supervisor   one, and their tracer    supervisor.go, root.go, attempt.go, observe.go
//	   └─ init      one a cell, its PID 1    cells.go, script.go, init.go
//	      └─ step
//
// The supervisor is this program again, started once. It pays for all that is
// slow: the user namespace, the root file system and the cells, each of which
// serves one step after another.
package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// ErrClosed is the error of Run after Close.
var ErrClosed = errors.New("the sandbox is closed")

var errTimeout = errors.New("the step timed out")

// A Sandbox runs any number of steps at once.
type Sandbox struct {
	dir    string // Config.Dir, made absolute
	config Config // as the supervisor gets it: defaults filled in, Dir without links

	intruders *intruders.Watcher

	closed      context.Context
	markClosed  context.CancelCauseFunc
	killed      context.Context
	markKilled  context.CancelFunc
	supervisors sync.WaitGroup

	mutex   sync.Mutex
	current *connection     // nil once closed
	system  []fileID        // of config.System, from just before current started
	mounts  image.MountView // likewise
	covers  image.Version   // whose unlisted directories current has covered, if it has any
}

// ErrHindered reports a step that must run again, with its directories as new, and Unheld.
var ErrHindered = errors.New("the step asks for a seccomp listener of its own")

// Start returns a Sandbox that has proved that it can run a step.
func Start(config Config) (*Sandbox, error) {
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return nil, err
	}
	if config.Dir, err = filepath.EvalSymlinks(dir); err != nil {
		return nil, err
	}
	if config.System == nil {
		config.System = image.SystemPaths()
	}
	if err := errors.Join(CheckHidden(config.Dir, config.System), checkOvercommit()); err != nil {
		return nil, err
	}
	if config.Limits, err = config.Limits.withDefaults(dir); err != nil {
		return nil, err
	}
	if config.Reservable, err = config.Limits.reservable(dir); err != nil {
		return nil, err
	}
	s := &Sandbox{dir: dir, config: config}
	s.intruders, _ = intruders.Open() // the builder tells of that
	s.closed, s.markClosed = context.WithCancelCause(context.Background())
	s.killed, s.markKilled = context.WithCancel(context.Background())
	defer time.AfterFunc(2*patience, s.Kill).Stop()
	if err := s.probe(); err != nil {
		release(s)
		return nil, fmt.Errorf("start the sandbox: %w", explainRefusal(err))
	}
	return s, nil
}

// Limits returns the bounds on each step, with the defaults filled in.
func (s *Sandbox) Limits() Limits { return s.config.Limits }

// probe goes through all of a run, up to a program that does not exist.
func (s *Sandbox) probe() error {
	dir, err := os.MkdirTemp(s.dir, "probe")
	if err != nil {
		return err
	}
	spec := Spec{Layers: []string{dir + "/layer"}, Upper: dir + "/upper", Work: dir + "/work", Argv: []string{"./absent"}}
	if err = errors.Join(os.Mkdir(spec.Layers[0], 0o755), os.Mkdir(spec.Upper, 0o755), os.Mkdir(spec.Work, 0o755)); err == nil {
		_, err = s.run(context.Background(), spec, new(intruders.Run), func() {})
	}
	return errors.Join(err, RemoveAll(dir))
}

// Run runs one step, and returns when none of its processes is left. An error
// is never the step's doing: it is a fault of this machine, or the end of ctx.
func (s *Sandbox) Run(ctx context.Context, spec Spec) (Exit, error) {
	watched := s.intruders.Begin()
	exit, err := s.run(ctx, spec, watched, s.prepare)
	found := s.intruders.End(watched)
	if err == nil && (exit.Ending == Exited || exit.Ending == Signalled) {
		exit = exit.with(found, s.intruders.Exact())
	}
	return exit, err
}

// with adds what the kernel told to what the supervisor saw. Where that names every sender, it settles whose a signal was.
func (e Exit) with(found intruders.Findings, exact bool) Exit {
	if exact && !found.Lossy {
		e.Intruder, e.Suspect = 0, false
	} else if exact && e.Intruder != 0 { // the step's own stop may be among what was lost
		slog.Info("the kernel dropped events, so a stopped init is taken for a stopped step")
	}
	e.Intruder, e.Suspect = cmp.Or(e.Intruder, found.Intruder), e.Suspect || found.Suspect
	return e
}

// prepare opens the next step's call.
func (s *Sandbox) prepare() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.current; c != nil && c.spare == nil {
		c.spare, _ = c.open(nil) // the next step will meet the error itself
	}
}

// Ping returns when the supervisor has answered a call with no step in it, or has died.
func (s *Sandbox) Ping() {
	if call, err := s.open(nil); err == nil { // the next step will meet the error itself
		s.prepare()
		(&Mounts{call}).Wait()
	}
}

// run calls meanwhile once the step is under way.
func (s *Sandbox) run(ctx context.Context, spec Spec, watched *intruders.Run, meanwhile func()) (Exit, error) {
	if spec.Observe != nil {
		*spec.Observe = tracer.Report{Unsure: "it was not started"}
	}
	if reason := spec.flaw(); reason != "" {
		return Exit{Ending: NotStarted, Reason: reason}, nil
	}
	request, err := newRequest(s.dir, &spec)
	if err != nil {
		return Exit{}, err
	}
	if request.name = watched.Name; ctx.Err() != nil {
		return Exit{}, ctx.Err()
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(s.closed, func() { stop(ErrClosed) })()

	call, err := s.open(spec.Console)
	if err != nil {
		return Exit{}, err
	}
	if spec.Mounts != nil {
		spec.Mounts.call = call
	} else {
		defer call.close()
	}
	if spec.Timeout > 0 {
		expire(running, spec.Timeout, spec.Stalled, func() { stop(errTimeout) })
	}
	var reply reply
	var started func()
	if request.announced {
		started = spec.Started
	}
	if err = request.send(call.socket); err == nil {
		meanwhile()
		reply, err = call.await(running, spec.Output, started)
	}
	watched.Ended = reply.Ended
	if reply.Observed != nil {
		err = reply.decodeObserved(spec.Observe)
	}
	switch cause := context.Cause(running); {
	case reply.Hindered:
		return Exit{}, ErrHindered
	case err == nil && !reply.Stopped:
		// The watchdog never sees a quick step.
		written, given := []string{spec.Upper}, spec.Given
		if spec.Written != nil {
			written = spec.Written()
		}
		if !slices.Contains(written, spec.Upper) {
			given = 0
		}
		if limits := s.config.Limits; limits.diskUse(written...)-given > limits.DiskBytes {
			return limits.PassedDisk(), nil
		}
		return reply.Exit, nil
	case err == nil && errors.Is(cause, errTimeout):
		return Exit{Ending: TimedOut}, nil
	case ctx.Err() != nil:
		return Exit{}, ctx.Err()
	case errors.Is(cause, ErrClosed):
		return Exit{}, ErrClosed
	default:
		return Exit{}, fmt.Errorf("sandbox: %w", err)
	}
}

// open begins a call. It first replaces a supervisor that has died, or whose
// bind mounts hold system files that have been replaced or covered, as an upgrade does
// to /etc/ld.so.cache. The old one finishes its steps.
func (s *Sandbox) open(console *os.File) (*call, error) {
	system := identify(s.config.System)
	mounts, err := image.Mounts(s.config.System)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed.Err() != nil {
		return nil, ErrClosed
	}
	var covers image.Version // a cover goes with its directory, so each version needs its own
	if s.config.Image != nil {
		if covers = s.config.Image(); len(covers.Unlisted()) == 0 {
			covers = image.Version{}
		}
	}
	if s.current != nil && slices.Equal(system, s.system) && mounts == s.mounts && covers == s.covers {
		if call, err := s.current.open(console); !errors.Is(err, errSupervisorGone) {
			return call, err
		}
	}
	config := s.config
	for _, dir := range covers.Unlisted() {
		config.Covered = append(config.Covered, []byte(dir))
	}
	next, err := startSupervisor(s.killed, config, &s.supervisors)
	if err != nil {
		return nil, err
	}
	if s.current != nil {
		s.current.retire()
	}
	s.current, s.system, s.mounts, s.covers = next, system, mounts, covers
	return next.open(console)
}

// Kill ends the running steps without the help of a supervisor, which may be stuck.
// It does not wait, and only Close may follow it.
func (s *Sandbox) Kill() {
	s.markClosed(ErrClosed)
	s.markKilled()
}

// Close kills the running steps and waits for the supervisor to end.
func (s *Sandbox) Close() error {
	defer time.AfterFunc(patience, s.Kill).Stop()
	s.markClosed(ErrClosed)
	s.mutex.Lock()
	if s.current != nil {
		s.current.retire()
		s.current = nil
	}
	s.mutex.Unlock()
	s.supervisors.Wait()
	return nil
}

// A fileID changes when a path comes to name another file. It is zero for none.
type fileID struct {
	device, inode uint64
	changed       syscall.Timespec // only for links: nothing holds them open, so their inodes are reused
}

func identify(paths []string) []fileID {
	ids := make([]fileID, len(paths))
	for i, path := range paths {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) != nil {
			continue
		}
		ids[i] = fileID{device: stat.Dev, inode: stat.Ino}
		if stat.Mode&syscall.S_IFMT == syscall.S_IFLNK {
			ids[i].changed = stat.Ctim
		}
	}
	return ids
}
