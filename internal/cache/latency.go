package cache

import (
	"sync/atomic"
	"time"
)

const (
	minHedgeDelay = 30 * time.Millisecond
	maxHedgeDelay = time.Second
	timePerByte   = 10 * time.Nanosecond // 100 MB/s
)

// A latency is the running mean time of an answer. Hedging follows it, so that a
// cluster that is slow all over is not sent everything three times.
type latency struct{ mean atomic.Int64 }

func (l *latency) observe(took time.Duration) {
	l.mean.Add((int64(min(took, maxHedgeDelay)) - l.mean.Load()) / 8)
}

// limit returns how long a request may be silent before it is overdue.
func (l *latency) limit(bytes int64) time.Duration {
	return min(max(4*time.Duration(l.mean.Load()), minHedgeDelay), maxHedgeDelay) + time.Duration(bytes)*timePerByte
}
