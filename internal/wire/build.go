package wire

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/step"
)

// The states of a build.
const (
	StateAccepted  = "accepted"
	StateSucceeded = "succeeded"
	StateFailed    = "failed"
)

// State says how far the build has come.
func (b *Build) State() string {
	switch result := b.GetResult(); {
	case result == nil:
		return StateAccepted
	case result.GetFailure() == nil:
		return StateSucceeded
	}
	return StateFailed
}

// Summary returns what lists show of the build. An unfinished one's has no progress.
func (b *Build) Summary() *BuildSummary {
	result := b.GetResult()
	return &BuildSummary{
		Id: b.GetId(), Request: b.GetRequest(), State: b.State(), Accepted: b.GetAccepted(), Finished: b.GetFinished(),
		Progress: result.GetProgress(), Failure: result.GetFailure().GetName(), Labels: b.GetLabels(),
		FailedStep: []byte(step.Shorten(string(result.GetFailure().GetStep()), step.MaxLabelBytes)),
	}
}

// Failure returns what the difference means for a check.
func (d *Difference) Failure() *step.Failure {
	return &step.Failure{Name: step.Nondeterministic, Message: cmp.Or(d.GetMessage(), step.RerunDiffers), Step: string(d.GetStep()), ID: ToDigest(d.GetId())}
}

// The reasons for a Wait.
const (
	WaitStep        = "step"
	WaitSlot        = "slot"
	WaitWarmBuilder = "warm_builder"
	WaitPaced       = "paced"
	WaitWideStep    = "wide_step"
	WaitNoBuilder   = "no_builder"
	WaitTakeover    = "takeover"
	WaitMemory      = "memory"
	WaitProcessor   = "processor"
	WaitCache       = "cache"
	WaitScheduler   = "scheduler"
)

// The states of a Span.
const (
	SpanQueued  = "queued"
	SpanRunning = "running"
	SpanRan     = "ran"
	SpanFailed  = "failed"
	SpanStopped = "stopped"
)
