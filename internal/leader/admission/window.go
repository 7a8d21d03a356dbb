package admission

import (
	"cmp"
	"time"
)

// Past their capacity, the schedulers keep to a window of unfinished builds, as TCP does with packets. A build's steps
// come seconds after it is accepted. So to refuse all while there is a delay, and none otherwise, would first flood the
// schedulers and then leave them idle. With a window, each build that ends lets one in. See journal/overload.md.
const (
	// maxDelay is the wait inside the schedulers from which they count as full.
	maxDelay = 200 * time.Millisecond
	// leastWindow keeps a few large builds from shutting out small ones, which fair shares let go ahead.
	leastWindow = 32
	// The window shrinks by one part in each second of delay. Otherwise it grows by the other, while it is in use.
	shrinking, growth = 0.02, 0.03
	inUse             = 0.75
	// After so long without a delay, a window that is not in use goes.
	windowLasts = 30 * time.Second
)

type window struct {
	builds float64 // 0 for no limit
	calm   time.Duration
}

// NoteDelay takes the time that has passed, and the wait that has stood in the schedulers meanwhile.
func (g *Gate) NoteDelay(elapsed, delay time.Duration) {
	w, total := &g.window, float64(g.total)
	switch w.calm += elapsed; {
	case delay >= maxDelay && total >= leastWindow:
		w.calm, w.builds = 0, max(cmp.Or(w.builds, total)*(1-shrinking*elapsed.Seconds()), leastWindow)
	case total+1 >= inUse*w.builds:
		w.builds *= 1 + growth*elapsed.Seconds()
	case w.calm >= windowLasts:
		w.builds = 0
	}
}

// places returns how many builds may be unfinished, and whether that is because of the window.
func (g *Gate) places() (builds int, full bool) {
	if w := int(g.window.builds); w > 0 && w < g.limit {
		return w, true
	}
	return g.limit, false
}
