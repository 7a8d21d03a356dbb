package scheduler

import (
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"
)

// A scheduler's work is following pointers, and in a virtual machine half the time of a cache miss goes into finding
// the page. Huge pages waste memory in a small heap, so they begin at busyHeapBytes. See journal/leaders-memory.md.
const busyHeapBytes = 320 << 20

// growOnHugePages has the heap's further growth use them. Go's own mappings lose any earlier advice, so this makes
// it map the room now, as one block that is never touched and at once given back.
var growOnHugePages = sync.OnceFunc(func() {
	room := int(min(memoryLimit(), maxDefaultHeap) / 2)
	// Go dies if it cannot map a block.
	trial, err := unix.Mmap(-1, 0, 2*room, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, room), unix.MADV_HUGEPAGE) // not every kernel has them
	debug.FreeOSMemory()
})
