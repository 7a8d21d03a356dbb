package execute

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/step"
)

// seal is run for the sealer of a workspace generator, which needs no stage and starts no process.
func (a *Attempt) seal(ctx context.Context, task *step.Task, command *step.Command) error {
	e := a.executor
	inputs, err := a.load(ctx, task)
	if err != nil {
		return err
	}
	a.Timing.Stage, a.Started = a.lap(), time.Now()
	a.result, err = outputs.Seal(ctx, outputs.Source{
		Inputs: inputs, Workspace: command.Workspace,
		Store: e.config.Store, Trees: e.trees, Blobs: e.blobs, Sealed: e.sealed, Turns: e.turns,
	}, command.Outputs)
	if err != nil {
		return err
	}
	a.result.LargestRecipe = outputs.RecipeFile{}
	a.Outputs, a.Timing.Seal = a.result.Outputs, a.lap()
	call(a.hooks.Storing)
	err = a.Store(ctx)
	a.Timing.Store = a.lap()
	return err
}
