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
	case b.failure() == nil:
		return StateSucceeded
	}
	return StateFailed
}

// failure is the build's own, or that of the command whose end it tells of.
func (b *Build) failure() *Failure {
	if b.GetResult() == nil {
		return nil
	}
	return cmp.Or(PartRoleOf(b.GetLabels()).Failure, b.GetResult().GetFailure())
}

// Summary returns what lists show of the build. An unfinished one's has no progress.
func (b *Build) Summary() *BuildSummary {
	result, failure := b.GetResult(), b.failure()
	return &BuildSummary{
		Id: b.GetId(), Request: b.GetRequest(), State: b.State(), Accepted: b.GetAccepted(), Finished: b.GetFinished(),
		Progress: result.GetProgress(), Failure: failure.GetName(), Labels: b.GetLabels(),
		FailedStep: []byte(step.Shorten(string(failure.GetStep()), step.MaxLabelBytes)), RecipeFile: b.GetRecipeFile(),
		Source: b.GetSource(),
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
