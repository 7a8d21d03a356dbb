// Package heap suits the garbage collector to a command that lives for a moment.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// uncollectedBytes is more than a client allocates for an ordinary build.
const uncollectedBytes = 256 << 20

// The program's packages allocate enough at their start for a collection, which costs a third of that start. This
// package imports none of them, so Go initializes it before most.
func init() {
	if len(os.Args) > 1 && (os.Args[1] == "build" || os.Args[1] == "ninja") {
		PostponeCollection()
	}
}

// PostponeCollection puts off the first garbage collection until the process
// holds uncollectedBytes. After that one, the collector's own settings apply.
var PostponeCollection = sync.OnceFunc(func() {
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(limit, uncollectedBytes))
	runtime.AddCleanup(new([64]byte), func(struct{}) {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}, struct{}{})
})

// slowExitBytes take the kernel about 10 ms to free.
const slowExitBytes = 64 << 20

// longWait is so long that a collection, of about 10 ms, is nothing beside it.
const longWait = 2 * time.Second

// ReleaseGarbage gives the heap's garbage back while the command waits for the cluster. Otherwise that is
// done when the process exits, and whoever started it waits. A small heap is left alone unless the wait is long.
// The collector then runs as usual, so the events of a large build do not pile up either.
func ReleaseGarbage() {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	delay := longWait
	if metrics.Read(heap); heap[0].Value.Uint64() > slowExitBytes {
		delay = 0
	}
	time.AfterFunc(delay, debug.FreeOSMemory)
}
