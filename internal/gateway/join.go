package gateway

import (
	"context"
	"time"
)

const (
	// joinLanes is how many rounds may be under way. With more, they would be smaller and cost more.
	joinLanes = 3
	// joinItems is the size from which a round takes in no further caller.
	joinItems = 2048

	// joinPatience is how long a round may hold up its lane and its callers, since one slow item may be to blame.
	joinPatience = time.Second
	// joinLoners bounds the callers that then try alone. If the cluster is to blame, they only add to its load.
	joinLoners = 32

	// See spacing. maxSpacing is the most that joining adds to a call.
	spacingPerCaller, maxSpacing = 3 * time.Millisecond, 10 * time.Millisecond
)

// A joiner serves in one round all callers that have come since the last began.
type joiner[Item, Answer any] struct {
	queue  chan *joined[Item, Answer]
	alive  context.Context
	round  func(context.Context, []Item) ([]Answer, error)
	loners chan struct{}
}

type joined[Item, Answer any] struct {
	items   []Item
	answers []Answer
	err     error
	done    chan struct{}
	late    chan struct{} // closed if its round has other callers, and outlasts joinPatience
}

// newJoiner works until ctx ends. A round that succeeds answers each item.
func newJoiner[Item, Answer any](
	ctx context.Context, round func(context.Context, []Item) ([]Answer, error),
) *joiner[Item, Answer] {
	j := &joiner[Item, Answer]{make(chan *joined[Item, Answer], joinItems), ctx, round, make(chan struct{}, joinLoners)}
	turn := make(chan time.Time, 1) // from when the next round may begin
	turn <- time.Time{}
	for range joinLanes {
		go func() {
			for ctx.Err() == nil {
				time.Sleep(time.Until(<-turn))
				callers, items := j.gather(ctx)
				turn <- time.Now().Add(spacing(len(callers), len(items)))
				if len(callers) > 0 {
					j.serve(callers, items)
				}
			}
		}()
	}
	return j
}

// serve returns once a round has ended, or is late. A late one goes on.
func (j *joiner[Item, Answer]) serve(callers []*joined[Item, Answer], items []Item) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		answers, err := j.round(j.alive, items)
		reply(callers, answers, err)
	}()
	select {
	case <-ended:
	case <-time.After(joinPatience):
		for i := 0; len(callers) > 1 && i < len(callers); i++ {
			close(callers[i].late)
		}
	}
}

// spacing returns the time from the start of such a round to that of the next. A round costs the cluster as much as
// many callers do, and those that came together foretell more. So a lone caller never waits. See journal/gateway.md.
func spacing(callers, items int) time.Duration {
	if items >= joinItems {
		return 0
	}
	return min(time.Duration(callers-1)*spacingPerCaller, maxSpacing)
}

// gather waits for a caller, and takes all that have come. It returns none once ctx ends.
func (j *joiner[Item, Answer]) gather(ctx context.Context) (callers []*joined[Item, Answer], items []Item) {
	for len(callers) == 0 || len(j.queue) > 0 && len(items) < joinItems {
		select {
		case next := <-j.queue:
			callers, items = append(callers, next), append(items, next.items...)
		case <-ctx.Done():
			return nil, nil
		}
	}
	return callers, items
}

func reply[Item, Answer any](callers []*joined[Item, Answer], answers []Answer, err error) {
	for _, c := range callers {
		if c.err = err; err == nil {
			c.answers, answers = answers[:len(c.items)], answers[len(c.items):]
		}
		close(c.done)
	}
}

func (j *joiner[Item, Answer]) do(ctx context.Context, items ...Item) ([]Answer, error) {
	if len(items) == 0 {
		return nil, nil
	}
	c := &joined[Item, Answer]{items: items, done: make(chan struct{}), late: make(chan struct{})}
	queue, late := j.queue, c.late
	var loners chan struct{}
	for {
		select {
		case queue <- c:
			queue = nil
		case <-late:
			late, loners = nil, j.loners
		case loners <- struct{}{}:
			defer func() { <-j.loners }()
			return j.race(ctx, c)
		case <-c.done:
			return c.answers, c.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// race gives a caller a round of its own, which ends early if the joined one succeeds.
func (j *joiner[Item, Answer]) race(ctx context.Context, c *joined[Item, Answer]) ([]Answer, error) {
	during, cancel := context.WithCancel(j.alive)
	defer cancel()
	own := &joined[Item, Answer]{done: make(chan struct{})}
	go func() {
		defer close(own.done)
		own.answers, own.err = j.round(during, c.items)
	}()
	for shared := c.done; ; shared = nil {
		select {
		case <-shared:
			if c.err == nil {
				return c.answers, nil
			}
		case <-own.done:
			return own.answers, own.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
