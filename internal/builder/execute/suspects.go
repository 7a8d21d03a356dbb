package execute

// An unguarded builder sees that a process was killed or stopped, but not by whom. So it repeats such a success under
// the tracer, which tells which signals the step can cause itself. A step can notice the tracer, so that traced rerun
// counts only if it agrees with the first run. See journal/bugs/killed-children.md.
// So too after a held sysinfo that may have failed, which the tracer would have repeated.
// Any builder does the same after a shortage of terminals, to learn whether the step asks for one.

import (
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

func (w *way) isTracedRerun() bool { return len(w.suspects) == 1 }

// furnishTracedRerun also bounds the time that is lost if the tracer makes the step hang.
func (w *way) furnishTracedRerun(spec *sandbox.Spec) {
	const slowdown, spare = 10, time.Minute
	spec.OwnSignals, spec.Timeout = &w.ownSignals, min(spec.Timeout, slowdown*w.suspectRan+spare)
}

// clear returns nil if a success counts, and errSuspect if another run must tell. The third need agree only in the
// signals, since a step may both kill its own children and never repeat its outputs.
func (a *Attempt) clear() error {
	w := &a.way
	earlier, foreign := len(w.suspects), a.exit.Deaths&^w.ownSignals != 0
	agrees := earlier > 0 && slices.Equal(w.suspects[earlier-1], a.result.Outputs)
	switch {
	case earlier == 0 && !a.exit.Suspect && !a.exit.SysinfoFailed && !a.fewTerminals:
		return nil
	case earlier > 0 && a.fewTerminals && !a.exit.NoTerminal && !w.noTerminal:
		return shortage.ErrNoTerminals
	case earlier == 1 && foreign, earlier == 2 && foreign && !agrees:
		return errIntruder
	case earlier == 2 && a.exit.SysinfoFailed && !agrees:
		return errSysinfoFailed
	case earlier == 2, agrees:
		return nil
	}
	w.suspects, w.ownSignals = append(w.suspects, a.result.Outputs), a.exit.Deaths
	return errSuspect
}

// failedTracedRerun reports whether the run is one, which leaves the last word to a third. It has ruled out no signal.
func (a *Attempt) failedTracedRerun(outcome error) bool {
	failure, failed := errors.AsType[*step.Failure](outcome)
	if !a.way.isTracedRerun() || !failed || failure.Name == step.Unrecorded { // which is a success that has been cleared
		return false
	}
	a.way.suspects, a.way.ownSignals = append(a.way.suspects, nil), tracer.AnySignal
	return true
}
