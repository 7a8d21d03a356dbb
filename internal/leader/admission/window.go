package admission

import (
	"cmp"
	"time"
)

// Past their capacity, the schedulers keep to a window of unfinished builds, as TCP does with packets. A build's steps
// come seconds after it is accepted. So to refuse all while there is a delay, and none otherwise, would first flood the
// schedulers and then leave them idle. With a window, each build that ends lets one in. See journal/overload.md.
//
// A refusal costs its build seconds, and the wait may have been a burst of work, or a stall of one machine. So it takes
// a long wait to set a window, and that lasts only for as long again as waits have.
const (
	// overloadDelay is the wait inside the schedulers that sets a window. A build has about ten such waits in a row.
	overloadDelay = 500 * time.Millisecond
	// fullDelay is the wait from which the window shrinks. It is two ticks, the least that can be told from none.
	fullDelay = 200 * time.Millisecond
	// leastWindow keeps a few large builds from shutting out small ones, which fair shares let go ahead.
	leastWindow = 32
	// The window shrinks by one part in each second of delay. Otherwise it grows by the other, while it is in use.
	shrinking, growth = 0.02, 0.03
	inUse             = 0.75
	// windowLasts is the longest that a window outlasts the waits. It covers a calm of several builds' configure steps.
	windowLasts = time.Minute
)

type window struct {
	builds float64       // 0 for no limit
	lasts  time.Duration // without a wait; at most windowLasts
}

// NoteDelay takes the time that has passed, and the wait that has stood in the schedulers meanwhile.
func (g *Gate) NoteDelay(elapsed, delay time.Duration) {
	w, total := &g.window, float64(g.total)
	switch {
	case total >= leastWindow && (delay >= overloadDelay || delay >= fullDelay && w.builds > 0):
		w.builds = max(cmp.Or(w.builds, total)*(1-shrinking*elapsed.Seconds()), leastWindow)
		w.lasts = min(w.lasts+elapsed, windowLasts)
	case w.lasts <= elapsed:
		*w = window{}
	case total+1 >= inUse*w.builds:
		w.builds *= 1 + growth*elapsed.Seconds()
		fallthrough
	default:
		w.lasts -= elapsed
	}
}

// places returns how many builds may be unfinished, and whether that is because of the window.
func (g *Gate) places() (builds int, full bool) {
	if w := int(g.window.builds); w > 0 && w < g.limit {
		return w, true
	}
	return g.limit, false
}
