package builder

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	heartbeat = 250 * time.Millisecond
	// maxSilence is three of the leader's heartbeats.
	maxSilence = 3 * time.Second
	// refusalPause follows the errors that a new leader does not explain.
	refusalPause = 250 * time.Millisecond
)

// Both are UNAVAILABLE, so that the link tries again at once.
var (
	errSilent = status.Error(codes.Unavailable, "the leader is silent")
	errClosed = status.Error(codes.Unavailable, "the leader closed the stream")
)

func stayConnected(ctx context.Context, attend func(context.Context) error) {
	for {
		if err := attend(ctx); ctx.Err() == nil {
			slog.Warn("the stream to the leader ended", "error", err)
		}
		if !pause(ctx, refusalPause) {
			return
		}
	}
}

// converse holds one stream. It delivers nothing once it has returned, so the
// table never hears from two streams at once.
func (b *builder) converse(ctx context.Context, conn *grpc.ClientConn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(maxSilence, func() { cancel(errSilent) })
	defer silence.Stop()
	defer b.attending.Store(false)

	stream, err := wire.NewDispatchClient(conn).Work(ctx)
	if err == nil {
		b.update(b.table.Connect)
		spoken := make(chan struct{})
		go func() {
			defer close(spoken)
			b.speak(ctx, stream)
		}()
		defer func() { <-spoken }()
	}
	for err == nil {
		message := &wire.LeaderMessage{}
		if err = wire.ReceivePieces(timedStream{stream, silence}, message, func() {}); err == nil {
			b.attending.Store(true)
			b.update(func() {
				b.apply(b.table.Receive(message))
				b.recall(message.GetRecalls())
				b.prefetch(ctx, message.GetPrefetches())
				b.answerLogs(message.GetLogs())
			})
			if message.GetDismissed() {
				signal(b.dismissed, struct{}{})
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = errClosed
	}
	cancel(err)
	return context.Cause(ctx)
}

// A timedStream runs its timer only while it waits for a piece, and so not while a large message is decoded.
type timedStream struct {
	wire.Dispatch_WorkClient
	silence *time.Timer
}

func (s timedStream) Recv() (*wire.Piece, error) {
	s.silence.Reset(maxSilence)
	defer s.silence.Stop()
	return s.Dispatch_WorkClient.Recv()
}

// speak batches by itself: news that arrives during one Send goes in the next.
func (b *builder) speak(ctx context.Context, stream wire.Dispatch_WorkClient) {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	for due := true; ; {
		var message *wire.BuilderMessage
		b.update(func() { // which signals any news that is left over
			if due || b.table.HasNews() || len(b.excerpts) > 0 {
				message = b.table.Next()
				message.Rot = b.rot.message()
				message.Logs, b.excerpts = b.excerpts, nil
			}
		})
		if message != nil && wire.SendInPieces(stream, message) != nil {
			return // Recv has the reason
		}
		select {
		case <-b.news:
			due = false
		case <-ticker.C:
			due = true
		case <-ctx.Done():
			return
		}
	}
}
