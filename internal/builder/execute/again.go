package execute

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/volume"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/step"
)

// The reasons for which a builder discards a run, and at once starts another.
var (
	errOutgrew       = errors.New("the step's files outgrew its memory")
	errSwarmed       = fmt.Errorf("%w, starved beside the busy threads of steps", errHeldUp)
	errHiddenLimit   = errors.New("it passed a limit of memory that it had not been told")
	errSysinfoFailed = errors.New("a signal failed its question for the size of memory, which the builder held")
	// A run that was cut may have looked at less, so the next is unobserved, and its result depends on all inputs.
	errWoken       = errors.New("observing the step may have cut a transfer short")
	errTwins       = errors.New("it may have taken two equal files for one, and has a wrapper for that")
	errSplit       = errors.New("an overlay may have shown it one input as two files, through a mapping or a hard link")
	errCrossDevice = errors.New("an overlay may have refused to rename a directory, or to copy a range of an input")

	// Only an unguarded builder has this.
	errSuspect = errors.New("a process of the step was killed or stopped, perhaps from outside")
)

// mostHoldUps is how often a step runs again after errHeldUp, before another builder should try. The next run seldom
// asks for anything: the kernel has kept all that the void one read, and after a wait for the tracer it is unobserved.
// The last is also kept apart from its builder.
const mostHoldUps = 2

// mostSysinfoFailures is how many runs may give errSysinfoFailed. The next is told the machine's memory, which takes
// no held call. If that gives errHiddenLimit, the last is told its limit under the tracer, whose shields repeat the call.
const mostSysinfoFailures = 2

// A way is how a run differs from a step's first. Each field rules out or counts the error that set it, so the runs
// end.
type way struct {
	onDisk, uncached, copied, stalled, checked, unobserved, unheld, apart, shielded bool

	elsewhere bool // it is only compared: see elsewhere.go

	room       room
	outrun     bool // by another program, when it was lowered
	hidesLimit bool // since it waited for the tracer to tell its memory, even with the most room

	holdUps         int
	sysinfoFailures int
	raised          *trees.Tree       // see toRaise
	suspects        [][]content.Entry // the outputs of the runs that gave errSuspect
	ownSignals      tracer.Signals    // by the traced rerun: see suspects.go
	noTerminal      bool              // by the traced rerun
	suspectRan      time.Duration     // the last of suspects
	twins           *tracer.Report    // of the run that gave errTwins
}

// learn takes the outcome of a run, and reports whether another must follow.
func (w *way) learn(a *Attempt, err error) bool {
	switch {
	case errors.Is(err, errOutgrew):
		w.onDisk = true
	case errors.Is(err, volume.ErrCached):
		w.uncached = true
	case errors.Is(err, volume.ErrOverlaid): // among copies it can rename a directory, of which no record would tell
		w.copied, w.raised, w.unobserved = true, nil, a.workspace != nil
	case errors.Is(err, views.ErrStalled) && !w.checked:
		w.stalled, w.checked = true, !a.hasReadSet // without a read set, only damage makes a read wait
	case a.wasStarved(err) && a.way.room < a.executor.rooms.most():
		w.room = a.way.room + 1
	case errors.Is(err, errHeldUp) && w.holdUps < mostHoldUps:
		w.holdUps++
		w.apart, w.outrun = w.holdUps == mostHoldUps, w.outrun || a.stage.Waits.Has(waits.Processor)
		w.unobserved = w.unobserved || a.workspace != nil && a.stage.Waits.Has(waits.Tracer)
		w.hidesLimit = w.hidesLimit || a.exit.Overloaded && a.stage.Waits.Has(waits.Tracer)
	case errors.Is(err, errSysinfoFailed) && !w.shielded:
		w.sysinfoFailures++
	case errors.Is(err, errHiddenLimit):
		w.shielded = true
	case errors.Is(err, errWoken) && !w.shielded:
		w.unobserved = true
	case errors.Is(err, sandbox.ErrHindered):
		w.unheld = true
	case errors.Is(err, errTwins):
		w.twins = &a.workspace.report
	case errors.Is(err, errCrossDevice):
		w.copied = true
	case errors.Is(err, errSplit):
		w.raised = a.way.raised
	case errors.Is(err, errSuspect):
		w.suspects, w.ownSignals, w.suspectRan = a.way.suspects, a.way.ownSignals, a.Timing.Run
		w.noTerminal = a.exit.NoTerminal
	default:
		return false
	}
	return true
}

// wasStarved reports whether a run is void since the builder's steps left it too little of the processors.
func (a *Attempt) wasStarved(outcome error) bool {
	return errors.Is(outcome, errSwarmed) || errors.Is(outcome, errHeldUp) && a.exit.Overloaded
}

// toRaise returns nil if a run's outcome stands. Otherwise the run may have seen an input as two files: an overlay
// leaves a mapping behind when it copies a file up, and an ordinary user's does that to a hard link too. The next run
// must have these inputs in its upper directory from the start. A second run that splits yet others is followed by one
// with all.
func (a *Attempt) toRaise(outcome error) *trees.Tree {
	failure, failed := errors.AsType[*step.Failure](outcome)
	if outcome != nil && !errors.Is(outcome, errHeldUp) && (!failed || failure.Name == step.LimitExceeded) {
		return nil
	} else if (a.executor.config.Guarded || !a.mayHaveLinked()) && !a.exit.Rewrote && !a.stage.MayShowOldBytes() {
		return nil
	}
	covered := a.stage.Covered() // linking an input copies it up
	switch {
	case covered.Files == cmp.Or(a.way.raised, trees.Empty).Files:
		return nil
	case a.way.raised != nil:
		return a.stage.Lower
	}
	return covered
}

// needsCopies reports whether a run may have met EXDEV only because its inputs are large. A workspace step has an
// overlay whatever their size. An unguarded builder learns of such refusals only if a failure names them.
func (a *Attempt) needsCopies(outcome error, output *log) bool {
	_, failed := errors.AsType[*step.Failure](outcome)
	if a.workspace != nil || a.stage.Lower == trees.Empty || outcome != nil && !failed {
		return false
	}
	return a.stage.Refused() || failed && !a.executor.config.Guarded &&
		(output.mentions("cross-device link") || bytes.Contains(output.Bytes(), []byte("EXDEV")))
}

// mayHaveLinked is false only by observation, since a link that was removed again leaves no sign.
func (a *Attempt) mayHaveLinked() bool {
	if w := a.workspace; w != nil && w.report.Unsure == "" {
		return slices.ContainsFunc(w.report.Accesses, func(a tracer.Access) bool { return a.Kind == tracer.HardLink })
	}
	return true
}
