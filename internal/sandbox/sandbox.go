// Package sandbox runs each step alone in Linux namespaces, as root or as an ordinary user.
//
// A step sees a tree as its root, its inputs in /build, an empty /tmp, and nothing else of the machine: no network
// but its own loopback, no other process, and no other file. It has no capabilities and cannot gain any. It changes
// nothing but its Space, and no process of it outlives Run or the builder.
//
// A step may instead see its inputs at other paths (places.go), and may be observed (observe.go).
//
// Three kinds of process take part:
//
//	builder         Sandbox.Run              sandbox.go, space.go, connection.go
//	└─ supervisor   one, and their tracer    supervisor.go, root.go, attempt.go, observe.go
//	   └─ init      one a jail, its PID 1    jails.go, script.go, init.go
//	      └─ step
//
// The supervisor is this program again, started once. It pays for all that is slow: the user namespace, the mounts
// and the jails, each of which serves one step after another. The builder mounts nothing, and reaches a tmpfs only
// by its descriptor. So no mount has a path on the machine, and none outlives the builder.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

var (
	// ErrClosed is the error of Run after Close.
	ErrClosed = errors.New("the sandbox is closed")
	// ErrGone says that the Sandbox can run nothing more. Only a new one can.
	ErrGone = errors.New("the sandbox's supervisor has ended")
	// ErrHindered reports a step that must run again, in a new Space, and Hindered.
	ErrHindered = errors.New("the step asks for a seccomp listener, or the kernel could not log its look-ups")

	errTimeout = errors.New("the step timed out")
)

// A Sandbox runs any number of steps at once.
type Sandbox struct {
	config   settings
	traits   string
	files    unix.Rlimit          // on open ones, as the supervisor inherited it
	diskOnly bool                 // no Space can be in memory
	counter  *intruders.Counter   // nil unless guarded
	exits    *intruders.Connector // nil if guarded, or if the kernel refuses

	supervisor  *os.Process
	ended       chan struct{} // closed when the supervisor has
	control     *channel
	shelf, fuse *os.File
	namespace   uint32 // the supervisor's, of process ids

	stallDetector stallDetector
	closed        context.Context
	markClosed    context.CancelFunc
	mutex         sync.Mutex
	idle          []*line // the last to be used comes last
}

// Start returns a Sandbox that has proved that it can run a step. It does not look into the FUSE mount.
func Start(config Config) (*Sandbox, error) {
	s := &Sandbox{ended: make(chan struct{})}
	s.closed, s.markClosed = context.WithCancel(context.Background())
	s.stallDetector.stops = countStops()
	if err := s.configure(config); err != nil {
		return nil, err
	}
	if err := s.startSupervisor(); err != nil {
		return nil, fmt.Errorf("start the sandbox: %w", explainRefusal(err))
	}
	defer time.AfterFunc(patience, s.Kill).Stop()
	err := s.probe()
	if err == nil {
		err = s.rehearse()
	}
	if err != nil {
		release(s)
		release(s.fuse)
		return nil, fmt.Errorf("start the sandbox: %w", explainRefusal(err))
	}
	return s, nil
}

func (s *Sandbox) configure(config Config) (err error) {
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return err
	}
	if config.Dir, err = filepath.EvalSymlinks(config.Dir); err != nil {
		return err
	}
	if err := errors.Join(CheckHidden(config.Dir, config.System), checkOvercommit()); err != nil {
		return err
	}
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &s.files); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	if config.Limits, err = config.Limits.withDefaults(config.Dir); err != nil {
		return err
	}
	if config.Guarded {
		if err := CanGuard(); err != nil {
			return fmt.Errorf("the builder cannot guard its steps: %w", err)
		}
		s.counter, _ = intruders.Open() // CanGuard has tried that
		s.config.Kernel = s.counter.Layout
		if s.config.Sleeps, err = s.counter.TableID(); err != nil {
			return err
		}
	} else {
		s.exits, _ = intruders.Connect() // or else only the census looks for kills
	}
	s.config.Config, s.config.RealTime = config, CanServeInRealTime()
	if config.Cgroup {
		s.config.CgroupDir, err = takeCgroup()
	}
	return err
}

