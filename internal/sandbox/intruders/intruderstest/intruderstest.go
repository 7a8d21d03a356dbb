// Package intruderstest helps tests that count on a Watcher.
package intruderstest

import "github.com/quarrylabs/quarry/internal/sandbox/intruders"

// WithoutLapse calls try until the kernel has dropped no event meanwhile, as it may on a machine that starves the test.
// The twentieth result stands anyway.
func WithoutLapse[T any](try func() T) T {
	watcher, _ := intruders.Open()
	for tries := 1; ; tries++ {
		before := watcher.Lapses()
		if result := try(); watcher.Lapses() == before || tries == 20 {
			return result
		}
	}
}
