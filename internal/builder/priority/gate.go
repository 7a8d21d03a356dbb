// Package priority keeps a builder's background work from holding up its steps.
// Go shares the processors evenly among goroutines, so that work has to stand aside by itself.
package priority

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// After standing aside for maxPause, background work gets a turn, or on a busy builder it would never end.
const maxPause, turn = 200 * time.Millisecond, 50 * time.Millisecond

type backgroundKey struct{}

// Background marks the work under a context as that which gives way.
func Background(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// IsBackground reports whether Background has marked ctx.
func IsBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

// A Gate is closed while steps need half of the processors for their staging and sealing. Its zero value is ready.
type Gate struct {
	closed atomic.Pointer[chan struct{}] // nil while it is open

	mu              sync.Mutex
	urgent, waiting int
	closedAt        time.Time
}

// Urgent notes work that a step waits for, until done is called.
func (g *Gate) Urgent() (done func()) { return g.count(&g.urgent) }

// Hurry holds the gate open until done is called. It is for a step that waits for background work.
func (g *Gate) Hurry(ctx context.Context) (done func()) {
	if IsBackground(ctx) {
		return func() {}
	}
	return g.count(&g.waiting)
}

func (g *Gate) count(counter *int) func() {
	g.add(counter, 1)
	return func() { g.add(counter, -1) }
}

func (g *Gate) add(counter *int, change int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	*counter += change
	switch busy, closed := g.waiting == 0 && 2*g.urgent >= processors, g.closed.Load(); {
	case busy && closed == nil:
		g.closedAt = time.Now()
		g.closed.Store(new(make(chan struct{})))
	case !busy && closed != nil:
		g.closed.Store(nil)
		close(*closed)
	}
}

var processors = runtime.GOMAXPROCS(0)

// Yield returns when the work under ctx may go on. It is cheap enough to call for each file.
func (g *Gate) Yield(ctx context.Context) error {
	closed := g.closed.Load()
	if closed == nil || !IsBackground(ctx) {
		return ctx.Err()
	}
	g.mu.Lock()
	left := maxPause - time.Since(g.closedAt)%(maxPause+turn)
	g.mu.Unlock()
	if left > 0 {
		select {
		case <-*closed:
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Workers returns how many goroutines the work under ctx should use, of so many that a large machine would.
// More on a small one would only lengthen the queue in which a step's goroutine waits.
func Workers(ctx context.Context, most int) int {
	if IsBackground(ctx) {
		return min(most, processors)
	}
	return min(most, 4*processors)
}
