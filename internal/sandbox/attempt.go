package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
)

// serve runs one step and answers the builder. It closes both descriptors.
func (s *supervisor) serve(socket *os.File, output int) {
	defer release(socket)
	answer := func(r reply) { _ = r.send(socket) } // the builder may be gone

	r, err := readRequest(socket)
	var c *cell
	var filter stepFilter
	var pauses int
	if err == nil {
		filter, pauses = s.filterFor(r), s.pauses.count()
		var step *plan
		var mount systemCall
		step, mount, err = planStep(r, filter)
		defer step.pins.Unpin()
		if err == nil {
			c, err = s.start(step, mount, lastingID(r), r.nice == 0, output)
		}
	}
	closeDescriptors(output)
	if errors.As(err, new(unplaceable)) {
		answer(reply{Exit: Exit{Ending: NotStarted, Reason: err.Error()}})
		return
	} else if err != nil {
		answer(reply{Fault: newFault(err, true)})
		return
	}

	var seen *observation
	found, done := takeCensus(c.pid), make(chan struct{})
	awaitReport := func() {
		c.awaitReport(found.endBeforeSweep)
		close(done)
	}
	if filter.listens {
		seen = s.observe(c, r, awaitReport, func() { close(done) })
	} else {
		go awaitReport()
	}
	verdict, decided := s.watch(c, done, socket, r)
	found.end()
	if decided || !c.turn.reaped {
		c.destroy()
		if !decided {
			verdict = c.outcome(r.argv[0], s.limits)
		}
		answer(seen.complete(verdict, s.limits))
		return
	}
	verdict = c.outcome(r.argv[0], s.limits)
	if verdict.Ended = intruders.Now(); verdict.Exit.Ending == Exited {
		verdict.Exit.Unheld = !filter.listens
		if c.wasStopped() {
			verdict.Exit.Intruder = unix.SIGSTOP // whoever paused the builder's processes took the step's along
		}
		verdict.Exit.Paused = found.debugged || s.pauses.count() != pauses
		verdict.Exit.Suspect = found.suspect
	}
	answer(seen.complete(verdict, s.limits))
	if c.awaitTidy() && verdict.Exit.Ending == Exited && c.turn.leftovers == 0 {
		s.idle.add(c)
	} else {
		c.destroy()
	}
}

// lastingID names the directory that should stay mounted, or is zero. A mount keeps its inode from being reused.
func lastingID(r *request) fileID {
	if !r.lasting {
		return fileID{}
	}
	return identify([]string{r.upper})[0]
}

// start hands a step to an idle cell, or else to a new one.
func (s *supervisor) start(step *plan, mount systemCall, lasting fileID, urgent bool, output int) (*cell, error) {
	for c := s.idle.take(lasting, urgent); c != nil; c = s.idle.take(lasting, urgent) {
		if c.cue(step, mount, lasting, output) == nil {
			return c, nil
		}
		c.destroy()
	}
	c, err := newCell(s.limits)
	if err != nil {
		return nil, err
	}
	if err := c.cue(step, mount, lasting, output); err != nil {
		c.destroy()
		return nil, cmp.Or(c.failure(), err)
	}
	return c, nil
}

// watch waits for init's outcome. If the builder or a limit ends the step first, it returns that verdict.
func (s *supervisor) watch(c *cell, done <-chan struct{}, socket io.Reader, r *request) (verdict reply, decided bool) {
	stopped := whenReadable(socket)
	dog := newWatchdog(s.limits, &s.machine, c.pid, r)
	timer := time.NewTimer(watchInterval)
	defer timer.Stop()
	for {
		select {
		case <-done:
			return reply{}, false
		case <-stopped:
			return reply{Stopped: true}, true
		case <-timer.C:
			_ = unix.Kill(c.pid, unix.SIGCONT) // a stopped init would never report
			if reason := dog.inspect(); reason != "" {
				return reply{Exit: Exit{Ending: LimitPassed, Reason: reason}}, true
			}
			timer.Reset(untilNextRound())
		}
	}
}

// whenReadable returns a channel that is closed at r's next byte, or its end.
func whenReadable(r io.Reader) <-chan struct{} {
	readable := make(chan struct{})
	go func() {
		_, _ = r.Read(make([]byte, 1))
		close(readable)
	}()
	return readable
}

// failure returns the error of the call at which p's script stopped, if any.
func (p *process) failure() error {
	if p.errno == 0 || p.made == len(p.script) {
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
func (c *cell) outcome(program string, limits Limits) reply {
	t := &c.turn
	if t.main.refused() {
		return reply{Exit: Exit{Ending: NotStarted, Reason: t.main.failure().Error()}}
	}
	if err := cmp.Or(c.failure(), t.main.failure()); err != nil {
		return reply{Fault: newFault(err, true)}
	}
	written := max(t.blocks*512, c.newlyWritten())
	switch status, errno := t.status, t.main.errno; {
	case t.mountErrno != 0:
		return reply{Fault: newFault(fmt.Errorf("%s: %w", t.mount.purpose, t.mountErrno), t.mountErrno != unix.ENOSPC)}
	case t.cloneErrno != 0:
		return reply{Fault: newFault(fmt.Errorf("start a process: %w", t.cloneErrno), false)}
	case !t.reaped:
		return reply{Fault: &fault{Message: "the step's init was killed"}}
	case errno == unix.ENOMEM || errno == unix.EAGAIN || errno == unix.ENFILE || errno == unix.EIO:
		return reply{Fault: newFault(fmt.Errorf("load %q: %w", program, errno), false)}
	case errno != 0:
		return reply{Exit: Exit{Ending: NotStarted, Reason: strconv.Quote(program) + ": " + errno.Error()}}
	case limits.tmpUse(&c.tmp.space) >= limits.MemoryBytes:
		return reply{Exit: Exit{Ending: LimitPassed, Reason: limits.memory()}}
	case t.leftovers >= limits.Processes:
		return reply{Exit: Exit{Ending: LimitPassed, Reason: limits.processes()}}
	case status.Signaled():
		return reply{Exit: Exit{Ending: Signalled, Signal: status.Signal(), Written: written}}
	default:
		return reply{Exit: Exit{Ending: Exited, Code: status.ExitStatus(), Written: written, Forks: t.forks()}}
	}
}

// forks is the last process id, less those of init and main. It is unbounded if init could not read that.
func (t *turn) forks() int64 {
	var unused string
	var last int64
	if _, err := fmt.Sscan(string(t.loadavg[:]), &unused, &unused, &unused, &unused, &last); err != nil {
		return math.MaxInt64
	}
	return last - 2
}
