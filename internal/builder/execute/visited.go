package execute

import (
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/step"
)

// despiteVisitors runs a step, and again if another program may have changed its copies of the inputs.
//
// Under an overlay no such doubt arises, but directories look different there, and cannot be renamed.
// So that run can only confirm the doubted one. If it does not, the step gets copies once more.
// If the visits go on, and two runs under an overlay differ, then no run could confirm another, and the last one counts.
func despiteVisitors(run func(noCopies bool) (*Attempt, error)) (*Attempt, error) {
	doubted, err := run(false)
	if !errors.Is(err, staging.ErrCopyChanged) {
		return doubted, err
	}
	doubted.discard()
	witness, err := run(true)
	if _, failed := errors.AsType[*step.Failure](err); err != nil && !failed || slices.Equal(witness.Outputs, doubted.Outputs) {
		return witness, err
	}
	witness.discard()
	witnessed := err == nil
	if doubted, err = run(false); !witnessed || !errors.Is(err, staging.ErrCopyChanged) {
		return doubted, err
	}
	doubted.discard()
	second, secondErr := run(true)
	if secondErr == nil && !slices.Equal(second.Outputs, witness.Outputs) {
		return second, nil
	}
	return second, err
}

func (a *Attempt) discard() {
	a.Release()
	a.hooks.Printed.Reset()
}
