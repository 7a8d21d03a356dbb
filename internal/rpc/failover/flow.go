package failover

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// On a narrow link, a long answer holds up the leader's standings, and so makes a sound way look dead.
// gRPC shows nothing of a message before its last byte, so the kernel's count of bytes tells the two apart.
const (
	// answerBytes between two standings are more than those and pings account for.
	answerBytes = 512
	// After lateReviews, a standing is being held up.
	lateReviews = 7
	// speakReviews is how often a caller that only receives lets the leader hear from it.
	speakReviews = 5
	// longestPause is the most reviews that an answer may pause for, and still count as arriving.
	longestPause = 300

	// A detour avoids the queue if the direct round trip is queueFactor times its own, and leastQueue more.
	queueFactor = 8
	// leastQueue is far above a delayed acknowledgement, which can take 40 ms.
	leastQueue = 200 * time.Millisecond
	// A slow link that drops packets before its round trip reaches shortQueue shows no queue to compare.
	shortQueue = 500 * time.Millisecond
)

// A flow follows the answers that arrive by one way. Times are in reviews.
type flow struct {
	calls    int // that wait for answers; without any, nothing is measured
	age      int
	received int64 // by the connection, at the last review
	early    int64 // packets that it had got out of order by then
	ahead    int64 // bytes since the last standing
	lossy    bool  // that count has risen
	begun    bool
	paused   int // since bytes of an answer last came
	longest  int // of the pauses that more bytes ended, with no standing between

	// roundTrip is the longest so far, since the sender still waits by that after the queue has drained.
	roundTrip time.Duration
}

// carrier returns the connection that the way's bytes arrive on.
func (c *contact) carrier() *rpc.Path {
	if c.relay != nil {
		return c.relay.path
	}
	return c.path
}

// gauge is the flow's part of a review. It comes before silent is counted.
func (c *contact) gauge() {
	f := &c.flow
	if f.calls == 0 {
		return
	}
	received, early := c.carrier().Received()
	// While a lost packet is sent again through a long queue, only later ones come. On a quick link, that means that large ones are dropped.
	overtaking := early > f.early && f.begun && f.roundTrip >= leastQueue
	f.age, f.early, f.lossy = f.age+1, early, f.lossy || early > f.early
	fresh := max(received-f.received, 0) // a new connection counts from 0
	f.received, f.ahead, f.paused = received, f.ahead+fresh, f.paused+1
	if overtaking || fresh > 0 && f.ahead >= answerBytes {
		if f.begun && c.silent > 0 && f.paused <= c.silent+1 {
			f.longest = max(f.longest, f.paused)
		}
		f.begun, f.paused = true, 0
	}
	if f.begun && f.paused < longestPause {
		f.roundTrip = max(f.roundTrip, c.carrier().RoundTrip())
	} else {
		f.roundTrip = 0
	}
	if c.silent == 0 {
		f.ahead = 0
	}
	if c.steady >= steadyReviews {
		f.longest = 0
	}
}

// flows reports whether an answer is arriving. On a quick link, it may pause no longer than a standing may.
func (c *contact) flows() bool {
	if c.flow.calls == 0 || !c.flow.begun {
		return false
	}
	resending := int(4 * c.flow.roundTrip / reviewInterval)
	return c.flow.paused < min(silentReviews+max(resending, 2*c.flow.longest), longestPause)
}

// crowded reports whether an answer is moving, or has lately and is holding up the standings.
func (c *contact) crowded() bool {
	return c.flow.calls > 0 && c.flow.begun && (c.flow.paused < lateReviews || c.flow.paused < longestPause && c.silent >= lateReviews)
}

// speak keeps a crowded way open. The leader's ping waits behind the answer too, so it must hear from the caller unasked.
// Speaking also has the kernel time the round trip, on the detours too, for comparison.
func (c *contact) speak() {
	due := func(c *contact) bool { return c != nil && c.crowded() && c.flow.age%speakReviews == 0 }
	if !due(c) && !due(c.direct) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), speakReviews*reviewInterval)
		defer cancel()
		if _, err := wire.NewRelayClient(c.conn).Tunnel(ctx); err == nil { // one that names no scheduler does nothing, and sends nothing back
			<-ctx.Done()
		}
	}()
}

// await has the answers by a way measured until done is called. The context tells rpc.Lull of them.
func (l *Link) await(ctx context.Context, c *contact) (_ context.Context, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.flow.calls++; c.flow.calls == 1 {
		c.flow = flow{calls: 1, longest: c.flow.longest}
		c.flow.received, c.flow.early = c.carrier().Received()
	}
	lull := func() time.Duration {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !c.flow.begun {
			return rpc.Forever
		}
		return time.Duration(c.flow.paused) * reviewInterval
	}
	return rpc.WithLull(ctx, lull), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		c.flow.calls--
	}
}

// outlasts reports whether a call may go on though its reign is over: only the way has changed, and its answer is arriving.
// If mayLeave, it still leaves for a detour, unless that seems to share the slow link.
func (l *Link) outlasts(old *reign, mayLeave bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.view.reign
	switch {
	case now == nil || now.term != old.term || now.way.name != old.way.name:
		return false
	case now.way == old.way:
		return true
	case mayLeave && now.way.direct == old.way && now.way.answers() && old.way.flow.mayGain(old.way.path.RoundTrip(), now.way.carrier().RoundTrip()):
		return false
	}
	return old.way.flows()
}

// mayGain reports whether a detour is worth a try, given both round trips: it avoids the queue, or only a try can tell.
func (f *flow) mayGain(direct, detour time.Duration) bool {
	return f.lossy && f.roundTrip < shortQueue || avoidsQueue(direct, detour)
}

func avoidsQueue(direct, detour time.Duration) bool {
	return detour > 0 && direct > queueFactor*detour+leastQueue
}
