package scheduler

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/monitor"
)

// A poster hands events to a loop: the one goroutine that may call a Leader, a Cell or a ShardOwner.
type poster interface{ post(event func()) }

// ask runs a question on a loop, and waits for its answer.
func ask[T any](ctx context.Context, loop poster, question func() T) (T, error) {
	return await(ctx, loop, func(reply func(T)) { reply(question()) })
}

// do runs an event on a loop, and waits until it has.
func do(ctx context.Context, loop poster, event func()) error {
	_, err := ask(ctx, loop, func() bool { event(); return true })
	return err
}

// await makes a request on a loop, and waits for its one reply.
func await[T any](ctx context.Context, loop poster, request func(reply func(T))) (T, error) {
	answer := make(chan T, 1)
	loop.post(func() { request(func(value T) { answer <- value }) })
	return receive(ctx, answer)
}

func receive[T any](ctx context.Context, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
	case <-ctx.Done():
		err = ctx.Err()
	}
	return value, err
}

func sleep(ctx context.Context, duration time.Duration) error {
	_, err := receive(ctx, time.After(duration))
	return err
}

// longestTurn bounds how long a batch of events keeps its effects back. Or else the loop, the ledger and the
// builders would take turns at the whole farm's results. See journal/gathering-facts.md.
const longestTurn = 10 * time.Millisecond

// runLoop runs events as they come, and tick ten times a second, until ctx ends. flush follows each batch.
func runLoop(ctx context.Context, name string, events *mailbox[func()], tick, flush func()) {
	timer := monitor.NewLoop(name)
	for due := beat.After(leader.TickInterval); ; {
		ticked := false
		select {
		case <-ctx.Done():
			return
		case <-events.ready:
		case <-due:
			ticked, due = true, beat.After(leader.TickInterval)
		}
		woke := time.Now()
		flushed := woke
		for _, event := range events.take() {
			if time.Since(flushed) > longestTurn {
				flush()
				flushed = time.Now()
			}
			event()
		}
		if ticked {
			tick()
		}
		flush()
		timer.Worked(woke)
	}
}