// rehearse goes through all of a run, up to a program that does not exist.
func (s *Sandbox) rehearse() (err error) {
	empty := Dir{Shelf: true, Name: "empty"} // no jail keeps it, since one whose step did not start is spent
	if err := os.Mkdir(s.Shelf()+"/"+empty.Name, 0o755); err != nil {
		return err
	}
	spec, newSpace := Spec{Root: empty, Argv: []string{"./absent"}}, s.NewPlainSpace
	if s.CanOverlay() {
		spec.Lower, newSpace = empty, s.NewSpace
	}
	if spec.Space, err = newSpace(false); err != nil {
		return err
	}
	_, err = s.Run(context.Background(), spec)
	spec.Space.Release()
	return errors.Join(err, os.Remove(s.Shelf()+"/"+empty.Name))
}

// Limits returns the bounds on each step, with the defaults filled in.
func (s *Sandbox) Limits() Limits { return s.config.Limits }

// Fuse returns the connection of the FUSE mount, or nil if there is none. The caller serves it, and closes it.
func (s *Sandbox) Fuse() *os.File { return s.fuse }

// Shelf returns the path, for this process alone, of a tmpfs that lasts until Close.
func (s *Sandbox) Shelf() string { return pathOf(s.shelf) }

// Owners returns the ids that the FUSE server gives to inputs and to the files of a root.
// Unguarded they are the same, since an ordinary user's namespace can have only one.
func (s *Sandbox) Owners() (step, system Owner) {
	if s.config.Guarded {
		return Owner{hostID, hostID}, Owner{}
	}
	return Owner{UserID, GroupID}, Owner{UserID, GroupID}
}

