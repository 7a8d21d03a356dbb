package builder

import "runtime"

// ballastPerThread is how much garbage may gather for each thread.
const ballastPerThread = 1 << 20

// newBallast returns memory that is never touched, and so never resident, but that
// the collector counts. A builder's live heap is often tiny, and each collection
// wakes every thread. A higher GOGC would multiply large heaps too.
func newBallast() []byte { return make([]byte, runtime.GOMAXPROCS(0)*ballastPerThread) }
