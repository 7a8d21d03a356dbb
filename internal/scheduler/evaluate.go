package scheduler

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file runs the scheduler's shard of the builds, whoever leads.

type shardHost struct {
	ctx context.Context
	*scheduler
}

func (shardHost) Now() time.Time { return time.Now() }

func (h shardHost) Start(e *shard.Evaluation) shard.Task {
	ctx, stop := context.WithCancel(h.ctx)
	t := h.newTask()
	t.stop = stop
	go func() {
		defer stop()
		result, err := contain(func() (evaluator.Result, error) { return e.Run(ctx, t) })
		if ctx.Err() == nil {
			e.Finish(result, err)
		}
	}()
	return t
}

// contain keeps a panic over one build's recipe from taking down each scheduler in turn.
func contain[T any](evaluate func() (T, error)) (result T, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("the evaluator panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("the evaluator panicked: %v", cause)
		}
	}()
	return evaluate()
}

// A task is the shard.Task and the shard.Runtime of one goroutine.
type task struct {
	content.Store
	processors processors
	effort     effort // of its next Compute
	woken      signal
	stop       context.CancelFunc
}

func (s *scheduler) newTask() *task {
	return &task{Store: s.store, processors: s.processors, woken: newSignal()}
}

func (t *task) Wake() { t.woken.raise() }
func (t *task) Stop() { t.stop() }

func (t *task) Wait(ctx context.Context) error {
	t.effort = freshWork
	_, err := receive(ctx, t.woken)
	return err
}

func (t *task) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	t.effort = freshWork
	return t.Store.Fetch(ctx, refs, receive)
}

func (t *task) Sleep(ctx context.Context, duration time.Duration) error {
	t.effort = freshWork
	return sleep(ctx, duration)
}

func (t *task) Compute(ctx context.Context, work func()) error {
	if err := t.processors.acquire(ctx, t.effort); err != nil {
		return err
	}
	defer t.processors.release(t.effort)
	t.effort = bulkWork
	work()
	return nil
}

// driveShard gives the shard its ticks, and the news of the ledger, until ctx ends.
func (s *scheduler) driveShard(ctx context.Context) {
	for tick := beat.After(shard.TickInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			tick = beat.After(shard.TickInterval)
			s.shard.Tick(s.caches.Dead())
		case <-s.applied:
			s.shard.Applied()
		}
	}
}

// A shardStream is the shard's end of a leader's stream.
type shardStream struct {
	due    signal
	hangUp context.CancelFunc
}

func (s *shardStream) Notify() { s.due.raise() }
func (s *shardStream) HangUp() { s.hangUp() }

// carryToShard joins an owner's link to this scheduler's shard. It encodes nothing.
func (s *scheduler) carryToShard(ctx context.Context, from link) {
	stream := &shardStream{newSignal(), from.hangUp}
	s.shard.Connect(stream, from.term, from.index)
	defer s.shard.Disconnect(stream)
	go from.orders.drain(ctx, func(orders *shard.Orders) error {
		s.shard.Receive(stream, orders)
		return nil
	})
	for err := error(nil); err == nil; {
		if report := s.shard.Next(stream); report != nil {
			err = from.hear(ctx, report)
		} else {
			_, err = receive(ctx, stream.due)
		}
	}
}

// Own implements wire.EvaluationServer. Its first message names an owner.
func (s *scheduler) Own(call wire.Evaluation_OwnServer) error {
	hello := &wire.EvaluatorOrders{}
	if err := wire.ReceivePieces(call, hello, func() {}); err != nil {
		return err
	}
	ctx, hangUp := context.WithCancel(call.Context())
	defer hangUp()
	var encoder shard.Encoder
	from := link{
		term: hello.GetTerm(), index: hello.GetIndex(), orders: newMailbox[*shard.Orders](), hangUp: hangUp,
		hear: func(_ context.Context, report *shard.Report) error {
			return wire.SendInPieces(call, encoder.Encode(report))
		},
	}

	// Neither Recv nor Send heeds ctx, but both end when this call returns.
	go func() {
		defer hangUp()
		for message := (&wire.EvaluatorOrders{}); wire.ReceivePieces(call, message, func() {}) == nil; message = (&wire.EvaluatorOrders{}) {
			from.orders.put(shard.ToOrders(message))
		}
	}()
	go func() {
		defer hangUp()
		s.carryToOwner(ctx, from, hello.GetOwner())
	}()
	<-ctx.Done()
	return status.Error(codes.Unavailable, "the scheduler gave up on this stream")
}
