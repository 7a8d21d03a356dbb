// Package intruders learns of signals that a step's processes get from outside it, in a way that the step cannot feel.
//
// The kernel's tracepoints tell of each signal that a process sends, with its sender, and of each fork. They name threads
// by the machine's own ids, which a builder in a container does not know. So a step's init takes a name that is its alone,
// which a third tracepoint tells of, and the step is all that descends from that.
package intruders

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// NameBytes is the length of a Run's name, which is the most that the kernel keeps.
const NameBytes = 15

const namePrefix = "step-"

// A ring holds about 2,000 forks, and no processor makes those in this time.
const drainInterval = 20 * time.Millisecond

// A Watcher follows the steps of this process.
type Watcher struct {
	mutex   sync.Mutex
	source  *tracepoints
	events  []event
	runs    map[string]*Run
	threads map[int32]*Run // some have ended. The fork that reuses an id corrects that
	timer   *time.Timer
}

// A Run is one step. Its init must take Name before it starts a process.
type Run struct {
	Name     string
	init     int32
	threads  map[int32]bool
	intruder syscall.Signal
}

// Open returns this process's Watcher. That takes root, or else CAP_PERFMON and a readable /sys/kernel/tracing.
var Open = sync.OnceValues(func() (*Watcher, error) {
	source, err := openTracepoints()
	if err != nil {
		return nil, err
	}
	w := &Watcher{source: source, runs: map[string]*Run{}, threads: map[int32]*Run{}}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(drainInterval, w.tick)
	return w, nil
})

// Begin is for a step that is about to start. With a nil Watcher the Run has no name.
func (w *Watcher) Begin() *Run {
	if w == nil {
		return new(Run)
	}
	r := &Run{Name: (namePrefix + rand.Text())[:NameBytes], threads: map[int32]bool{}}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.runs) == 0 {
		w.drain() // the rings have been left to fill
		w.timer.Reset(drainInterval)
	}
	w.runs[r.Name] = r
	return r
}

// End returns a signal that one of the step's processes got from outside, or zero.
func (w *Watcher) End(r *Run) syscall.Signal {
	if w == nil {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.drain()
	delete(w.runs, r.Name)
	for thread := range r.threads {
		delete(w.threads, thread)
	}
	return r.intruder
}

func (w *Watcher) tick() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.runs) > 0 {
		w.drain()
		w.timer.Reset(drainInterval)
	}
}

// drain leaves what happens meanwhile for the next time, since its cause may be in a ring that has been read already.
func (w *Watcher) drain() {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // it cannot fail
	w.events = w.source.read(w.events[:0], uint64(now.Nano()))
	slices.SortStableFunc(w.events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	for _, e := range w.events {
		switch e.kind {
		case renamed:
			if r := w.runs[e.name]; r != nil && r.init == 0 {
				r.init = e.thread
				w.assign(e.thread, r)
			}
		case forked:
			w.assign(e.other, w.threads[e.thread])
		case signalled:
			// The builder ends a step by killing its init, and notices if anyone else does.
			if r := w.threads[e.other]; r != nil && r != w.threads[e.thread] && e.other != r.init {
				r.intruder = e.signal
			}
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
