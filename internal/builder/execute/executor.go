// Package execute takes a resolved step from its inputs to durable outputs.
//
// An error that is a *step.Failure is the step's own doing. Every other error is
// the farm's. Whatever a run did while the machine was short of something, the system image was changing
// or a cached file was damaged is put down to the farm, a success too.
package execute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/opens"
	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
)

// bytesPerLayerEntry turns the cache's budget into one for layers, whose
// directories take a block each: 10 GiB allows 650,000 entries.
const bytesPerLayerEntry = 16 << 10

// copiesShare bounds the copies that wait for later steps to a part of the cache's budget.
const copiesShare = 8

// ErrImageChanged reports a run that may have seen another image than its identity names.
var ErrImageChanged = errors.New("the system image changed")

// ErrKilled comes with a failure that earns another try: a signal ended the step, or it tells of a shortage. The
// sandbox cannot tell whether that was the step's doing, or the kernel's, or a person's.
var ErrKilled = errors.New("a process of the step was killed")

// ErrHearsay is ErrKilled where only the log tells of a shortage. That is too little to empty a builder for.
var ErrHearsay = fmt.Errorf("%w, or ran short, by its log", ErrKilled)

// A Config describes an Executor.
type Config struct {
	Dir        string // is empty, and is the Executor's alone
	CacheBytes int64
	Limits     sandbox.Limits
	Store      content.Store
	// Image returns the system image, and a test of whether it has stayed so since.
	Image func() (image content.Digest, unchanged func() bool)
	// Scanned, if set, is the sandbox's Config.Image.
	Scanned func() image.Version
	// Verify, if set, reports whether these files of the image still have their bytes.
	Verify func(ctx context.Context, paths []string) (bool, error)
	// Sending, if set, hears of the bytes of outputs as uploads read them.
	Sending func(bytes int)
}

// An Executor runs any number of steps at once. It needs the umask sandbox.Umask.
type Executor struct {
	config   Config
	sealed   *seal.Memory
	samples  *samples
	verdicts *verdicts // whether an input holds the path of a mount
	system   []string
	trees    *trees.Cache
	blobs    *blobs.Cache
	stager   *staging.Stager
	sandbox  *sandbox.Sandbox
	turns    *priority.Queue
	starts   *startQueue
	guard    *guard.Guard
	opens    *opens.Watcher
	meter    *shortage.Meter

	running atomic.Int32 // steps in the sandbox
	stalled atomic.Bool
}

// A SandboxError reports that this machine cannot start a sandbox.
type SandboxError struct{ error }

func (e SandboxError) Unwrap() error { return e.error }

// Open returns an Executor with an empty cache.
func Open(config Config) (*Executor, error) {
	if err := cmp.Or(shortage.CheckDisk(config.Dir), disinherit(config.Dir)); err != nil {
		return nil, err
	}
	g, turns := guard.New(), priority.NewQueue(priority.Processors)
	cache, err := blobs.New(config.Dir+"/blobs", config.Store, config.CacheBytes, g, turns)
	if err == nil {
		err = g.PlantAlarm(config.Dir + "/alarm")
	}
	if err != nil {
		g.Close()
		return nil, err
	}
	system := image.SystemPaths()
	box, err := sandbox.Start(sandbox.Config{Dir: config.Dir, System: system, Image: config.Scanned, Limits: config.Limits})
	if err != nil {
		g.Close()
		return nil, SandboxError{err}
	}
	warnOfKills()
	opened := opens.NewWatcher()
	e := &Executor{
		config: config, trees: trees.NewCache(config.Store), blobs: cache, sandbox: box, guard: g, opens: opened, starts: newStartQueue(monitor.RunQueue), turns: turns,
		sealed: seal.NewMemory(), samples: newSamples(), system: system, verdicts: newVerdicts(),
		meter:  shortage.NewMeter(config.Dir),
		stager: staging.New(config.Dir, cache, g, opened, turns, config.CacheBytes/bytesPerLayerEntry, config.CacheBytes/copiesShare),
	}
	if err := e.probeOpens(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

// Close follows the release of every Attempt. It leaves the directory to the caller.
func (e *Executor) Close() error {
	e.stager.Close()
	e.guard.Close()
	e.opens.Close()
	return e.sandbox.Close()
}

// Prefetch prepares for steps with these inputs, or similar ones, giving way to steps that are being staged.
func (e *Executor) Prefetch(ctx context.Context, mounts []content.Mount) error {
	if err := validateInputs(mounts); err != nil {
		return err
	}
	ctx = priority.With(ctx, priority.Background)
	inputs, err := e.trees.Load(ctx, mounts)
	if err != nil || inputs.Root.Bytes > e.config.CacheBytes/2 { // it would push out more than it saves
		return err
	}
	return e.stager.Prefetch(ctx, inputs)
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

// TestDisk checks that the disk has room and takes a file, and that no damage is known.
func (e *Executor) TestDisk() error {
	if _, err := e.guard.Check(); err != nil {
		return err
	}
	if err := shortage.CheckDisk(e.config.Dir); err != nil {
		return err
	}
	probe := e.config.Dir + "/probe"
	if err := os.WriteFile(probe, []byte("probe\n"), 0o600); err != nil {
		return err
	}
	return os.Remove(probe)
}

// TestSandbox checks that a step can be staged and run.
func (e *Executor) TestSandbox(ctx context.Context) error {
	inputs, err := e.trees.Load(ctx, nil)
	if err != nil {
		return err
	}
	stage, err := e.stager.Stage(ctx, inputs, nil)
	if err != nil {
		return err
	}
	defer stage.Release()
	_, err = e.sandbox.Run(ctx, sandbox.Spec{Upper: stage.Upper, Work: stage.Work, Mounts: &stage.Mounts, Argv: []string{"true"}, Env: environment(nil)})
	return err
}
