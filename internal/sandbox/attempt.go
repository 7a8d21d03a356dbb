package sandbox

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An attempt is one step as the supervisor sees it.
type attempt struct {
	*launch
	program string
	pid     int      // init's. It stays valid until reap.
	pidfd   *os.File // readable when init has ended
	done    *os.File // takes init's cue; readable when init has an outcome, or has died
	cell    cell
}

// serve runs one step and answers the builder. It closes both descriptors.
func (s *supervisor) serve(socket *os.File, output int) {
	defer release(socket)
	answer := func(r reply) { _ = r.send(socket) } // the builder may be gone

	a, startErr := s.start(output)
	closeDescriptors(output)
	r, err := readRequest(socket)
	if err := cmp.Or(err, startErr); err != nil {
		if startErr == nil {
			a.kill()
			s.cells.giveBack(a.cell, false)
		}
		answer(reply{Fault: newFault(err, true)})
		return
	}
	a.program = r.argv[0]
	a.complete(r)
	_, _ = a.done.Write([]byte{0}) // an init that has ended leaves its reason in memory

	verdict, decided := s.watch(a, socket, r.upper)
	if !decided && a.init.reaped {
		answer(a.outcome(s.limits))
		a.reap()
	} else {
		a.kill()
		if !decided {
			verdict = a.outcome(s.limits)
		}
		answer(verdict)
	}
	s.cells.giveBack(a.cell, a.init.tidied)
}

// start makes an init, which readies all that it can and then waits for its cue.
func (s *supervisor) start(output int) (*attempt, error) {
	cell, err := s.cells.take()
	if err != nil {
		return nil, err
	}
	done, doneEnd, err := channel()
	if err != nil {
		s.cells.giveBack(cell, true)
		return nil, err
	}
	defer closeDescriptors(doneEnd)
	a := &attempt{done: done, cell: cell}
	a.launch = s.plan(descriptors{cell: cell, output: output, done: doneEnd})
	if a.pid = clone(&a.init.clone, a.init, runProcess); a.pid < 0 {
		a.pins.Unpin()
		release(done)
		s.cells.giveBack(cell, true)
		return nil, fmt.Errorf("create a PID namespace: %w", syscall.Errno(-a.pid))
	}
	_ = unix.SetNonblock(int(a.init.pidfd), true) // or else reap blocks a thread
	a.pidfd = os.NewFile(uintptr(a.init.pidfd), "pidfd")
	return a, nil
}

// watch waits for init's outcome. If the builder or a limit ends the step first, it returns that verdict.
func (s *supervisor) watch(a *attempt, socket io.Reader, upper string) (verdict reply, decided bool) {
	done, stopped := whenReadable(a.done), whenReadable(socket)
	dog := newWatchdog(s.limits, a.pid, upper)
	timer := time.NewTimer(watchInterval)
	defer timer.Stop()
	for {
		select {
		case <-done:
			return reply{}, false
		case <-stopped:
			return reply{Stopped: true}, true
		case <-timer.C:
			if reason := dog.inspect(); reason != "" {
				return reply{Exit: Exit{Ending: LimitPassed, Reason: reason}}, true
			}
			timer.Reset(watchInterval)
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

func (a *attempt) kill() {
	_ = unix.Kill(a.pid, unix.SIGKILL) // and so all of its namespace
	a.reap()
}

// reap waits until init has ended, and frees what it used.
func (a *attempt) reap() {
	collect := func(options int) bool {
		pid, err := unix.Wait4(a.pid, nil, options, nil)
		return pid == a.pid || err == unix.ECHILD
	}
	raw, err := a.pidfd.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool { return collect(unix.WNOHANG) })
	}
	for err != nil && !collect(0) {
		continue // init's memory may not be freed under it
	}
	a.pins.Unpin()
	release(a.pidfd)
	release(a.done)
}

// outcome reads what init and the main process left in memory.
func (a *attempt) outcome(limits Limits) reply {
	for _, p := range []*process{a.init, a.main} {
		if p.errno != 0 && p.made < len(p.script)+len(p.sequel) {
			call := slices.Concat(p.script, p.sequel)[p.made]
			return reply{Fault: newFault(fmt.Errorf("%s: %w", call.purpose, p.errno), p.errno != unix.ENOSPC || call.number != unix.SYS_MOUNT)}
		}
	}
	written := a.init.usage.Oublock * 512
	switch status, errno := a.init.status, a.main.errno; {
	case a.init.errno != 0:
		return reply{Fault: newFault(fmt.Errorf("start a process: %w", a.init.errno), false)}
	case !a.init.reaped:
		return reply{Fault: &fault{Message: "the step's init was killed"}}
	case errno == unix.ENOMEM || errno == unix.EAGAIN || errno == unix.ENFILE || errno == unix.EIO:
		return reply{Fault: newFault(fmt.Errorf("load %q: %w", a.program, errno), false)}
	case errno != 0:
		return reply{Exit: Exit{Ending: NotStarted, Reason: strconv.Quote(a.program) + ": " + errno.Error()}}
	case status.Signal() == unix.SIGXFSZ:
		return reply{Exit: limits.PassedDisk()}
	case a.init.tmp.Blocks > 0 && a.init.tmp.Bfree == 0:
		return reply{Exit: Exit{Ending: LimitPassed, Reason: limits.memory()}}
	case a.init.leftovers >= limits.Processes:
		return reply{Exit: Exit{Ending: LimitPassed, Reason: limits.processes()}}
	case status.Signaled():
		return reply{Exit: Exit{Ending: Signalled, Signal: status.Signal(), Written: written}}
	default:
		return reply{Exit: Exit{Ending: Exited, Code: status.ExitStatus(), Written: written}}
	}
}
