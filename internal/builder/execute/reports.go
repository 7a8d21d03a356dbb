package execute

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

// leftBehind lists all that an ordinary step needs parent directories for.
func leftBehind(command *step.Command) []step.Output {
	all := slices.Clip(command.Outputs)
	for _, report := range command.Reports {
		all = append(all, step.Output{Path: report.Path})
	}
	return all
}

// collectReports takes what has become of a run, and returns that unless something worse happens.
func (a *Attempt) collectReports(
	ctx context.Context, inputs *trees.Inputs, command *step.Command, outcome error,
) error {
	failure, failed := errors.AsType[*step.Failure](outcome)
	if len(command.Reports) == 0 || outcome != nil && !failed {
		return outcome
	}
	if failed {
		a.result = new(outputs.Result)
	}
	reports, err := outputs.CollectReports(ctx, a.source(inputs), command.Reports, a.result)
	limit, pastLimit := errors.AsType[*step.Failure](err)
	switch {
	case err != nil && !pastLimit:
		return err
	case failed && pastLimit:
		remark(failure, limit.Message)
	case pastLimit:
		failure, outcome = limit, limit
	case !failed:
		a.Reports = reports
		return nil
	}
	failure.Reports = reports
	return outcome
}

func remark(failure *step.Failure, text string) {
	reason, _, _ := strings.Cut(failure.Message, "\n") // the rest is the step's last output
	failure.Message = reason + " (" + text + ")" + failure.Message[len(reason):]
}
