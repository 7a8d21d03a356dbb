package builder

import (
	"runtime"

	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
)

// A thread that waits for a FUSE request keeps its place among GOMAXPROCS for up to 20 ms. If such threads have all
// places, nothing else runs meanwhile. So two are left over, for the network and for the work that holds a turn.
const (
	spareThreads = 2
	// The FUSE library has up to one reader more than GOMAXPROCS was when its server began, and allows at least three.
	leastReaders = 3
)

// openExecutor also sets GOMAXPROCS.
func openExecutor(config execute.Config) (*execute.Executor, error) {
	threads := max(priority.Processors, leastReaders+spareThreads)
	runtime.GOMAXPROCS(threads - spareThreads - 1)
	defer runtime.GOMAXPROCS(threads)
	return execute.Open(config)
}
