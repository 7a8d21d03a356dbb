package cli

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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

// slowExitBytes take the kernel about 10 ms to free.
const slowExitBytes = 64 << 20

// releaseGarbage gives a large heap's garbage back while the command waits for the cluster. Otherwise that is
// done when the process exits, and whoever started it waits.
func releaseGarbage() {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	if metrics.Read(heap); heap[0].Value.Uint64() > slowExitBytes {
		go debug.FreeOSMemory()
	}
}
