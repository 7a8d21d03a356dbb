// Package replay runs a build's step on this machine, with a builder's own staging and sandbox.
// It reads the step's inputs from the cluster, and stores nothing there.
package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// cacheBytes is a builder's default. One step's inputs are kept whatever their size.
const cacheBytes = 10 << 30

// A Replay is one step, ready to run.
type Replay struct {
	dir      string
	executor *execute.Executor
	task     *step.Task
	system   *image.System // nil if the step brings its own
}

type readOnly struct{ content.Store }

func (readOnly) Upload(context.Context, *content.Bundle, []content.Ref) (*content.Upload, error) {
	return &content.Upload{}, nil
}

// Open makes a sandbox under the user's cache directory. It sets the process's umask.
func Open(ctx context.Context, store content.Store, resolved *wire.ResolvedStep) (*Replay, error) {
	syscall.Umask(sandbox.Umask)
	task := &step.Task{
		Name: string(resolved.GetName()), Command: step.EncodedCommand(resolved.GetCommand()),
		Image: wire.ToDigest(resolved.GetImage()), Inputs: wire.ToMounts(resolved.GetInputs()),
	}
	if fetch := task.Command.Fetch(); fetch != nil {
		return nil, fmt.Errorf("the step runs no command: it downloads %s from %q", fetch.Integrity, fetch.URLs)
	}
	r := &Replay{task: task}
	var err error
	if r.system, err = importSystem(ctx, task); err != nil {
		return nil, err
	}
	if r.dir, err = newDirectory(); err != nil {
		return nil, err
	}
	r.executor, err = execute.Open(execute.Config{
		Dir: r.dir, CacheBytes: cacheBytes, Store: readOnly{store}, Guarded: sandbox.CanGuard() == nil,
		System: func() *image.System { return r.system }, AnyImage: true, // see SameSystem
	})
	if err != nil {
		return nil, errors.Join(err, sandbox.RemoveAll(r.dir))
	}
	if task.ID, err = r.executor.Identify(ctx, task); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// importSystem reads all of the system directories the first time, unless the step has an image.
func importSystem(ctx context.Context, task *step.Task) (*image.System, error) {
	if step.OwnImage(task.Inputs) != nil {
		return nil, nil
	}
	watcher, err := image.Watch(ctx, image.Options{})
	if err != nil {
		return nil, err
	}
	return watcher.Current(), watcher.Problem()
}

func newDirectory() (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	parent := filepath.Join(cache, "quarry")
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "replay-")
}

// Close removes all that the step read and wrote.
func (r *Replay) Close() error { return errors.Join(r.executor.Close(), sandbox.RemoveAll(r.dir)) }

// Run runs the step's command, and copies what it prints. The error is a *step.Failure if the step failed.
func (r *Replay) Run(ctx context.Context, printed io.Writer) ([]content.Entry, error) {
	attempt, err := r.executor.Run(ctx, r.task, execute.Hooks{Printed: &steplog.Buffer{Echo: printed}})
	defer attempt.Release()
	return attempt.Outputs, err
}

// SameSystem reports whether the step sees here what it saw on its builder.
func (r *Replay) SameSystem() bool {
	var system content.Digest
	if r.system != nil {
		system = r.system.Tree.Digest
	}
	return step.System(r.executor.Image(system), r.task.Inputs) == step.System(r.task.Image, r.task.Inputs)
}
