package builder

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// heartbeat is short enough for a scheduler to notice a silence of a second.
	heartbeat = 250 * time.Millisecond
	// narrowHeartbeat applies while heartbeats fill the leader's link. News then gathers, so that a short step takes one
	// message and not four.
	narrowHeartbeat, narrowGathering = 4 * time.Second, 500 * time.Millisecond
	// maxSilence is three of the leader's heartbeats.
	maxSilence = 3 * time.Second
	// maxBacklog is how long the leader's machine may leave a message unacknowledged while its own arrive.
	// The builder then breaks the connection, or the leader would take it for starved, and wait.
	maxBacklog = 3500 * time.Millisecond
	// maxPadding is beyond what a leader asks for.
	maxPadding = 16 << 20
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

func (b *builder) leaderIsNarrow() bool { return b.link != nil && b.link.LeaderIsNarrow() }

func (b *builder) silenceToBear() time.Duration {
	if b.leaderIsNarrow() {
		return rpc.NarrowSilence
	}
	return maxSilence
}

// resetWhenStuck applies maxBacklog until ctx ends.
func resetWhenStuck(ctx context.Context, link *failover.Link) {
	for pause(ctx, beat.Until(100*time.Millisecond)) {
		link.ResetIfStuck(maxBacklog)
	}
}

// stopStepsWhileRefused acts for the leader, which cannot tell a builder that it has shut out that its leases are over.
func (b *builder) stopStepsWhileRefused(ctx context.Context) {
	for pause(ctx, beat.Until(time.Second)) {
		if errors.Is(b.link.AwaitAnswer(ctx, 0), failover.ErrRefused) {
			b.update(func() {
				for name := range b.jobs {
					b.apply(b.table.HandBack(name))
				}
			})
		}
	}
}

// converse holds one stream. It delivers nothing once it has returned, so the
// table never hears from two streams at once.
func (b *builder) converse(ctx context.Context, conn *grpc.ClientConn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(b.silenceToBear(), func() { cancel(errSilent) })
	defer silence.Stop()
	defer b.attending.Store(false)

	measures := make(chan int32, 1)
	stream, err := wire.NewDispatchClient(conn).Work(ctx)
	if err == nil {
		b.update(func() {
			b.table.Connect()
			b.rotsTold = 0
		})
		spoken := make(chan struct{})
		go func() {
			defer close(spoken)
			b.speak(ctx, stream, measures)
		}()
		defer func() { <-spoken }()
	}
	for err == nil {
		message := &wire.LeaderMessage{}
		if err = wire.ReceivePieces(timedStream{stream, silence, b.silenceToBear}, message, func() {}); err == nil {
			b.attending.Store(true)
			b.update(func() {
				b.apply(b.table.Receive(message))
				b.recall(message.GetRecalls())
				b.prefetch(ctx, message.GetPrefetches())
				b.answerLogs(message.GetLogs())
			})
			if message.GetMeasure() > 0 {
				signal(measures, min(message.GetMeasure(), maxPadding))
			}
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
	limit   func() time.Duration
}

func (s timedStream) Recv() (*wire.Piece, error) {
	s.silence.Reset(s.limit())
	defer s.silence.Stop()
	return s.Dispatch_WorkClient.Recv()
}

// A trafficMeter keeps the bytes a second of the last heartbeats.
type trafficMeter struct {
	bytes int64
	at    time.Time
	rates [6]int64
}

func (m *trafficMeter) sample() {
	bytes, now := rpc.Traffic(), time.Now()
	rate := float64(bytes-m.bytes) / max(now.Sub(m.at), heartbeat).Seconds()
	m.bytes, m.at, m.rates = bytes, now, [6]int64(append(m.rates[1:], int64(rate)))
}

// speak batches by itself: news that arrives during one Send goes in the next.
func (b *builder) speak(ctx context.Context, stream wire.Dispatch_WorkClient, measures <-chan int32) {
	tick := beat.After(heartbeat)
	var spoke time.Time
	var traffic trafficMeter
	var processors processorMeter
	traffic.sample()
	// The first message is padded, or a builder that can send only small ones would keep its steps by calling again and again.
	padding := int32(wire.PacketBytes)
	if b.leaderIsNarrow() { // it would take seconds
		padding = 0
	}
	for due := true; ; {
		var message *wire.BuilderMessage
		var idle bool
		b.update(func() { // which signals any news that is left over
			if idle = b.table.Empty(); due || b.table.HasNews() || len(b.excerpts) > 0 {
				message, spoke = b.table.Next(), time.Now()
				message.State.Traffic, message.Padding, padding = slices.Max(traffic.rates[:]), make([]byte, padding), 0
				message.State.Uptime, message.State.Busy = time.Since(b.born).Microseconds(), processors.busy
				message.State.Stolen = processors.stolen()
				message.Logs, b.excerpts = b.excerpts, nil
				message.Rot, message.State.StepMemory = b.rotMessage(), b.stepMemory
			}
		})
		if message != nil && wire.SendInPieces(stream, message) != nil {
			return // Recv has the reason
		}
		select {
		case <-b.news:
			if due = false; b.leaderIsNarrow() {
				pause(ctx, narrowGathering)
			}
		case padding = <-measures:
			due = true
		case <-tick:
			due, tick = !b.leaderIsNarrow() || time.Since(spoke) >= narrowHeartbeat, beat.After(heartbeat)
			traffic.sample()
			processors.tick(idle)
		case <-ctx.Done():
			return
		}
	}
}
