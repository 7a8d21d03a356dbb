package raftnode

import "time"

// TickInterval is the time from one Tick to the next.
const TickInterval = 50 * time.Millisecond

// A Tick is the ledger's unit of time. A node that is paused or starved counts none.
type Tick int64

// Never is long before any start.
const Never Tick = -1 << 40

// Duration converts ticks.
func (t Tick) Duration() time.Duration { return time.Duration(t) * TickInterval }
