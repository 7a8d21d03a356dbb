// Package beat makes a process's periodic work fall together.
//
// Waking an idle Go process costs far more than most such work does, and one machine may hold many nodes.
// Each process has a phase of its own, so that the nodes of a farm do not all speak at once.
package beat

import "time"

var start = time.Now()

// Until returns the time to the next multiple of interval. It is never zero.
func Until(interval time.Duration) time.Duration {
	return interval - (time.Since(start)%interval+interval)%interval // a test's clock can lie before start
}

// After is time.After for that moment.
func After(interval time.Duration) <-chan time.Time { return time.After(Until(interval)) }
