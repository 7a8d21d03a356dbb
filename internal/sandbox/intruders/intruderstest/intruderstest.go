// Package intruderstest helps tests that count on a Watcher.
package intruderstest

import "github.com/quarrylabs/quarry/internal/sandbox/intruders"

// WithoutLapse calls try until the kernel has dropped no event meanwhile, as it may on a machine that starves the test.
func WithoutLapse[T any](try func() T) T {
	watcher, _ := intruders.Open()
	for {
		before := watcher.Lapses()
		if result := try(); watcher.Lapses() == before {
			return result
		}
	}
}
