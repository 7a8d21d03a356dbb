package cache

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc"
)

const (
	// A request is overdue once it has been silent slowFactor times as long as
	// another owner would take, but never before minHedgeDelay.
	slowFactor    = 4
	minHedgeDelay = 30 * time.Millisecond
	// Behind a narrow link every node is late, and a stand-in would only double the bytes.
	narrowHedgeDelay = 8 * time.Second
	timePerByte      = 10 * time.Nanosecond // 100 MB/s
	// bucketGrace is added for a gateway's write: a stand-in would wait for the same bucket.
	bucketGrace = time.Second

	// A request that its round no longer needs goes on for a while: it may add
	// a copy, and is a suspect's chance to clear itself.
	lingerTime = 30 * time.Second
	// maxAbandoned bounds the weight of such requests at one node. Past it, the
	// node counts as failed, so a stuck node cannot pile up memory.
	maxAbandoned = 64 << 20
	// A request weighs its bytes in memory, and this much for its goroutine and stream.
	baseWeight = 64 << 10
	// A request above bulkyWeight is called off instead, if that saves moving its bytes.
	bulkyWeight = 512 << 10
)

var errBackedUp = errors.New("it has left too many requests unanswered")

// A flight is one request on its way.
type flight struct {
	quorum.Request
	node    *node
	goal    quorum.Goal
	carries bool // bytes of blobs, to or from a disk
	retry   bool // the round's last request to node failed
	gained  bool // the last request to node has left it with more of a large blob than ever
	timely  bool // the round had not yet lost patience when it began
	doubled bool // the budget of spares has paid for its stand-in
	weight  int64
	cancel  context.CancelFunc
	ended   context.Context

	odometers []*odometer // of node and then the other owners, if it reads over freeBytes

	pace    *pace         // of node
	rivals  []*pace       // of the other owners of its first blob
	grace   time.Duration // before it can be overdue
	start   time.Time
	movedAt atomic.Int64  // since start
	longest time.Duration // of a stream's past silences
}

// mayClog reports whether the request needs a pulse ahead of it. A repeat does, since many small ones may have clogged the link.
func (f *flight) mayClog() bool {
	bytes := int64(len(f.Blobs) * len(content.Digest{}))
	if f.goal != quorum.Find { // a read's weight comes the other way
		bytes += f.weight - baseWeight
	}
	return bytes > cloggingBytes || f.retry
}

// moved notes that a stream has sent more bytes.
func (f *flight) moved() {
	now := time.Now()
	f.longest = max(f.longest, f.silence(now))
	f.movedAt.Store(int64(now.Sub(f.start)))
	f.pace.moved(now)
}

func (f *flight) silence(now time.Time) time.Duration {
	return now.Sub(f.start) - time.Duration(f.movedAt.Load())
}

// overdue reports whether another node should stand in. Each stand-in that the
// round already has makes it slower to take one more.
func (f *flight) overdue(now time.Time, standIns int) bool {
	wait := f.silence(now)
	// A node that answers other requests is judged by those: this one is far back in its queue.
	if usual, _ := f.pace.expected(now); usual < wait {
		wait = max(usual, wait/(slowFactor*slowFactor))
	}
	excess := wait - time.Duration(f.weight)*timePerByte - f.grace
	for ; standIns > 0 && excess > minHedgeDelay; standIns-- {
		excess /= slowFactor
	}
	if rpc.IsNarrow() && wait < narrowHedgeDelay {
		return false
	}
	return excess > minHedgeDelay && wait > slowFactor*f.alternative(now) && !f.keepsUp(now)
}

// alternative returns how long the fastest rival would take. If all are silent, a write to disks may still find
// a quicker node further down the line. Any other request would only add to the load on the same owners, or the same bucket.
func (f *flight) alternative(now time.Time) time.Duration {
	best, found := maxSilence, false
	for _, rival := range f.rivals {
		wait, health := rival.expected(now)
		if usable := health == answering || health == silent && f.goal != quorum.Write; usable && (!found || wait < best) {
			best, found = wait, true
		}
	}
	return best
}

// finish records what the request's end says of its node.
func (f *flight) finish(err error) {
	now := time.Now()
	waited := max(f.longest, f.silence(now))
	if f.ended.Err() != nil || errors.Is(err, errGateways) {
		f.pace.withdraw(waited)
		return
	}
	if f.carries && err == nil && waited < pulseAfter {
		f.pace.inflow.forget()
	}
	f.node.suspect.Store(err != nil || f.overdue(now, 0))
	f.pace.end(now, waited, err != nil)
}

// abandon lets f finish by itself.
func (f *flight) abandon() {
	f.node.abandoned.Add(f.weight)
	timer := time.AfterFunc(lingerTime, f.cancel)
	context.AfterFunc(f.ended, func() {
		timer.Stop()
		f.node.abandoned.Add(-f.weight)
	})
}
