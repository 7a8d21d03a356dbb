package scheduler

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/leader/share"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file runs the scheduler's share of the builds, whoever leads.

type shareHost struct {
	ctx context.Context
	*scheduler
}

func (shareHost) Now() time.Time { return time.Now() }

func (h shareHost) Start(e *share.Evaluation) share.Task {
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
			err = fmt.Errorf("internal error: %v", cause)
		}
	}()
	return evaluate()
}

// A task is the share.Task and the share.Runtime of one goroutine.
type task struct {
	content.Store
	processors *semaphore.Weighted
	woken      signal
	stop       context.CancelFunc
}

func (s *scheduler) newTask() *task {
	return &task{Store: s.store, processors: s.processors, woken: newSignal()}
}

func (t *task) Wake() { t.woken.raise() }
func (t *task) Stop() { t.stop() }

func (t *task) Wait(ctx context.Context) error {
	_, err := receive(ctx, t.woken)
	return err
}

func (*task) Sleep(ctx context.Context, duration time.Duration) error { return sleep(ctx, duration) }

func (t *task) Compute(ctx context.Context, work func()) error {
	if err := t.processors.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.processors.Release(1)
	work()
	return nil
}

// query lends question the view of a build, as far as that has come. Only a few run at a time, which bounds their memory.
func (s *scheduler) query(ctx context.Context, record *wire.Build, question func(*query.View) error) error {
	if err := s.queries.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.queries.Release(1)
	_, err := contain(func() (struct{}, error) { return struct{}{}, s.share.Query(ctx, s.newTask(), record, question) })
	return err
}

// driveShare gives the share its ticks, and the news of the ledger, until ctx ends.
func (s *scheduler) driveShare(ctx context.Context) {
	for ticks := time.Tick(share.TickInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			s.share.Tick(s.caches.Dead())
		case <-s.applied:
			s.share.Applied()
		}
	}
}

// A shareStream is the share's end of a leader's stream.
type shareStream struct {
	due    signal
	hangUp context.CancelFunc
}

func (s *shareStream) Notify() { s.due.raise() }
func (s *shareStream) HangUp() { s.hangUp() }

// report passes on the share's reports. It asks for each only once the last is sent, so that the share chooses what goes next.
func (s *scheduler) report(ctx context.Context, stream *shareStream, send func(*share.Report) error) (err error) {
	for err == nil {
		if report := s.share.Next(stream); report != nil {
			err = send(report)
		} else {
			_, err = receive(ctx, stream.due)
		}
	}
	return err
}

// Evaluate implements wire.EvaluationServer.
func (s *scheduler) Evaluate(call wire.Evaluation_EvaluateServer) error {
	hello, err := call.Recv()
	if err != nil {
		return err
	}
	ctx, hangUp := context.WithCancel(call.Context())
	defer hangUp()
	stream := &shareStream{newSignal(), hangUp}
	s.share.Connect(stream, hello.GetTerm(), hello.GetIndex())
	defer s.share.Disconnect(stream)

	// Neither Recv nor Send heeds ctx, but both end when this call returns.
	go func() {
		defer hangUp()
		for message, err := call.Recv(); err == nil; message, err = call.Recv() {
			s.share.Receive(stream, share.ToOrders(message))
		}
	}()
	go func() {
		defer hangUp()
		var encoder share.Encoder
		_ = s.report(ctx, stream, func(report *share.Report) error { return sendInPieces(call, encoder.Encode(report)) }) // the leader calls again
	}()
	<-ctx.Done()
	return status.Error(codes.Unavailable, "the scheduler gave up on this stream")
}

func sendInPieces(call wire.Evaluation_EvaluateServer, report *wire.EvaluatorReport) error {
	data, err := proto.Marshal(report)
	for ; err == nil && len(data) > pieceBytes; data = data[pieceBytes:] {
		err = call.Send(&wire.ReportPiece{Data: data[:pieceBytes]})
	}
	if err != nil {
		return err
	}
	return call.Send(&wire.ReportPiece{Data: data, Last: true})
}
