package sandbox

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// tracerWaits sorts the supervisor's gaps into those in which a traced run asked nothing of it, and the others.
// A call leaves no sign if its process is killed meanwhile, until the number of the next is one too high.
// So a gap is cleared only by a later call.
type tracerWaits struct {
	activity    tracer.Activity
	hasSentinel bool // so a later call is sure to come

	mutex     sync.Mutex
	watch     *watch
	looked    waits.Instant
	seen      tracer.Demand // then
	uncleared []waits.Span
	waited    waits.Tally
}

func (s *supervisor) watchTracer(hasSentinel bool) *tracerWaits {
	w := &tracerWaits{hasSentinel: hasSentinel}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.watch = s.tracers.join(w.look)
	return w
}

func (w *tracerWaits) look() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	looked, clock := waits.Now(), time.Now()
	gaps := w.watch.gapsSince(w.looked)
	stopped := len(gaps) > 0 && anyAwaitsShield() // first, since a stop is counted before it ends
	now := w.activity.Demand()
	if now.Withdrawn != w.seen.Withdrawn {
		w.waited.Add(w.uncleared...)
	}
	if now.Calls != w.seen.Calls {
		w.uncleared = nil
	}
	idleFrom := waits.Now()
	if !now.Holding && !stopped {
		idleFrom = looked - min(max(clock.Sub(now.Served), 0), looked)
	}
	for _, gap := range gaps {
		// One of the supervisor's threads may be starved while another is not.
		w.waited.Add(waits.Span{From: gap.From + now.Brisk - w.seen.Brisk, To: min(gap.To, idleFrom)})
		w.uncleared = append(w.uncleared, waits.Span{From: max(gap.From, idleFrom), To: gap.To})
	}
	w.looked, w.seen = looked, now
}

// anyAwaitsShield reports whether a thread of any step is in a stop that its shield has not yet taken up.
func anyAwaitsShield() bool {
	var stop unix.Siginfo
	err := unix.Waitid(unix.P_ALL, 0, &stop, unix.WSTOPPED|unix.WCLONE|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && stop.Signo != 0
}

// soFar returns the waits that would count if the step made no more calls.
func (w *tracerWaits) soFar() []waits.Span {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasSentinel {
		return w.waited.Spans()
	}
	return append(w.waited.Spans(), w.uncleared...)
}

// end returns when the run may have waited.
func (w *tracerWaits) end() []waits.Span {
	w.look()
	w.watch.leave()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return append(w.waited.Spans(), w.uncleared...)
}
