package sandbox

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// serve makes a jail, and runs steps in it until it is spent or the builder has done with it.
func (s *supervisor) serve(socket int, files *os.File) {
	defer release(files)
	builder, err := openChannel(socket)
	if err != nil {
		return
	}
	defer release(builder)
	s.processors.claim(jailShare)
	defer s.processors.claim(-jailShare)
	c, err := newJail(s.settings, files)
	if err == nil {
		defer c.forgetSystem()
		defer c.destroy()
		err = c.introduce(builder)
	}
	if err != nil {
		_ = builder.send(reply{Fault: newFault(err, true)}) // it may be gone
		return
	}
	for {
		var r request
		if files, err := builder.receive(&r); err != nil || !s.attempt(c, &r, files[:2], files[2:], builder) {
			return
		}
	}
}

func (c *jail) introduce(builder *channel) error {
	namespace, err := os.Open(c.proc("ns/pid"))
	if err != nil {
		c.destroy()
		return cmp.Or(c.failure(), err)
	}
	defer release(namespace)
	c.namespace = namespaceOf(c.pid, "pid")
	return builder.send(reply{Namespace: c.namespace},
		descriptorOf(c.files), descriptorOf(c.pidfd), descriptorOf(namespace))
}

// attempt runs one step, answers the builder, and reports whether the jail is as new again.
func (s *supervisor) attempt(c *jail, r *request, output, volume []int, builder *channel) (reusable bool) {
	filter, paused, dog := s.filterFor(r), s.watchPauses(c), s.newWatchdog(c, r)
	if filter.log != nil {
		defer filter.log.Release()
	}
	if c.root != r.Root {
		preload(r.Root)
	}
	held := s.watchHoldups(c, r, volume, filter)
	defer held.end()
	r.Apart = r.Apart || s.swarms.isRecent()
	step, t, err := s.planTurn(c, r, filter)
	defer step.pins.Unpin()
	defer func() {
		if !reusable {
			c.destroy() // before the pins go
		}
	}()
	if err == nil && c.cgroup != "" && c.memory != dog.limits.MemoryBytes {
		c.memory = dog.limits.MemoryBytes
		err = setControl(string(c.cgroup), "memory.max", c.memory)
	}
	if err == nil {
		if err = c.cue(t, output); err != nil {
			c.destroy()
			err = cmp.Or(c.failure(), err)
		}
	}
	if err != nil {
		closeDescriptors(output...)
	}
	if errors.As(err, new(unplaceable)) {
		_ = builder.send(reply{Exit: Exit{Ending: NotStarted, Reason: err.Error()}})
		return false
	} else if err != nil {
		_ = builder.send(reply{Fault: newFault(err, true)})
		return false
	}
	if c.root != r.Root {
		c.root = r.Root
		c.forgetSystem()
	}

	found, seen := takeCensus(c.pid, !s.Guarded), s.observe(c, r, filter.log, held.tracer)
	var verdict reply
	var decided bool
	load := s.swarms.watch(c, r, held)
	ending := termination{builder: builder, root: jailOf(c.procDir)}
	mayGoOn := func() bool {
		if ending.heed(); decided {
			return false
		} else if decided = !r.Unrecorded && load.mustEnd(); decided {
			verdict.Exit = Exit{Ending: Signalled, Signal: unix.SIGKILL, Swarmed: true}
		} else {
			verdict.Exit, decided = dog.inspect()
		}
		return !decided
	}
	err = c.await(func() {
		ending.awaitOthers(mayGoOn)
		found.endBeforeSweep()
	}, seen.trace, mayGoOn)
	if seen.lost(err); decided {
		kill(c.pidfd) // since what follows may wait for the builder
	}
	waited := held.end()
	if found.end(); decided || !c.turn.reaped {
		c.destroy()
	}
	if ending.begun { // whatever the step has made of that
		verdict = reply{Stopped: true}
	} else if !decided {
		verdict = c.outcome(r, dog)
	}
	s.stepsMemory.note(dog, 0)
	verdict.Exit.PeakMemory = max(dog.peak, s.beyondOwn(c.turn.largest<<10)+dog.files)
	if exit := &verdict.Exit; exit.Ending == Exited && c.pid > 0 {
		exit.Unheld = r.OnDisk && !filter.listens
		if c.wasStopped() {
			exit.Intruder = unix.SIGSTOP // whoever paused the builder's processes took the step's along
		}
		exit.Paused = paused() || found.debugged
		exit.Suspect, exit.Deaths = found.stopped || c.turn.stopped && !s.Guarded || found.deaths != 0, found.deaths
		verdict.Toll = found.toll
	}
	reusable = err == nil && c.pid > 0 && c.pauses.known && verdict.Exit.Ending == Exited &&
		c.turn.leftovers == 0 && c.turn.reset
	verdict = seen.complete(verdict, s.Limits)
	verdict.Exit.SysinfoFailed = filter.hasSentinel && held.tracer.activity.Demand().Withdrawn > 0
	verdict.Waits, verdict.Exit.Overloaded = waited, load.end(verdict.Exit.Forks)
	verdict.Ready = reusable && c.turn.tidy && verdict.Exit.Ending == Exited
	closeDescriptors(output...) // only now, so that the builder wakes once for their end and the reply
	return builder.send(verdict) == nil && reusable &&
		(verdict.Ready || !c.turn.tidy && c.await(nil, nil, nil) == nil && builder.send(reply{}) == nil)
}

