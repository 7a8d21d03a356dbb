package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// No call is given up for the time that it takes, only for a lull. A call that has no answer yet is either on the
// link, whose bytes the kernel sees move, or with the node, which says in a pulse how long it has got no further.
const (
	// pulseAfter is the age from which a call is worth a pulse.
	pulseAfter = 500 * time.Millisecond
	// briefLull is one that a sound link may have.
	briefLull = 3 * time.Second
	// A pulse is opened ahead of a request of more than cloggingBytes. Behind it, the pulse would not reach the node for
	// as long as the link needs for all that it has queued, and gRPC drops a connection from which nothing comes.
	cloggingBytes = 128 << 10
)

// A pulse is a node's running word on this client's calls.
type pulse struct {
	mu     sync.Mutex
	opened chan struct{} // nil while there is none

	wanted  atomic.Bool  // since the last message
	stalled atomic.Int64 // a time.Duration
}

// lull returns how long a call to the node may have got no further. The node's pulse lasts for as long as this is asked.
func (n *node) lull() time.Duration {
	if rpc.IsNarrow() { // pulses would take a quarter of the link
		return n.connection.Silence()
	}
	n.keepPulse()
	return max(n.connection.Silence(), time.Duration(n.pulse.stalled.Load()))
}

// keepPulse makes the pulse last a little longer. opened is closed once it is in line for the link, or has failed.
func (n *node) keepPulse() (opened <-chan struct{}) {
	n.pulse.wanted.Store(true)
	n.pulse.mu.Lock()
	defer n.pulse.mu.Unlock()
	if n.pulse.opened == nil {
		n.pulse.opened = make(chan struct{})
		go n.takePulse(n.pulse.opened)
	}
	return n.pulse.opened
}

func (n *node) takePulse(opened chan<- struct{}) {
	defer func() {
		n.pulse.mu.Lock()
		defer n.pulse.mu.Unlock()
		n.pulse.opened = nil
	}()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	call, err := n.Pulse(ctx)
	if close(opened); err == nil {
		go func() {
			for ticks := time.Tick(chunk.PulseInterval); n.pulse.wanted.Swap(false); <-ticks {
				if call.Send(&wire.PulseRequest{}) != nil {
					return // Recv gives the cause
				}
			}
			cancel()
		}()
	}
	for err == nil {
		var response *wire.PulseResponse
		if response, err = call.Recv(); err == nil {
			n.pulse.stalled.Store(response.GetStalled() * int64(time.Microsecond))
			n.heed(response)
		}
	}
	if ctx.Err() != nil {
		n.pulse.stalled.Store(0)
	} else { // nothing is known until another pulse answers
		n.pulse.stalled.Store(int64(rpc.Forever))
	}
}

// whileMoving returns a context for a call to the node, which ends after a lull of patience.
func (n *node) whileMoving(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for age, ticks := time.Duration(0), time.Tick(maxTick); age < pulseAfter || min(n.lull(), age) < patience; age += maxTick {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, cancel
}
