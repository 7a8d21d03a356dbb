package sandbox

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/lookups"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// A step's main process puts itself under the tracer's filter, and sends the listener
// over init's socket. The supervisor serves it, out of the step's sight.

// A stepFilter is the seccomp program of one step.
type stepFilter struct {
	program     []unix.SockFilter
	listens     bool
	hasSentinel bool         // see sentinel.go. A traced step has no sentinel, since a shield repeats a call that fails
	log         *lookups.Log // if set, it tells of the calls that the program lets by, and must be released
}

// filterFor holds as few calls of an ordinary step as it can, since a signal makes a held call fail with EINTR.
func (s *supervisor) filterFor(r *request) stepFilter {
	allow := []unix.SockFilter{answer(unix.SECCOMP_RET_ALLOW)}
	var held []unix.SockFilter
	if r.toldMemory(s.Limits) > 0 {
		held = hold(unix.SYS_SYSINFO)
	}
	traced := r.Observed
	if r.HoldsSenders && s.canListen { // the rest of the tracer's filter keeps a held kill from failing with EINTR
		held, traced = slices.Concat(held, tracer.HoldSenders()), true
	}
	if r.OnDisk {
		if !traced && (r.Hindered || !s.canListen) {
			refusal := unix.SECCOMP_RET_ERRNO | uint32(ErrUnreservable)
			return stepFilter{program: slices.Concat(onReservation(s.Limits.DiskBytes, refusal), allow)}
		}
		held = slices.Concat(held, onReservation(s.Limits.DiskBytes, unix.SECCOMP_RET_USER_NOTIF))
	}
	switch {
	case r.Observed && !r.Hindered && s.log != nil && s.log.Acquire():
		return stepFilter{program: slices.Concat(held, tracer.LogFilter()), listens: true, log: s.log}
	case traced:
		return stepFilter{program: slices.Concat(held, tracer.Filter()), listens: true}
	case held == nil || r.Hindered || !s.canListen:
		return stepFilter{}
	}
	return stepFilter{program: slices.Concat(held, holdListeners, allow), listens: true, hasSentinel: true}
}

// toldMemory returns the limit if steps must learn of it, and otherwise zero. A JVM takes a quarter of what sysinfo
// tells, so under a limit as large as the default no call need be held. See journal/telling-the-memory-limit.md.
func (r *request) toldMemory(usual Limits) int64 {
	l := r.limits(usual)
	if r.HidesLimit || !kernelIsAtLeast(5, 19) || l.MemoryBytes >= machineMemory()/2 {
		return 0
	}
	return l.MemoryBytes
}

