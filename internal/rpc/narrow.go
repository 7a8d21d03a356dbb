package rpc

import (
	"sync/atomic"
	"time"
)

// NarrowSilence is how long a scheduler whose link is narrow bears a peer's silence, and a builder that scheduler's.
const NarrowSilence = 20 * time.Second

// narrowRedial is the pause after a failed dial, since a dead peer's machine answers each.
const narrowRedial = 2 * time.Second

var narrow atomic.Bool

// SetNarrow says whether this machine's link is so narrow that heartbeats alone would fill it.
// All of a process's connections share that link, so they all then send less, and bear more silence.
func SetNarrow(is bool) { narrow.Store(is) }

// IsNarrow returns what SetNarrow was last told.
func IsNarrow() bool { return narrow.Load() }
