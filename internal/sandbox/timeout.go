package sandbox

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
)

// maxLateness is the most that a late tick adds. The rest was a pause.
const maxLateness = 100 * time.Millisecond

// distant is a timeout so far off that a second hardly counts.
const distant = 5 * time.Minute

// expire calls expired once this process has been awake for the timeout, unless
// ctx ends first. A paused builder reads no output, which holds its steps up, and
// a paused machine runs none, so such time is not the step's. Nor is a tick
// that ends while the machine is stalled.
func expire(ctx context.Context, timeout time.Duration, stalled func() bool, expired func()) {
	tick := min(timeout, untilNextRound())
	if timeout > distant {
		tick = beat.Until(time.Second)
	}
	if ctx.Err() != nil {
		return
	} else if tick <= 0 {
		expired()
		return
	}
	start := time.Now()
	time.AfterFunc(tick, func() {
		if stalled == nil || !stalled() {
			timeout -= min(time.Since(start), tick+maxLateness)
		}
		expire(ctx, timeout, stalled, expired)
	})
}
