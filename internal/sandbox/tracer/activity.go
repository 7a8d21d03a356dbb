package tracer

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An Activity tells other goroutines what a step asks of its tracer. Its zero value awaits a call of Trace.
type Activity struct {
	mutex    sync.Mutex
	demand   Demand
	serving  bool
	listener int
	inHand   int // calls and stops

	// Of the last call.
	lastID uint64
	lastAt time.Time
}

// A Demand is an Activity at one instant.
type Demand struct {
	// Holding says that a call waits for the tracer, or that a shield is busy with a stop.
	Holding bool
	// Served is when the last of those ended.
	Served time.Time
	// Calls counts those that the tracer has taken up.
	Calls uint64
	// Withdrawn counts those that a signal ended before that. Each is known only once a later call is taken up.
	Withdrawn uint64
	// Brisk adds up the time in which the tracer took up one call soon after another.
	Brisk time.Duration
}

// Demand misses no call that was made before it, but for one that is withdrawn.
func (a *Activity) Demand() Demand {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	demand := a.demand
	demand.Holding = a.inHand > 0 || a.serving && a.hasCall()
	return demand
}

func (a *Activity) hasCall() bool {
	const unreceived, unanswered = unix.POLLIN, unix.POLLOUT
	fds := []unix.PollFd{{Fd: int32(a.listener), Events: unreceived | unanswered}}
	poll(fds, 0)
	return fds[0].Revents&(unreceived|unanswered) != 0
}

// begin returns what must be called before the listener is closed.
func (a *Activity) begin(listener int) (end func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.serving, a.listener = true, listener
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.serving = false
	}
}

// takeCall relies on the kernel's numbering a filter's calls one by one, and handing them over in that order.
func (a *Activity) takeCall(id uint64) {
	const soon = 25 * time.Millisecond
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.demand.Calls++; a.demand.Calls > 1 {
		a.demand.Withdrawn += id - a.lastID - 1
	}
	now := time.Now()
	if since := now.Sub(a.lastAt); since < soon {
		a.demand.Brisk += since
	}
	a.lastID, a.lastAt = id, now
	a.inHand++
}

func (a *Activity) takeStop() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.inHand++
}

// served follows each call or stop that was taken.
func (a *Activity) served() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.inHand--
	a.demand.Served = time.Now()
}
