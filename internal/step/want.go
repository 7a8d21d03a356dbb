package step

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Want is an evaluator's request that the dispatcher run a task.
type Want struct {
	*Task
	// Remaining estimates the longest path from the task's start to the build's end.
	Remaining time.Duration
}

// An Answer ends a Want. Exactly one of Entry, Failure and Missing is set.
type Answer struct {
	ID      ID
	Entry   *Entry // applied by the ledger, never just a builder's word
	Failure *Failure
	Missing []content.Ref // inputs that the cache has lost
}