// beyondOwn returns zero for a peak of memory that may be the supervisor's, which a main process has up to its exec.
func (s *supervisor) beyondOwn(peak int64) int64 {
	if peak > s.ownPeak.Load() {
		status, _ := os.ReadFile("/proc/self/status")         // or else the peak stands
		s.ownPeak.Store(field(status, "VmHWM") << 10 * 9 / 8) // the kernel's counts are not exact
	}
	if peak <= s.ownPeak.Load() {
		return 0
	}
	return peak
}

// failure returns the error of the call at which p's script stopped, if any.
func (p *process) failure() error {
	if p == nil || p.errno == 0 || p.made == len(p.script) {
		return nil
	}
	return fmt.Errorf("%s: %w", p.script[p.made].purpose, p.errno)
}

// refused reports whether p's script stopped at a path that the step chose badly.
func (p *process) refused() bool {
	badPath := []unix.Errno{unix.ENOENT, unix.ENOTDIR, unix.ELOOP, unix.ENAMETOOLONG, unix.EACCES, unix.EROFS}
	return p.failure() != nil && p.script[p.made].ownFault && slices.Contains(badPath, p.errno)
}

// outcome reads what init and the main process left in memory.
func (c *jail) outcome(r *request, dog *watchdog) reply {
	t := &c.turn
	if t.main.refused() {
		return reply{Exit: Exit{Ending: NotStarted, Reason: t.main.failure().Error()}}
	}
	if err := cmp.Or(c.failure(), t.sentinel.failure(), t.main.failure()); err != nil {
		return reply{Fault: newFault(err, true)}
	}
	switch errno := t.main.errno; {
	case t.errno != 0:
		return reply{Fault: newFault(fmt.Errorf("%s: %w", t.before[t.made].purpose, t.errno), t.errno != unix.ENOSPC)}
	case t.cloneErrno != 0:
		return reply{Fault: newFault(fmt.Errorf("start a process: %w", t.cloneErrno), false)}
	case !t.reaped:
		return reply{Stopped: true}
	case slices.Contains([]unix.Errno{unix.ENOMEM, unix.EAGAIN, unix.ENFILE, unix.EIO, unix.ENOTCONN}, errno):
		return reply{Fault: newFault(fmt.Errorf("load %q: %w", r.Argv[0], errno), false)}
	case errno != 0:
		return reply{Exit: Exit{Ending: NotStarted, Reason: strconv.Quote(r.Argv[0]) + ": " + errno.Error()}}
	}
	if exit, met := dog.conclude(&c.tmp.space, t.leftovers); met { // it never sees a quick step
		return reply{Exit: exit}
	}
	exit := Exit{Ending: Exited, Code: t.status.ExitStatus(), Forks: t.forks()}
	if t.status.Signaled() {
		exit = Exit{Ending: Signalled, Signal: t.status.Signal()}
	}
	return reply{Exit: exit}
}

// forks is the last process id, less those of init and main. It is unbounded if init could not read that.
func (t *turn) forks() int64 {
	text, _, _ := bytes.Cut(t.loadavg[:], []byte("\n"))
	last, err := strconv.ParseInt(string(text[bytes.LastIndexByte(text, ' ')+1:]), 10, 64)
	if err != nil {
		return math.MaxInt64
	}
	return last - 2
}
