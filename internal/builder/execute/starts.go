package execute

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/builder/priority"
)

// A startQueue lets few steps of large builds set up their sandboxes at once. Mounts queue for one lock
// of the whole machine in order of arrival, so an urgent step would otherwise wait behind them all.
type startQueue struct {
	turns    *priority.Queue
	mounting atomic.Int32 // steps that need a mount, and wait or have a turn
}

func newStartQueue() *startQueue {
	return &startQueue{turns: priority.NewQueue(max(2, priority.Processors/4))}
}

// await returns nil if the step needs no turn, and else a function that ends it.
// One without a mount needs a turn only beside those with one, since many programs take the lock to list the mounts.
func (q *startQueue) await(ctx context.Context, nice int, mounts bool) (started func()) {
	if nice == 0 || !mounts && q.mounting.Load() == 0 {
		return nil
	}
	if mounts {
		q.mounting.Add(1)
	}
	turn := q.turns.Take(ctx)
	return sync.OnceFunc(func() {
		if turn.End(); mounts {
			q.mounting.Add(-1)
		}
	})
}