func (p *plan) installFilter(filter []unix.SockFilter, flags uintptr) systemCall {
	return newCall("install a seccomp filter", unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		flags|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, pin(p, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
}

// submitToTracer plans that, for a process that holds init's socket, and whose next descriptor is listener.
func (p *plan) submitToTracer(filter stepFilter, listener int) []systemCall {
	if filter.program == nil {
		return nil
	} else if !filter.listens {
		return []systemCall{p.installFilter(filter.program, 0)}
	}
	flags := uintptr(unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	if kernelIsAtLeast(5, 19) {
		flags |= unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	}
	rights, mark := unix.UnixRights(listener), &unix.Iovec{Base: new(byte), Len: 1}
	message := &unix.Msghdr{Iov: mark, Iovlen: 1, Control: &rights[0], Controllen: uint64(len(rights))}
	return []systemCall{
		p.installFilter(filter.program, flags),
		newCall("hand over the listener", unix.SYS_SENDMSG, socketFD, pin(p, message), tracer.Pass<<32|unix.MSG_NOSIGNAL),
		newCall("close the listener", unix.SYS_CLOSE, uintptr(listener)),
	}
}

// view describes the root that a step gets.
func (r *request) view() tracer.View {
	view := tracer.View{
		Root: r.top(), Own: []string{"/tmp", WorkingDirectory},
		Bare: r.ObserveRoot, Handlers: !canDropHandlers(),
	}
	for _, place := range r.Places {
		view.Own = append(view.Own, place.Path)
	}
	if slices.ContainsFunc(r.Places, func(p Place) bool { return holds(sharedMemory, p.Path) }) {
		view.Own = append(view.Own, sharedMemory)
	}
	return view
}

// system returns what the jail's tracers know of its root. Only the machine's own can change under them.
func (c *jail) system() (*tracer.System, error) {
	if c.known == nil || c.root == systemDir {
		c.forgetSystem()
		root, err := unix.Open(c.procDir+"root"+stepRoot, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, os.NewSyscallError("open the step's root", err)
		}
		c.known = tracer.NewSystem(root)
	}
	return c.known, nil
}

func (c *jail) forgetSystem() {
	if c.known != nil {
		c.known.Close()
		c.known = nil
	}
}

// canDropHandlers reports whether a user namespace can have a binfmt_misc of its own.
func canDropHandlers() bool { return kernelIsAtLeast(6, 7) }

// dropHandlers gives a new process's user namespace a binfmt_misc with no formats, which outlasts the process.
// The machine's would choose interpreters that are part of no step's identity.
func (p *plan) dropHandlers() []systemCall {
	if !canDropHandlers() {
		return nil
	}
	open := newCall("open binfmt_misc", unix.SYS_FSOPEN, p.text("binfmt_misc"))
	create := newCall("create a binfmt_misc", unix.SYS_FSCONFIG, 0, unix.FSCONFIG_CMD_CREATE)
	open.harmless, create.harmless = unix.ENODEV, unix.EBADF // this kernel has none
	return []systemCall{newCall("make room", unix.SYS_CLOSE, 0), open, create}
}

// An observation is the tracing of one step.
type observation struct {
	processors *processors
	jail       *jail
	step       tracer.Step
	traced     sync.WaitGroup
	wanted     bool // the report
	senders    bool // are held
	report     *tracer.Report
	conduct    tracer.Conduct
	err        error
}

func (s *supervisor) observe(c *jail, r *request, log *lookups.Log, waits *tracerWaits) *observation {
	pidfd := c.pidfd
	end := func() { kill(pidfd) }
	step := tracer.Step{View: r.view(), MemoryBytes: r.toldMemory(s.Limits), Quiet: !r.Observed, Apart: r.Apart, End: end}
	if strings.HasPrefix(r.Lower, shelfDir) { // no server hears what the overlay copies up
		step.InputTime = FixedTime
	} else if r.Lower != "" && r.Observed && !s.Guarded { // the kernel tells a guarded builder of each mapping
		step.InputTime, step.TakesTurns = FixedTime, true
	}
	if waits != nil {
		step.Activity = &waits.activity
	}
	if log != nil {
		step.Follow = func() tracer.Log { return log.Follow(c.namespace) }
	}
	return &observation{
		processors: &s.processors, jail: c, step: step, wanted: r.Observed, senders: r.HoldsSenders && s.canListen,
	}
}

// trace serves the step's listener.
func (o *observation) trace(listener int) {
	if o.step.System, o.err = o.jail.system(); o.err != nil {
		defer closeDescriptors(listener)
		o.step.End()
		return
	}
	o.traced.Go(func() {
		if !o.step.Quiet {
			o.processors.claim(tracerShare)
			defer o.processors.claim(-tracerShare)
		}
		o.report = new(tracer.Report)
		*o.report, o.conduct, o.err = tracer.Trace(listener, o.step, !kernelIsAtLeast(6, 11))
	})
}

// lost ends a step whose listener found no descriptor, if that is the error.
func (o *observation) lost(err error) {
	if errors.Is(err, unix.EMFILE) {
		o.err = errors.New("no descriptor is left for the tracer")
		o.step.End()
	}
}

// complete adds what the tracer found to the verdict on a step that has no process left.
func (o *observation) complete(verdict reply, limits Limits) reply {
	if o.traced.Wait(); o.wanted {
		verdict.Observed = o.report
	}
	if o.senders && o.report != nil {
		verdict.NotOwn, verdict.Victims = ^(o.conduct.Sent | tracer.Unasked), o.conduct.Victims
		verdict.Exit.NoTerminal = !o.conduct.Terminal && o.report.Unsure == ""
	}
	switch exit := &verdict.Exit; {
	case o.err != nil:
		return reply{Fault: newFault(o.err, false)}
	case o.conduct.Hindered:
		return reply{Hindered: true}
	case exit.Ending != Exited && exit.Ending != Signalled: // the builder killed it
		exit.Woken = verdict.Stopped && o.conduct.Woken // it may hang for that reason
	case o.conduct.Unreservable:
		*exit = limits.PassedDisk()
	default:
		exit.Woken, exit.Rewrote = o.conduct.Woken, o.conduct.Rewrote
	}
	return verdict
}
