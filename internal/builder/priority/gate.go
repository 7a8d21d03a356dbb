// Package priority keeps a builder's less urgent work from holding up the more urgent.
// Go shares the processors evenly among goroutines, so that work has to stand aside by itself.
package priority

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// After standing aside for maxPause, work gets a turn, or on a busy builder it would never end.
const maxPause, turn = 200 * time.Millisecond, 50 * time.Millisecond

var processors = runtime.GOMAXPROCS(0)

// A Level is how urgent some work is. It gives way to all higher levels.
type Level int

// The levels.
const (
	Background Level = iota // no step waits for it
	Bulk                    // for a step whose build has many others going
	Critical                // for any other step; the default
)

type levelKey struct{}

// With sets the level of the work under a context.
func With(ctx context.Context, level Level) context.Context {
	return context.WithValue(ctx, levelKey{}, level)
}

func levelOf(ctx context.Context) Level {
	if level, ok := ctx.Value(levelKey{}).(Level); ok {
		return level
	}
	return Critical
}

// A Gate is closed to a level while higher ones need half of the processors. Its zero value is ready.
type Gate struct {
	mu     sync.Mutex
	levels [Critical]barrier
}

type barrier struct {
	closure       atomic.Pointer[closure] // nil while it is open
	busy, waiting int                     // of the work at higher levels
}

type closure struct {
	since  time.Time
	opened chan struct{}
}

// Busy notes that the work under ctx needs a processor, until done is called.
func (g *Gate) Busy(ctx context.Context) (done func()) { return g.count(levelOf(ctx), 1, 0) }

// Hurry holds the gate open until done is called. It is for work that waits for that of a lower level.
func (g *Gate) Hurry(ctx context.Context) (done func()) { return g.count(levelOf(ctx), 0, 1) }

func (g *Gate) count(level Level, busy, waiting int) func() {
	g.add(level, busy, waiting)
	return func() { g.add(level, -busy, -waiting) }
}

func (g *Gate) add(level Level, busy, waiting int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for below := range level {
		b := &g.levels[below]
		b.busy, b.waiting = b.busy+busy, b.waiting+waiting
		switch needed, closed := b.waiting == 0 && 2*b.busy >= processors, b.closure.Load(); {
		case needed && closed == nil:
			b.closure.Store(&closure{time.Now(), make(chan struct{})})
		case !needed && closed != nil:
			b.closure.Store(nil)
			close(closed.opened)
		}
	}
}

// Yield returns when the work under ctx may go on. It is cheap enough to call for each file.
func (g *Gate) Yield(ctx context.Context) error {
	level := levelOf(ctx)
	if level == Critical {
		return ctx.Err()
	}
	if closed := g.levels[level].closure.Load(); closed != nil {
		if left := maxPause - time.Since(closed.since)%(maxPause+turn); left > 0 {
			select {
			case <-closed.opened:
			case <-time.After(left):
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// Workers returns how many goroutines the work under ctx should use, of so many that a large machine would.
// More on a small one would only lengthen the queue in which a step's goroutine waits.
func Workers(ctx context.Context, most int) int {
	if levelOf(ctx) == Background {
		return min(most, processors)
	}
	return min(most, 4*processors)
}
