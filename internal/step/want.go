package step

import (
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Want is an evaluator's request that the dispatcher run a task.
type Want struct {
	*Task
	// Remaining estimates the longest path from the task's start to the build's end.
	Remaining time.Duration
	// AbsentAt is a ledger index at which the trace had no entry for the task, or 0 if none is known.
	// A want may be on its way for any time, so the dispatcher looks again for what was recorded since.
	AbsentAt uint64
}

// An Upcoming step is not resolved yet, but waits only for steps that are wanted, and its known inputs
// are heavy. It is a hint, by which a builder can fetch those early. No Want need follow it.
type Upcoming struct {
	Name, Route string
	Command     EncodedCommand
	Image       content.Digest
	Inputs      []content.Mount // those that are known so far
}

// A Preview says that a builder has reported a large recipe as an output of a step. The ledger has yet to judge that
// result, so it is only a hint, by which a build can fetch the recipe meanwhile.
type Preview struct {
	ID     ID
	Recipe content.Ref
}

// An Audit is a rerun that no build waits for.
type Audit struct {
	*Task
	Builder string // that made the entry
}

// An Answer ends a Want. One of Entry, Failure and Missing is set, or none if a tentative
// rerun came to nothing, or the build has moved to another system image.
type Answer struct {
	ID            ID
	Entry         *Entry // applied by the ledger, never just a builder's word
	Failure       *Failure
	Missing       []content.Ref  // inputs that the cache has lost
	Run           *Run           // nil if this leader knows of no attempt
	FallbackImage content.Digest // in an action's empty answer: the system image of the builders that could run it
}

// A Run says where and when a step's latest attempt was made. Nothing is decided by its times.
type Run struct {
	Builder                 string
	Leased                  time.Time // zero if an earlier leader did that
	Stage, Run, Seal, Store time.Duration
	Attempts                int
	Earlier                 time.Duration // for which the attempts before it were on builders
	// Listing, if not empty, is the directory of an action's outputs. The attempt has stored it and all that it names.
	Listing string
	Failed  []FailedAttempt // oldest first; the latest too, if it has failed
}

// A FailedAttempt failed by its step's own fault.
type FailedAttempt struct {
	Number          int // from 1
	Builder, Reason string
	Log             content.Ref
}

// AsAttempt returns the little of a run's failure that is kept when another attempt follows.
func (f *Failure) AsAttempt() FailedAttempt {
	const reasonBytes = 256
	reason, _, _ := strings.Cut(f.Message, "\n")
	return FailedAttempt{f.FailedRuns + 1, f.Builder, Shorten(reason, reasonBytes), f.Log}
}

// A Start says that a step is on a builder.
type Start struct {
	ID      ID
	Builder string
}

// A Ran is a step of a build whose entry was recorded after the build was accepted.
type Ran struct {
	Name  string
	Entry *Entry
}
