package tracer

// Holding a call costs two switches, and a compile makes thousands. Those that only look, and start at the working
// directory, need no hold if the kernel logs them. Each call that a LogFilter lets by is in the Log before it returns,
// and the Log is read before each held call is examined. So accesses keep the order of their causes.
// If the Log cannot tell all that a hold would have, the run is ended as Hindered.

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/lookups"
)

// A Log tells of one step's calls.
type Log interface {
	// Take passes on the calls that have returned since the last time.
	Take(func(*lookups.Call))
	// End reports whether the kernel has logged every call, given whether there must have been one.
	End(madeOne bool) bool
}

// Logged returns the calls that a Log must tell of.
func Logged() map[uint32]lookups.Form {
	forms := map[uint32]lookups.Form{}
	for _, number := range logged {
		form := answers[number]
		form.Path = int(calls[number].path)
		forms[number] = form
	}
	return forms
}

// changing are the flags of an open that may do more than look.
const changing = unix.O_ACCMODE | unix.O_CREAT | unix.O_TRUNC

// LogFilter is Filter for a step with a Log.
var LogFilter = sync.OnceValue(func() []unix.SockFilter { return nativeFilter(absent, logVerdict) })

// logVerdict must agree with letsBy.
func logVerdict(number uint32) []unix.SockFilter {
	const anyOf, workingDirectory = unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, 1<<32 + unix.AT_FDCWD
	c := &calls[number]
	var byFlags unix.SockFilter
	switch {
	case !slices.Contains(logged, number):
		return verdict(number)
	case c.dir == 0:
		return []unix.SockFilter{allow}
	case c.form == opening:
		byFlags = unix.SockFilter{Code: anyOf, K: changing, Jt: 3}
	default: // the C library's fstat, whose path is empty
		byFlags = unix.SockFilter{Code: equal, K: unix.AT_EMPTY_PATH, Jt: 2}
	}
	byDir := unix.SockFilter{Code: equal, K: workingDirectory, Jf: 1}
	return []unix.SockFilter{load(low(c.flags)), byFlags, load(low(c.dir)), byDir, allow, hold}
}

func (c *call) letsBy(dir int32, flags uint32) bool {
	if c.form == opening {
		return dir == unix.AT_FDCWD && flags&changing == 0
	}
	return dir == unix.AT_FDCWD || flags == unix.AT_EMPTY_PATH
}

// beginLog must come before the step's first held call goes on, and end after its last process.
func (t *trace) beginLog() (end func()) {
	if t.step.Follow == nil {
		return func() {}
	}
	t.log = t.step.Follow()
	stop := make(chan struct{})
	go func() {
		ticker := time.NewTicker(lookups.TakeInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				t.examining.Lock()
				t.catchUp()
				t.examining.Unlock()
			case <-stop:
				return
			}
		}
	}()
	return func() {
		stop <- struct{}{}
		t.catchUp()
		started := slices.ContainsFunc(t.report.Accesses, func(a Access) bool { return a.Kind == Execute })
		t.conduct.Hindered = !t.log.End(started) || t.conduct.Hindered
	}
}

func (t *trace) catchUp() {
	if t.late = t.log != nil; t.late {
		t.log.Take(t.examineLogged)
		t.late = false
	}
}

func (t *trace) examineLogged(made *lookups.Call) {
	c, dir, flags := &calls[made.Number], int32(unix.AT_FDCWD), uint32(0)
	if c.dir != 0 {
		dir, flags = int32(made.Arguments[c.dir-1]), made.Arguments[c.flags-1]
	}
	follow := c.follow != (uint64(flags)&c.flip != 0)
	if c.form == opening {
		follow = flags&unix.O_NOFOLLOW == 0
	}
	switch {
	case !c.letsBy(dir, flags) || t.report.Unsure != "":
	case made.Path == nil || made.Relative && dir != unix.AT_FDCWD:
		t.hinder()
	default:
		t.glance = c.glance
		t.lookFrom(unix.AT_FDCWD, made.Path, Look, follow)
	}
}

func (t *trace) hinder() {
	t.conduct.Hindered = true
	t.step.End()
}
