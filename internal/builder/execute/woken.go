package execute

// Observing a step can cut one of its transfers short, and the tracer knows when it may have. The step then runs
// again unobserved, and that run counts. What the first one looked at stands for it only if both left the same.

import (
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

var errWoken = errors.New("observing the step may have cut a transfer short")

// checkBorrowedReport follows the collecting of the changes.
func (a *Attempt) checkBorrowedReport() {
	first := a.observedRun
	if first != nil && (!slices.Equal(first.result.Outputs, a.result.Outputs) || !slices.Equal(first.result.Changes.Removed, a.result.Changes.Removed)) {
		a.workspace.report = tracer.Report{Unsure: "it acted otherwise while it was observed"}
	}
}
