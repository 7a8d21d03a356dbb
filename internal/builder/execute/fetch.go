package execute

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/download"
	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/step"
)

// fetch is run for a step that downloads a file. It needs no stage, and starts no process.
func (a *Attempt) fetch(ctx context.Context, task *step.Task, command *step.Command, output *log) error {
	e := a.executor
	if _, err := a.load(ctx, task); err != nil {
		return err
	}
	allowed, err := mirror.ParsePrefixes(task.FetchFrom)
	if err != nil {
		return err
	}
	if a.fetchDir, err = os.MkdirTemp(e.config.Dir, "fetch"); err != nil {
		return err
	}
	a.Timing.Stage, a.Started = a.lap(), time.Now()
	call(a.hooks.Starting)
	fetched, err := e.downloads.Fetch(ctx, download.Request{
		Fetch: command.Fetch, Allowed: allowed, Timeout: command.Timeout,
		MaxBytes: e.sandbox.Limits().DiskBytes, Dir: a.fetchDir,
	})
	if a.Timing.Run = a.lap(); err != nil {
		return err
	}
	source := outputs.Source{Upper: a.fetchDir, Trees: e.trees, Sending: e.config.Sending}
	a.result, err = outputs.Known(source, step.FetchOutput, fetched.Files)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "fetched", fetched.From)
	a.addLog(output)
	a.Outputs, a.Timing.Seal = a.result.Outputs, a.lap()
	call(a.hooks.Storing)
	a.adopting.Go(a.adopt)
	err = a.Store(ctx)
	a.Timing.Store = a.lap()
	return err
}
