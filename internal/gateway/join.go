package gateway

import "context"

const (
	// joinLanes is how many rounds may be under way. With more, they would be smaller and cost more.
	joinLanes = 3
	// joinItems is the size from which a round takes in no further caller.
	joinItems = 2048
)

// A joiner serves in one round all callers that have come while earlier rounds were under way. It never waits for more.
type joiner[Item, Answer any] struct {
	queue chan *joined[Item, Answer]
}

type joined[Item, Answer any] struct {
	items   []Item
	answers []Answer
	err     error
	done    chan struct{}
}

// newJoiner works until ctx ends. A round that succeeds answers each item.
func newJoiner[Item, Answer any](
	ctx context.Context, round func(context.Context, []Item) ([]Answer, error),
) *joiner[Item, Answer] {
	j := &joiner[Item, Answer]{make(chan *joined[Item, Answer], joinItems)}
	for range joinLanes {
		go func() {
			for {
				select {
				case first := <-j.queue:
					j.serve(ctx, first, round)
				case <-ctx.Done():
					return
				}
			}
		}()
	}
	return j
}

func (j *joiner[Item, Answer]) serve(
	ctx context.Context, next *joined[Item, Answer], round func(context.Context, []Item) ([]Answer, error),
) {
	var callers []*joined[Item, Answer]
	var items []Item
	for next != nil {
		callers, items = append(callers, next), append(items, next.items...)
		if next = nil; len(items) < joinItems {
			select {
			case next = <-j.queue:
			default:
			}
		}
	}
	answers, err := round(ctx, items)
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
	c := &joined[Item, Answer]{items: items, done: make(chan struct{})}
	for queue := j.queue; ; queue = nil {
		select {
		case queue <- c:
		case <-c.done:
			return c.answers, c.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
