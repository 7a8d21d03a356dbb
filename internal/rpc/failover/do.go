package failover

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/rpc/order"
)

// Bounds of the pause before asking a leader that has just answered UNAVAILABLE.
const (
	// firstRepeatPause is about one commit, since a leader that is just starting is often ready by then.
	firstRepeatPause = 5 * time.Millisecond
	// maxRepeatPause adds little to a failover, and bounds what thousands of waiting callers ask.
	maxRepeatPause = 250 * time.Millisecond
)

// quietWait is how long a caller waits for a leader before it is told why there is none. An ordinary election ends
// sooner, and needs no explaining.
const quietWait = 2 * time.Second

// OnProblem has tell called, once for each, with the reasons that schedulers give while a call waits for a leader.
func (l *Link) OnProblem(tell func(problem string)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tell, l.told = tell, map[string]bool{}
}

func (l *Link) tellProblems() {
	l.mu.Lock()
	tell := l.tell
	var news []string
	for _, problem := range l.view.problems {
		if tell != nil && !l.told[problem] {
			l.told[problem], news = true, append(news, problem)
		}
	}
	l.mu.Unlock()
	for _, problem := range news {
		tell(problem)
	}
}

// Do runs call against the leader, and cancels call's context the moment that
// another leads. It repeats call after such a change and after UNAVAILABLE, so
// call must be safe to repeat. If it gives an order, no earlier copy of that takes effect after the one that is
// answered: see package order.
//
// It returns ErrNoLeader after patience without a leader that serves, and
// ErrRefused for a wrong credential. With a patience of 0 it never gives up.
//
// A call with a patience waits for an answer, and keeps its way to the same leader while that arrives.
// One without is a lasting conversation, which always takes the best way.
func (l *Link) Do(ctx context.Context, patience time.Duration, call func(context.Context, *grpc.ClientConn) error) error {
	start := time.Now()
	l.asked.Store(&start)
	ctx = order.WithCommand(ctx)
	for mayLeave := true; ; {
		reign, err := l.awaitReign(ctx, start, patience)
		if err != nil {
			return err
		}
		if repeat, err := l.try(ctx, reign, patience, mayLeave, call); !repeat {
			return err
		}
		mayLeave = mayLeave && reign.way.direct == nil // not twice, if a detour was no better
	}
}

func (l *Link) try(
	ctx context.Context, r *reign, patience time.Duration, mayLeave bool, call func(context.Context, *grpc.ClientConn) error,
) (repeat bool, err error) {
	l.mu.Lock()
	order.Hear(ctx, r.way.standing)
	l.mu.Unlock()
	if patience > 0 {
		var done func()
		ctx, done = l.await(ctx, r.way)
		defer done()
	}
	return r.serve(ctx, patience, func() bool { return patience > 0 && l.outlasts(r, mayLeave) }, call)
}

// AwaitAnswer returns once any scheduler has answered, whether or not it leads.
// It gives up with ErrNoAnswer or ErrRefused.
func (l *Link) AwaitAnswer(ctx context.Context, patience time.Duration) error {
	expired := time.After(patience)
	for {
		view := l.look()
		if view.answered || view.refusal != nil {
			return view.refusal
		}
		select {
		case <-view.outdated:
		case <-expired:
			return explain(ErrNoAnswer, view.lastErr)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *Link) awaitReign(ctx context.Context, start time.Time, patience time.Duration) (*reign, error) {
	for warned := false; ; {
		view := l.look()
		if view.reign != nil {
			return view.reign, nil
		}
		var quiet <-chan time.Time
		if left := quietWait - min(time.Since(start), time.Since(view.vacantSince)); left > 0 {
			quiet = time.After(left)
		} else {
			l.tellProblems()
		}
		var expired <-chan time.Time
		if patience > 0 {
			if view.refusal != nil {
				return nil, view.refusal
			}
			expired = time.After(patience - min(time.Since(start), time.Since(view.vacantSince)))
		} else if view.refusal != nil && !warned {
			warned = true
			slog.Error("waiting to be let in", "error", view.refusal)
		}
		select {
		case <-view.outdated:
		case <-quiet:
		case <-expired:
			if len(view.problems) > 0 {
				return nil, fmt.Errorf("%w (%s)", ErrNoLeader, strings.Join(view.problems, "; "))
			}
			return nil, explain(ErrNoLeader, view.lastErr)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// serve tries call until it has a verdict, or the reign is over and it must be
// repeated elsewhere. An attempt that is under way by then goes on while stay says so.
func (r *reign) serve(
	ctx context.Context, patience time.Duration, stay func() bool, call func(context.Context, *grpc.ClientConn) error,
) (repeat bool, err error) {
	during, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.over, func() {
		for during.Err() == nil && stay() {
			time.Sleep(reviewInterval)
		}
		cancel()
	})()

	var failingSince time.Time
	for pause := firstRepeatPause; ; pause = min(2*pause, maxRepeatPause) {
		attempt, endAttempt := context.WithCancel(during)
		err := call(attempt, r.way.conn)
		endAttempt()
		// Any error that follows a cancellation is taken to be its echo. A dropped connection may fail a call before that.
		if err == nil || (status.Code(err) != codes.Unavailable && during.Err() == nil && !r.way.retired.Load()) {
			return false, err
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		select {
		case <-during.Done():
			return ctx.Err() == nil, ctx.Err()
		case <-r.over.Done():
			return ctx.Err() == nil, ctx.Err()
		case <-time.After(pause):
		}
		if patience > 0 && time.Since(failingSince) > patience {
			return false, explain(ErrNoLeader, err)
		}
	}
}
