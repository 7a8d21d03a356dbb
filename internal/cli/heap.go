package cli

import (
	"runtime"
	"runtime/debug"
	"sync"
)

// uncollectedBytes is more than a client allocates for an ordinary build.
const uncollectedBytes = 256 << 20

// postponeCollection puts off the first garbage collection until the process
// holds uncollectedBytes. After that one, the collector's own settings apply.
var postponeCollection = sync.OnceFunc(func() {
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(limit, uncollectedBytes))
	runtime.AddCleanup(new([64]byte), func(struct{}) {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}, struct{}{})
})
