package cache

import (
	"sync"
	"time"
)

const (
	// maxSilence is how long a node that gives no answer at all passes for merely busy.
	maxSilence = time.Second
	// maxIdleWait is the most that is expected of a node whose queue has had time to drain.
	maxIdleWait = 250 * time.Millisecond
	// maxObserved keeps the answer that ends a long pause from skewing the mean.
	maxObserved = 10 * time.Second
)

// A pace is how long one node has lately kept this client waiting, for one goal.
// It is the measure by which other nodes are called slow.
type pace struct {
	mu      sync.Mutex
	mean    time.Duration
	pending int
	since   time.Time // its last sign of life, or the first request after a lull
	failing bool

	inflow inflow
}

func (p *pace) begin(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pending == 0 {
		p.mean, p.since = p.idleMean(now), now
	}
	p.pending++
}

// moved notes that a stream has made progress.
func (p *pace) moved(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.since = now
}

// end notes an answer or a failure.
func (p *pace) end(now time.Time, waited time.Duration, failed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending--
	if p.failing = failed; !failed {
		p.since = now
		p.observe(waited)
	}
}

// withdraw notes a request that was called off. Its answer would have taken longer than waited.
func (p *pace) withdraw(waited time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending--
	p.observe(max(waited, p.mean))
}

func (p *pace) isIdle() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pending == 0
}

// sharers returns among how many requests the node's link is divided, which is at least one.
func (p *pace) sharers() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.pending, 1)
}

type health uint8

const (
	answering health = iota
	silent
	failing
)

// expected returns how long a request would wait now.
func (p *pace) expected(now time.Time) (wait time.Duration, h health) {
	p.mu.Lock()
	defer p.mu.Unlock()
	silence := now.Sub(p.since)
	if wait = max(p.mean, silence); p.pending == 0 {
		wait, silence = p.idleMean(now), 0
	}
	switch {
	case p.failing:
		return wait, failing
	case silence > maxSilence+slowFactor*p.mean:
		return wait, silent
	}
	return wait, answering
}

func (p *pace) observe(waited time.Duration) {
	waited = min(waited, maxObserved)
	if p.mean == 0 {
		p.mean = waited
	}
	p.mean += (waited - p.mean) / 4
}

func (p *pace) idleMean(now time.Time) time.Duration {
	if now.Sub(p.since) > slowFactor*p.mean {
		return min(p.mean, maxIdleWait)
	}
	return p.mean
}
