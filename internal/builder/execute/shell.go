package execute

import (
	"context"
	"os"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// Identify returns the identity that a task's command, inputs and image come to.
func (e *Executor) Identify(ctx context.Context, task *step.Task) (step.ID, error) {
	inputs, err := e.trees.Load(ctx, task.Inputs)
	if err != nil {
		return step.ID{}, err
	}
	return identify(task, inputs), nil
}

// Shell runs argv where the step's command would run, with env added, for a person at a console.
// It has no timeout, and nothing that it writes is kept.
func (e *Executor) Shell(
	ctx context.Context,
	task *step.Task,
	argv, env []string,
	console *os.File,
) (sandbox.Exit, error) {
	command, err := validate(task)
	if err != nil {
		return sandbox.Exit{}, err
	}
	a := &Attempt{executor: e}
	defer a.Release()
	if a.root, err = e.chooseRoot(task, command); err != nil {
		return sandbox.Exit{}, err
	}
	if _, err := a.prepare(ctx, task, command); err != nil {
		return sandbox.Exit{}, err
	}
	uid, gid := a.stage.Space.Owner()
	if err := console.Chown(uid, gid); err != nil { // so that the shell can open /dev/stdout
		return sandbox.Exit{}, err
	}
	spec := a.spec(command)
	spec.Argv, spec.Env, spec.Console = argv, append(env, spec.Env...), console
	spec.Timeout, spec.Observe = 0, nil
	return a.stage.Run(e.sandbox, spec)
}
