// Package execute takes a resolved step from its inputs to durable outputs.
//
// An error that is a *step.Failure is the step's own doing. Every other error is the farm's. Whatever a run did while
// the machine was short of something, or after one of its files could not be read, is put down to the farm, a success
// too.
package execute

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/builder/download"
	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
)

// ErrImageChanged reports a step whose identity names another system than this builder can show it.
var ErrImageChanged = image.ErrChanged

// ErrKilled comes with a failure that earns another try: the builder saw a signal or a pause from outside the step, or
// a kill for memory.
var ErrKilled = errors.New("a process of the step was killed")

// ErrUnconfirmed is ErrKilled where the builder cannot know, and only the step's exit or log tells. The step may well
// have failed by itself, so that run shows as an attempt.
var ErrUnconfirmed = fmt.Errorf("%w, or ran short, by its own account", ErrKilled)

// A Config describes an Executor.
type Config struct {
	Dir        string // is empty, and is the Executor's alone
	CacheBytes int64
	Limits     sandbox.Limits
	// Guarded, Cgroup and NoFuse are the sandbox's.
	Guarded, Cgroup, NoFuse bool
	Store                   content.Store
	// System returns the machine's latest system, or nil while that is changing.
	System func() *image.System
	// AnyImage lets this machine stand in for the builders that a task names. Nothing records such a run, so it
	// stands though it was held up, as by a pager.
	AnyImage bool
	// Sending, if set, hears of the bytes of outputs as uploads read them.
	Sending func(bytes int)
	// Mirrors has the credentials for fetches.
	Mirrors []download.Credential
}

// An Executor runs any number of steps at once. It needs the umask sandbox.Umask.
type Executor struct {
	config   Config
	sealed   *seal.Memory
	samples  *samples
	verdicts *verdicts // whether an input holds the path of a mount

	directives *memo.Table[observe.Directives]
	trees      *trees.Cache
	blobs      *blobs.Cache
	views      *views.Server  // nil without FUSE
	bound      *image.System  // without FUSE, the one that the sandbox shows
	appearance content.Digest // of bound
	stager     *staging.Stager
	sandbox    *sandbox.Sandbox
	turns      *priority.Queue
	meter      *shortage.Meter

	downloads  *download.Client
	generators line
	rooms      *rooms

	furnished atomic.Pointer[[2]*trees.Tree] // the latest system, without and with the fixed files
	running   atomic.Int32                   // steps in the sandbox
	stalled   atomic.Bool
}

// A SandboxError reports that this machine cannot start a sandbox.
type SandboxError struct{ error }

func (e SandboxError) Unwrap() error { return e.error }

