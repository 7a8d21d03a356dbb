package cluster

import (
	"log/slog"
	"sync"
	"time"
)

// keepPatience is how long a disk that hangs may hold up the news that is to be kept on it.
const keepPatience = 5 * time.Second

// A Keeper holds in a file the newest of what a node has heard, and would hear again after a restart. So a write
// that fails or hangs must not stop the node from hearing more. It is safe for concurrent use.
type Keeper[T any] struct {
	Path string // "" if nothing is kept

	mu      sync.Mutex
	next    *T
	writing bool
}

// Keep returns once value is written, unless the disk is too slow. It is then written later, if it is still the newest.
func (k *Keeper[T]) Keep(value T) {
	k.mu.Lock()
	busy := k.writing
	k.next, k.writing = &value, k.Path != ""
	if k.mu.Unlock(); busy || k.Path == "" {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for next := k.take(); next != nil; next = k.take() {
			if err := WriteFile(k.Path, next); err != nil {
				slog.Warn("cannot store what the schedulers have told", "file", k.Path, "error", err)
			}
		}
	}()
	select {
	case <-done:
	case <-time.After(keepPatience):
	}
}

func (k *Keeper[T]) take() (next *T) {
	k.mu.Lock()
	defer k.mu.Unlock()
	next, k.next, k.writing = k.next, nil, k.next != nil
	return next
}
