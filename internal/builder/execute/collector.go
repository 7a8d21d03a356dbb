package execute

import (
	"runtime/debug"
	"sync"
)

var collector struct {
	sync.Mutex
	putOff, usualPercent int
}

// putOffCollector lets the heap grow twice as far until resume is called. Sealing a large recipe would otherwise often
// start a collection, which takes a single processor twice as long as the sealing.
func putOffCollector() (resume func()) {
	c := &collector
	c.Lock()
	defer c.Unlock()
	if c.putOff++; c.putOff == 1 {
		if c.usualPercent = debug.SetGCPercent(200); c.usualPercent != 100 { // by GOGC
			debug.SetGCPercent(2 * c.usualPercent)
		}
	}
	return sync.OnceFunc(func() {
		c.Lock()
		defer c.Unlock()
		if c.putOff--; c.putOff == 0 {
			debug.SetGCPercent(c.usualPercent)
		}
	})
}