// Open returns an Executor with an empty cache.
func Open(config Config) (*Executor, error) {
	if err := shortage.CheckDisk(config.Dir); err != nil {
		return nil, err
	}
	turns := (priority.Processors + 1) / 2 // staging is not niced, so it must leave processors to urgent steps
	e := &Executor{
		config: config, trees: trees.NewCache(config.Store), turns: priority.NewQueue(turns),
		downloads: download.NewClient(config.Mirrors),
		meter:     shortage.NewMeter(), generators: newLine(max(turns, 2)),
		rooms:  newRooms(sandbox.CanSpareProcessor(), sandbox.CanServeInRealTime()),
		sealed: seal.NewMemory(), samples: newSamples(), verdicts: newVerdicts(), directives: observe.NewDirectives(),
	}
	var err error
	if e.blobs, err = blobs.New(config.Dir+"/blobs", config.Store, config.CacheBytes); err != nil {
		return nil, err
	}
	if err := e.startSandbox(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	e.stager = staging.New(staging.Config{
		Sandbox: e.sandbox, Views: e.views, Blobs: e.blobs, Turns: e.turns, NoOverlay: !e.sandbox.CanOverlay(),
	})
	if err := e.TestSandbox(context.Background()); err != nil {
		return nil, errors.Join(SandboxError{err}, e.Close())
	}
	return e, nil
}

func (e *Executor) startSandbox() (err error) {
	c := &e.config
	box := sandbox.Config{Dir: c.Dir, Limits: c.Limits, Guarded: c.Guarded, Cgroup: c.Cgroup, NoFuse: c.NoFuse}
	system := c.System()
	if system != nil {
		box.System, box.Covered = system.Paths, system.Hidden
	}
	if e.sandbox, err = sandbox.Start(box); err != nil {
		return SandboxError{err}
	}
	if device := e.sandbox.Fuse(); device != nil {
		steps, root := e.sandbox.Owners()
		e.views, err = views.Serve(device, e.blobs, views.Owner(steps), views.Owner(root))
	} else if e.bound = system; system != nil {
		system.ShowLive()
		e.appearance = system.Appearance()
	}
	return err
}

// Close follows the release of every Attempt. It leaves the directory to the caller.
func (e *Executor) Close() (err error) {
	if e.sandbox != nil {
		err = e.sandbox.Close()
	}
	e.blobs.Close()
	e.downloads.Close()
	return err
}

// Shows reports whether steps can be given that system. Without FUSE, each takes an Executor of its own.
func (e *Executor) Shows(system *image.System) bool { return e.views != nil || system == e.bound }

// Image returns the image of the steps that run here on a system with that digest.
func (e *Executor) Image(system content.Digest) content.Digest {
	if e.bound != nil {
		system = content.Sum(append(system[:], e.appearance[:]...))
	}
	return step.StampLimits(step.StampImage(system), e.sandbox.Traits())
}

// Prefetch prepares for steps with these inputs, or similar ones, giving way to steps that are being staged. sample is
// that of their leases, if they have one. It may call fetched, once the rest of its work takes nothing from the cache.
func (e *Executor) Prefetch(ctx context.Context, mounts, sample []content.Mount, fetched func()) error {
	if err := validateInputs(mounts); err != nil {
		return err
	}
	ctx = priority.With(ctx, priority.Background)
	inputs, err := e.trees.Load(ctx, mounts)
	if err != nil {
		return err
	}
	readSet := e.readSetIn(ctx, sample)
	if readSet == "" && len(sample) > 0 { // it may not be stored yet, and nobody has asked for the whole tree
		return nil
	}
	return e.stager.Prefetch(ctx, inputs.Root, readSet, fetched)
}

// Kill ends the running steps, even if the sandbox is stuck. None can start afterwards.
func (e *Executor) Kill() { e.sandbox.Kill() }

// SetStalled says whether a test is overdue. Such time counts towards no step's timeout.
func (e *Executor) SetStalled(stalled bool) { e.stalled.Store(stalled) }

// TestPulse is TestDisk, and also waits for a sandbox that has steps to answer.
func (e *Executor) TestPulse() error {
	if e.running.Load() > 0 {
		e.sandbox.Ping()
	}
	return e.TestDisk()
}

// TestDisk checks that the disk has room and takes a write.
func (e *Executor) TestDisk() error {
	if err := shortage.CheckDisk(e.config.Dir); err != nil {
		return err
	}
	probe, err := os.OpenFile(e.config.Dir+"/probe", os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = probe.WriteString("probe\n")
	return errors.Join(err, probe.Close())
}

// TestSandbox goes through all of a run, up to a program that does not exist.
func (e *Executor) TestSandbox(ctx context.Context) error {
	inputs, err := e.trees.Load(ctx, []content.Mount{{Path: "empty", Node: trees.Empty.Node()}})
	if err != nil {
		return err
	}
	stage, err := e.stager.Stage(ctx, staging.Request{Inputs: inputs.Root, Root: trees.Empty, Overlay: true})
	if err != nil {
		return err
	}
	defer stage.Release()
	_, err = stage.Run(e.sandbox, sandbox.Spec{Argv: []string{"./absent"}})
	return err
}
