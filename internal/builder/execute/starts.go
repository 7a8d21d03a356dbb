package execute

import (
	"context"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	// The run queue shows a step only once it has started, so few may act on one look at it.
	startsAtOnce = 2
	// shortRunQueue is in threads for each processor. With fewer, processors idle.
	shortRunQueue = 1.25
	// The kernel has no event for a short run queue. A turn waits only so long for one, since the load may be another
	// program's.
	roomPoll, roomPatience = time.Millisecond, 50 * time.Millisecond
)

// A startQueue keeps the starts of large builds' steps from holding up urgent ones. Niceness alone does not:
// on full processors each wake-up waits for a time slice, and a step needs dozens on its way through the cluster.
type startQueue struct {
	turns    *priority.Queue
	runQueue func() float64
}

func newStartQueue(runQueue func() float64) *startQueue {
	return &startQueue{turns: priority.NewQueue(startsAtOnce), runQueue: runQueue}
}

// await returns nil if the step needs no turn, and else a function that ends it.
func (q *startQueue) await(ctx context.Context, task *step.Task) (started func()) {
	if task.Nice == 0 || !task.GivesWay {
		return nil
	}
	turn := q.turns.Take(ctx)
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < roomPatience && q.runQueue() > shortRunQueue; {
		time.Sleep(roomPoll)
	}
	return sync.OnceFunc(turn.End)
}
