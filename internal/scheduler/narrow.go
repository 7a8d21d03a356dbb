package scheduler

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/rpc"
)

// narrowInterval is how often a stream looks whether the link is narrow.
const narrowInterval = fleet.QuietAfter / 2

// excuseWhileNarrow stands in for the heartbeats that a builder leaves out behind a narrow link, or that are stuck in
// it. It calls excuse until the builder has not been heard for rpc.NarrowSilence, and returns when ctx ends.
func excuseWhileNarrow(ctx context.Context, heard signal, excuse func()) {
	var silence time.Duration
	for sleep(ctx, beat.Until(narrowInterval)) == nil {
		select {
		case <-heard:
			silence = 0
		default:
			silence += narrowInterval
		}
		if rpc.IsNarrow() && silence < rpc.NarrowSilence {
			excuse()
		}
	}
}

// whileWide waits until the link is not narrow, and returns a context that ends once it is.
func whileWide(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	await := func(narrow bool) {
		for rpc.IsNarrow() != narrow && ctx.Err() == nil {
			_ = sleep(ctx, beat.Until(narrowInterval))
		}
	}
	await(false)
	go func() {
		defer cancel()
		await(true)
	}()
	return ctx, cancel
}
