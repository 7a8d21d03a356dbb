package step

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/content"
)

// A FailureName is one of the reasons for which a build can fail.
type FailureName string

// The failure names. They are part of the public surface.
const (
	StepFailed       FailureName = "step_failed"
	MissingOutput    FailureName = "missing_output"
	Timeout          FailureName = "timeout"
	FetchFailed      FailureName = "fetch_failed"
	InvalidRecipe    FailureName = "invalid_recipe"
	NotARecipe       FailureName = "not_a_recipe"
	NoSuchOutput     FailureName = "no_such_output"
	NoSuchPath       FailureName = "no_such_path"
	InputConflict    FailureName = "input_conflict"
	Cycle            FailureName = "cycle"
	LimitExceeded    FailureName = "limit_exceeded"
	NoBuilder        FailureName = "no_builder"
	BuilderLost      FailureName = "builder_lost"
	CacheUnavailable FailureName = "cache_unavailable"
	Nondeterministic FailureName = "nondeterministic"
	Cancelled        FailureName = "cancelled"
	InternalError    FailureName = "internal_error"
)

// MaxObservedBytes bounds Failure.Observed.
const MaxObservedBytes = 1 << 20

// IsOfARun reports whether a step that fails so has run, and is itself to blame.
func (n FailureName) IsOfARun() bool {
	return n == StepFailed || n == MissingOutput || n == Timeout || n == FetchFailed || n == LimitExceeded ||
		n == InvalidRecipe || n == Cycle
}

// FailedRunsInAll returns how many runs of the step have failed, with the last.
func (f *Failure) FailedRunsInAll() int {
	if f == nil {
		return 0
	} else if f.Name.IsOfARun() && f.Builder != "" {
		return f.FailedRuns + 1
	}
	return f.FailedRuns
}

// A Failure says why a step or a build failed.
type Failure struct {
	Name    FailureName
	Message string
	Step    string   // the step's name in this build's recipe, if a step is to blame
	ID      ID       // its identity, if it was resolved
	Chain   []string // the steps that led to it, from the requested output down
	// Observed is the encoded observe.Record of a workspace step that ran and failed. It is nil past MaxObservedBytes.
	Observed []byte
	Log      content.Ref // what the step printed; zero if nothing. The cache may have had no room for it
	Builder  string      // of the step's last attempt, if it had one
	// FailedRuns is how many earlier runs of the step had failed.
	FailedRuns int
	// FailedAttempts are as in an Entry. The ledger adds them as it records the failure.
	FailedAttempts []FailedAttempt
	Reports        content.Ref // as in an Entry, of the step's last attempt
	// Fetch is the Digest of the command that a fetch has tried. The failure does not hold for one with other URLs.
	Fetch content.Digest
}

// MaxLabelBytes bounds a step's name where it is copied only for people to read. The name itself has no bound.
const MaxLabelBytes = 4 << 10

// Shorten returns a copy of text that has limit bytes at most, and ends in an ellipsis if it was cut.
func Shorten(text string, limit int) string {
	if len(text) <= limit {
		return strings.Clone(text)
	}
	const ellipsis = "…"
	end := limit - len(ellipsis)
	for least := end - utf8.UTFMax; end > least && !utf8.RuneStart(text[end]); {
		end--
	}
	return text[:end] + ellipsis
}

// Fail returns a Failure with a formatted message.
func Fail(name FailureName, format string, args ...any) *Failure {
	return &Failure{Name: name, Message: fmt.Sprintf(format, args...)}
}

func (f *Failure) Error() string { return string(f.Name) + ": " + f.Message }
