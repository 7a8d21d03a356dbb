package execute

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/step"
)

// errDoubtful reports a run whose signs of a shortage fit what was measured, although none was seen. It makes no
// builder sick.
var errDoubtful = errors.New("the builder may have run short")

// errIntruder reports a success that a person or a daemon may have cut short.
var errIntruder = errors.New("a process of the step got a signal from outside")

// errPaused is errIntruder for a pause that no signal made.
var errPaused = errors.New("the step was paused from outside, which can cut a write short")

// errHeldUp reports a run in which a time limit of the step's own may have passed for Quarry's sake.
var errHeldUp = errors.New("the builder held the step up")

// unlessHeldUp takes judge's verdict, and voids a success or a failure that came after too long a wait.
func unlessHeldUp(verdict error, waited *waits.Tally) error {
	_, failed := errors.AsType[*step.Failure](verdict)
	if delay := waited.Delay(); delay >= waits.Limit && (verdict == nil || failed) {
		return fmt.Errorf("%w for %v: it waited %s", errHeldUp, delay.Round(time.Millisecond), waited.Causes())
	}
	return verdict
}

// judge returns nil for a sound success, a *step.Failure for the step's own failure, and any other error for a run that
// the builder starved. A guarded builder sees all that comes from outside, so it never goes by how a step ends.
func judge(exit sandbox.Exit, output *log, found shortage.Findings, limits sandbox.Limits, guarded bool) error {
	switch {
	case exit.Ending == sandbox.LimitPassed:
		return failure(step.LimitExceeded, exit, output)
	case exit.Starved != "":
		return fmt.Errorf("%w: %s", errDoubtful, exit.Starved)
	// Of a reservation that was not held, only the log tells. A volume is full only far past the limit.
	case exit.Unheld && (output.blamesFallocate(sandbox.ErrUnreservable) || output.blamesFallocate(syscall.ENOSPC)):
		return failure(step.LimitExceeded, limits.PassedDisk(), output)
	case errors.Is(found.Shortage, shortage.ErrNoMemory) && !exit.Success(): // it may be the cause itself
		return errors.Join(ownFailure(exit, output), ErrKilled)
	case found.Shortage != nil:
		return found.Shortage
	case exit.Intruder != 0 && exit.Success():
		return fmt.Errorf("%w: %d (%v)", errIntruder, int(exit.Intruder), exit.Intruder)
	case exit.Paused && exit.Success():
		return errPaused
	case exit.Success() && found.Burst > 0 && (exit.Forks >= found.Burst || couldNotFork(output)):
		return fmt.Errorf("%w of processes, with %d to spare", errDoubtful, found.Burst)
	}
	switch {
	case exit.Success():
		return nil
	case exit.Intruder != 0 || exit.Paused:
		return errors.Join(ownFailure(exit, output), ErrKilled)
	case exit.Ending == sandbox.TimedOut:
	case found.Burst > 0 && couldNotFork(output), !guarded && blamesTheMachine(exit, output):
		return errors.Join(ownFailure(exit, output), ErrUnconfirmed)
	}
	return ownFailure(exit, output)
}

// blamesTheMachine reports whether a step ended as it would after a signal from outside, or a shortage.
func blamesTheMachine(exit sandbox.Exit, output *log) bool {
	return wasKilled(exit, output) || couldNotFork(output) ||
		output.mentions(syscall.ENOSPC.Error(), syscall.EDQUOT.Error())
}

// wasKilled also knows how a shell and GCC tell of a child's death.
func wasKilled(exit sandbox.Exit, output *log) bool {
	return slices.Contains(sandbox.EndingSignals, exit.Signal) || slices.Contains(sandbox.EndingSignals, syscall.Signal(exit.Code-128)) ||
		output.mentions("killed signal terminated program", "terminated signal terminated program")
}

// couldNotFork knows how common programs tell of that.
func couldNotFork(output *log) bool {
	return output.mentions("cannot fork", "can't fork", "fork: resource temporarily unavailable", "posix_spawn: resource temporarily unavailable")
}

func ownFailure(exit sandbox.Exit, output *log) error {
	if exit.Ending == sandbox.TimedOut {
		return failure(step.Timeout, exit, output)
	}
	return failure(step.StepFailed, exit, output)
}

func failure(name step.FailureName, exit sandbox.Exit, output *log) error {
	return &step.Failure{Name: name, Message: output.explain("the step " + exit.String())}
}
