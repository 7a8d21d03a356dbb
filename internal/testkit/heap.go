package testkit

import "runtime"

// LiveBytes collects the garbage, and returns what is left on the heap. It is of no use to a parallel test.
func LiveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
