// Package parallel spreads a loop over the processors.
package parallel

import (
	"runtime"
	"sync"
)

// For calls do with each number below n, and returns once all calls have.
func For(n int, do func(i int)) {
	var group sync.WaitGroup
	workers := min(runtime.GOMAXPROCS(0), n)
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < n; i += workers {
				do(i)
			}
		})
	}
	group.Wait()
}
