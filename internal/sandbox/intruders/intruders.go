// Package intruders learns of signals that a step's processes get from outside it, in a way that the step cannot feel.
//
// The kernel's tracepoints tell of each signal that a process sends, and who sends it. They take privileges.
// Without those, its proc connector may tell which signal ended a process, but not whose that was.
//
// Both name threads by the machine's own ids, which the sandbox does not know. So a step's init takes a name
// that is its alone. They tell of that and of each fork, and the step is all that descends from that init.
package intruders

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// NameBytes is the length of a Run's name, which is the most that the kernel keeps.
const NameBytes = 15

const namePrefix = "step-"

// The kernel keeps about 2,000 events for each processor's tracepoints, and at least 500 for the connector.
const drainInterval = 10 * time.Millisecond

// exitPatience bounds the wait for news of a step's last exits, which the kernel sends after it has told their parents.
const exitPatience = 5 * time.Second

// Ending are the signals with which a person or a daemon ends a process.
var Ending = []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT}

type kind int

const (
	renamed kind = iota
	forked
	signalled
	exited
	lost
)

// An event is what a thread did.
type event struct {
	kind          kind
	time          uint64
	thread, other int32 // other is its child, or whom it sent a signal
	name          string
	signal        syscall.Signal
}

// A source appends the events since its last call to an empty slice, each after its causes.
type source interface{ read([]event) []event }

// A Watcher follows the steps of this process. A nil one learns nothing.
type Watcher struct {
	source source
	exact  bool

	mutex   sync.Mutex
	events  []event
	runs    map[string]*Run
	threads map[int32]*Run // some have ended. The fork that reuses an id corrects that
	timer   *time.Timer
	lapses  int
}

// A Run is one step. Its init must take Name before it starts the step, and again before it kills what that leaves behind.
type Run struct {
	Name string
	// Ended is a time by Now at which it had no process left, if that is known. A starved builder calls End much later.
	Ended uint64

	doubted  uint64 // the time of the first signal from a stranger since it is Lossy
	init     int32
	threads  map[int32]bool
	living   int // as far as the connector has told
	sweeping bool
	found    Findings
}

// Now returns the time by the clock of the events.
func Now() uint64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // it cannot fail
	return uint64(now.Nano())
}

// Findings are zero if nothing happened.
type Findings struct {
	// Intruder is a signal that one of the step's processes got from outside.
	Intruder syscall.Signal
	// Suspect says that one died of an Ending signal, or got any signal in a Lossy run, which may have been the step's own.
	Suspect bool
	// Lossy says that the kernel dropped events meanwhile.
	Lossy bool
}

// Open returns this process's Watcher. An error says why it is not exact, or is nil.
var Open = sync.OnceValues(func() (*Watcher, error) {
	w := &Watcher{runs: map[string]*Run{}, threads: map[int32]*Run{}}
	var inexact, deaf error
	if w.source, inexact = openTracepoints(); inexact == nil {
		w.exact = true
	} else if w.source, deaf = openConnector(); deaf != nil {
		return nil, errors.Join(inexact, deaf)
	}
	w.timer = time.AfterFunc(drainInterval, w.tick)
	return w, inexact
})

// Exact reports whether Findings tell of Intruders.
func (w *Watcher) Exact() bool { return w != nil && w.exact }

// Begin is for a step that is about to start.
func (w *Watcher) Begin() *Run {
	r := &Run{Name: (namePrefix + rand.Text())[:NameBytes], threads: map[int32]bool{}}
	if w == nil {
		return r
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.runs) == 0 {
		w.drain() // the kernel's room has been left to fill
		w.timer.Reset(drainInterval)
	}
	w.runs[r.Name] = r
	return r
}

// End is for a step that has no process left.
func (w *Watcher) End(r *Run) Findings {
	if w == nil {
		return Findings{}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	deadline := time.Now().Add(exitPatience)
	for w.drain(); !w.exact && r.living > 0 && !r.found.Lossy && time.Now().Before(deadline); w.drain() {
		w.mutex.Unlock()
		time.Sleep(100 * time.Microsecond)
		w.mutex.Lock()
	}
	delete(w.runs, r.Name)
	for thread := range r.threads {
		delete(w.threads, thread)
	}
	// By then another process may have had the id, through a fork that was lost.
	r.found.Suspect = r.found.Suspect || r.doubted != 0 && (r.Ended == 0 || r.doubted <= r.Ended)
	return r.found
}

// Lapses grows whenever the kernel drops events while a step runs, for want of room. Its Findings may then be wrong.
func (w *Watcher) Lapses() int {
	if w == nil {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lapses
}

func (w *Watcher) tick() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.runs) > 0 {
		w.drain()
		w.timer.Reset(drainInterval)
	}
}

func (w *Watcher) drain() {
	w.events = w.source.read(w.events[:0])
	for _, e := range w.events {
		w.apply(e)
	}
}

func (w *Watcher) apply(e event) {
	switch r := w.threads[e.thread]; e.kind {
	case renamed:
		if named := w.runs[e.name]; named != nil && named.init == 0 {
			named.init = e.thread
			w.assign(e.thread, named)
		} else if named != nil {
			named.sweeping = true
		}
	case forked:
		if w.assign(e.other, r); r != nil {
			r.living++
		}
	case signalled:
		// The builder ends a step by killing its init, and notices if anyone else does.
		if victim := w.threads[e.other]; victim != nil && victim != r && e.other != victim.init {
			if victim.found.Lossy { // the fork that made the sender may be among what was lost
				victim.doubted = cmp.Or(victim.doubted, e.time, 1)
			} else {
				victim.found.Intruder = e.signal
			}
		}
	case exited:
		if r != nil && e.thread != r.init {
			r.living--
			swept := r.sweeping && e.signal == syscall.SIGKILL
			r.found.Suspect = r.found.Suspect || !swept && slices.Contains(Ending, e.signal)
		}
	case lost:
		for _, r := range w.runs {
			r.found.Lossy = true
			w.lapses++
		}
	}
}

// assign takes nil for a thread of no step.
func (w *Watcher) assign(thread int32, r *Run) {
	if before := w.threads[thread]; before != nil {
		delete(before.threads, thread)
		delete(w.threads, thread)
	}
	if r != nil {
		w.threads[thread], r.threads[thread] = r, true
	}
}
