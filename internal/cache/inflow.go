package cache

import (
	"math"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/rpc"
)

// A read shows nothing before its last byte, so behind a narrow link every node looks overdue. Stand-ins are asked as usual,
// since the node may be dead. If they turn out no quicker, the narrow link is the reader's own, and they are called off.
const (
	// A rate is known after leastSpan, and for rateLife. Older bytes fade by e in each rateMemory.
	leastSpan  = time.Second
	rateMemory = 10 * time.Second
	rateLife   = time.Minute
	// leastBytes between two samples are more than pulses.
	leastBytes = 500
	// Above narrowRate, in bytes a second, a spare request costs little.
	narrowRate = 16 << 20
	// bearableLead is how much quicker a stand-in may be, and still be called off. The node may get no quicker
	// without it, so the read can then take that much longer.
	bearableLead = 1.5
	// longestBearable bounds the silence of a node that keeps up.
	longestBearable = 30 * time.Second
)

// An inflow follows the bytes from or to one node, while long transfers wait for them.
type inflow struct {
	mu              sync.Mutex
	sampled         time.Time // zero if nothing is known
	received, early int64     // by the connection, then
	span            time.Duration
	bytes, seconds  float64 // fading
	gauge
}

// A gauge is what an inflow shows.
type gauge struct {
	rate      float64 // in bytes a second
	roundTrip time.Duration
	pause     time.Duration // since more than a pulse came
	longest   time.Duration // of the pauses that have ended
	age       time.Duration // of the last sample
}

func (i *inflow) sample(now time.Time, path *rpc.Path, goal quorum.Goal) {
	i.mu.Lock()
	defer i.mu.Unlock()
	since := now.Sub(i.sampled)
	if since < minTick { // another read has just done so
		return
	}
	received, early := path.Received()
	if goal == quorum.Write {
		received, early = path.Sent(), 0
	}
	if since > rateLife {
		i.span, i.bytes, i.seconds, i.gauge = 0, 0, 0, gauge{}
	} else if since <= leastSpan { // or else no read was waiting
		fade := math.Exp(-since.Seconds() / rateMemory.Seconds())
		i.span, i.bytes, i.seconds = i.span+since, i.bytes*fade+float64(max(received-i.received, 0)), i.seconds*fade+since.Seconds()
		i.rate, i.roundTrip, i.pause = i.bytes/i.seconds, path.RoundTrip(), i.pause+since
		if received-i.received >= leastBytes || early > i.early && i.roundTrip >= cloggedRoundTrip {
			i.pause, i.longest = 0, max(i.longest, i.pause)
		}
	} else if i.pause = 0; since > rateMemory { // the rate is measured anew
		i.span, i.bytes, i.seconds = 0, 0, 0
	}
	i.sampled, i.received, i.early = now, received, early
}

// forget is for a node that has answered quickly, whatever it did before.
func (i *inflow) forget() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.sampled = time.Time{}
}

func (i *inflow) read(now time.Time) (g gauge, known bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.age = now.Sub(i.sampled)
	return i.gauge, i.span >= leastSpan && i.age <= rateLife
}

// keepsUp reports whether f is a transfer whose bytes arrive about as fast as any other owner's have.
// It may pause for as long as the link has lately made any of them.
func (f *flight) keepsUp(now time.Time) bool {
	if !f.carries || time.Duration(f.node.pulse.stalled.Load()) >= pulseAfter {
		return false
	}
	own, known := f.pace.inflow.read(now)
	if !known || own.longest == 0 || own.rate > narrowRate {
		return false
	}
	longest := max(own.longest, own.roundTrip)
	for _, p := range f.rivals {
		if _, health := p.expected(now); health == failing {
			continue
		}
		rival, known := p.inflow.read(now)
		if !known || rival.rate > bearableLead*own.rate {
			return false
		}
		// Unless f got quicker without it, they shared no link: it was slow itself, and may have recovered.
		if rival.age > rateMemory && own.rate < bearableLead*rival.rate {
			return false
		}
		longest = max(longest, rival.longest)
	}
	return min(own.pause, now.Sub(f.start)) < min(maxSilence+2*longest, longestBearable)
}