// Run runs one step, and returns when none of its processes is left. An error
// is never the step's doing: it is a fault of this machine, or the end of ctx.
func (s *Sandbox) Run(ctx context.Context, spec Spec) (Exit, error) {
	if spec.Observe != nil {
		*spec.Observe = tracer.Report{Unsure: "it was not started"}
	}
	if reason := spec.flaw(); reason != "" {
		return Exit{Ending: NotStarted, Reason: reason}, nil
	}
	request, err := newRequest(&spec)
	if err != nil {
		return Exit{}, err
	} else if ctx.Err() != nil {
		return Exit{}, ctx.Err()
	}
	if spec.ServedInRealTime && s.config.RealTime {
		defer s.serveInRealTime(spec.Space)()
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(s.closed, func() { stop(ErrClosed) })()
	timely, timeOut := context.WithCancelCause(running)
	defer timeOut(nil)
	if spec.Timeout > 0 {
		expire(running, spec.Timeout, spec.Stalled, func() {
			timeOut(errTimeout)
			expire(running, lastWords, spec.Stalled, func() { stop(errTimeout) })
		})
	}
	reply, err := s.call(running, timely, request, spec)
	if reply.Observed != nil {
		*spec.Observe = *reply.Observed
	}
	if spec.OwnSignals != nil {
		*spec.OwnSignals = ^reply.NotOwn
	}
	switch cause := context.Cause(timely); {
	case err == nil && reply.Hindered:
		return Exit{}, ErrHindered
	case err == nil && !reply.Stopped:
		return reply.Exit, nil
	case err == nil && errors.Is(cause, errTimeout):
		return Exit{Ending: TimedOut, Woken: reply.Exit.Woken, Overloaded: reply.Exit.Overloaded}, nil
	case ctx.Err() != nil:
		return Exit{}, ctx.Err()
	default:
		return Exit{}, s.explain(err)
	}
}

// call runs a step in its jail, and fills in its Waits.
func (s *Sandbox) call(ctx, timely context.Context, r *request, spec Spec) (reply, error) {
	if spec.Waits == nil {
		spec.Waits = new(waits.Tally)
	}
	watch := s.stallDetector.join(nil)
	defer watch.leave()
	var forLog waits.Tally
	var found intruders.Findings
	answer, err := s.count(spec.Space.line, &found, func() (reply, error) {
		return spec.Space.line.call(ctx, timely, r, &spec, &forLog)
	})
	gaps := watch.gapsSince(0)
	if !s.config.Guarded && (answer.Exit.Deaths != 0 || answer.Exit.Ending == Signalled) { // nothing tells when
		found.Cuts = waits.Span{From: watch.began, To: waits.Now()}
	}
	if found.Cuts != (waits.Span{}) && spec.AwaitReads != nil && err == nil {
		began := waits.Now()
		spec.AwaitReads()
		answer.Waits.Silences = append(answer.Waits.Silences, waits.Span{From: began, To: waits.Now()})
	}
	forFiles, forBuilder := waitsForFiles(answer.Waits, gaps, found, r.isTimed(s.config.Guarded) && err == nil)
	spec.Waits.AddFor(waits.Tracer, answer.Waits.Tracer...)
	spec.Waits.AddFor(waits.Files, forFiles...)
	spec.Waits.AddFor(waits.Processor, answer.Waits.Processor...)
	var starved waits.Tally
	starved.Add(append(waits.Common(forLog.Spans(), gaps), forBuilder...)...)
	spec.Waits.AddFor(waits.Builder, starved.Spans()...)
	return answer, err
}

// count adds to a call's reply what the kernel has counted meanwhile, and fills in found if it is guarded.
func (s *Sandbox) count(l *line, found *intruders.Findings, call func() (reply, error)) (reply, error) {
	if s.counter == nil {
		return s.countUnguarded(l, call)
	}
	if err := s.counter.Begin(l.number, s.namespace); err != nil {
		return reply{}, err
	}
	r, err := call()
	var countErr error
	*found, countErr = s.counter.End(l.number)
	if exit := &r.Exit; exit.Ending == Exited || exit.Ending == Signalled {
		exit.Intruder, exit.Paused = found.Signal, exit.Paused || found.Held
	}
	r.Exit.SysinfoFailed = found.SysinfoFailed // which may be why it passed its limit
	return r, errors.Join(err, countErr)
}

// countUnguarded takes a signal for another's if it ended more processes than the step's calls can have.
func (s *Sandbox) countUnguarded(l *line, call func() (reply, error)) (reply, error) {
	end := func() (none intruders.Events) { return none }
	if s.exits != nil {
		end = s.exits.Follow(l.initID, int32(s.supervisor.Pid))
	}
	r, err := call()
	heard := end()
	if r.NotOwn != 0 {
		r.NotOwn |= r.Toll.Beyond(r.Victims) | heard.Toll.Beyond(r.Victims)
	}
	if exit := &r.Exit; exit.Ending == Exited {
		exit.Deaths, exit.Paused = exit.Deaths|heard.Deaths, exit.Paused || heard.Debugged
		exit.Suspect = exit.Suspect || exit.Deaths != 0
	}
	return r, err
}

// explain returns the error for a call that failed.
func (s *Sandbox) explain(err error) error {
	if _, answered := errors.AsType[*fault](err); !answered && s.closed.Err() == nil && s.isGone() {
		return ErrGone
	} else if s.closed.Err() != nil {
		return ErrClosed
	}
	return fmt.Errorf("sandbox: %w", err)
}

// Ping returns when the supervisor has answered a call with no step in it, or has died.
func (s *Sandbox) Ping() {
	if ours, theirs, err := pipe(); err == nil { // the next step will meet the error itself
		defer release(ours)
		_ = s.control.hand(theirs, theirs, theirs)
		closeDescriptors(theirs)
		_, _ = ours.Read(make([]byte, 1))
	}
}

// Kill ends the running steps without the help of the supervisor, which may be stuck.
// It does not wait, and only Close may follow it.
func (s *Sandbox) Kill() {
	s.markClosed()
	_ = s.supervisor.Kill() // it may have ended already
}

// Close kills the running steps and waits for the supervisor to end.
func (s *Sandbox) Close() error {
	defer time.AfterFunc(patience, s.Kill).Stop()
	s.markClosed()
	release(s.control)
	for l := s.takeIdle(true, nil); l != nil; l = s.takeIdle(true, nil) {
		l.close()
	}
	<-s.ended
	release(s.shelf)
	if s.config.Cgroup {
		sweepCgroups(jailCgroups(s.config.CgroupDir, s.namespace))
	}
	return nil
}
