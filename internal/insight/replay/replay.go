// Package replay runs a build's step on this machine, with a builder's own staging and sandbox.
// It reads the step's inputs from the cluster, and stores nothing there.
package replay

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/steplog"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// cacheBytes is a builder's default. One step's inputs are kept whatever their size.
const cacheBytes = 10 << 30

// A Replay is one step, ready to run.
type Replay struct {
	dir      string
	executor *execute.Executor
	task     *step.Task
}

type readOnly struct{ content.Store }

func (readOnly) Upload(context.Context, *content.Bundle, []content.Ref) (*content.Upload, error) {
	return &content.Upload{}, nil
}

// Open makes a sandbox under the user's cache directory. It sets the process's umask.
func Open(ctx context.Context, store content.Store, resolved *wire.ResolvedStep) (*Replay, error) {
	dir, err := newDirectory()
	if err != nil {
		return nil, err
	}
	syscall.Umask(sandbox.Umask)
	task := &step.Task{
		Name: string(resolved.GetName()), Command: step.EncodedCommand(resolved.GetCommand()),
		Image: wire.ToDigest(resolved.GetImage()), Inputs: wire.ToMounts(resolved.GetInputs()),
	}
	executor, err := execute.Open(execute.Config{
		Dir: dir, CacheBytes: cacheBytes, Store: readOnly{store},
		// This machine's system stands in for the builders'. See SameSystem.
		Image: func() (content.Digest, func() bool) { return task.Image, func() bool { return true } },
	})
	if err != nil {
		return nil, errors.Join(err, sandbox.RemoveAll(dir))
	}
	r := &Replay{dir, executor, task}
	if task.ID, err = executor.Identify(ctx, task); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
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

// SameSystem reports whether this machine has the system image that the step names.
// The first time, it reads all of the system directories.
func (r *Replay) SameSystem(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher, err := image.Watch(ctx, image.Options{})
	if err == nil {
		err = watcher.Problem()
	}
	if err != nil {
		return false, err
	}
	digest, _ := watcher.Current()
	return image.Stamp(digest) == r.task.Image, nil
}
