package execute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/enclosed"
	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/steplog"
)

// An Attempt is one run of a step. Its fields count once Run has succeeded.
type Attempt struct {
	Outputs                []content.Entry // by their names
	Log                    content.Ref     // zero if the step printed nothing
	Reports                content.Ref     // as in a step.Entry
	Unreproducible         bool
	Observed               Observed
	Upload                 *content.Upload
	Started                time.Time
	Timing                 Timing
	InputFiles, InputBytes int64
	Sample                 []content.Mount // see warmup.go

	executor   *Executor
	hooks      Hooks
	way        way
	stage      *staging.Stage
	leaveLine  func() // may be nil
	root       root
	result     *outputs.Result
	sample     []*content.Blob
	readSet    views.ReadSet // of that sample
	rehearsal  atomic.Pointer[outputs.Rehearsal]
	workspace  *workspace // nil for an ordinary step
	action     *action    // nil for the step of a recipe
	fetchDir   string     // "" for a step of another kind
	adopting   sync.WaitGroup
	lapStart   time.Time
	rerun      bool
	hasReadSet bool // it began with only a part of its inputs at hand
	exit       sandbox.Exit

	fewTerminals    bool   // were left on the machine
	resumeCollector func() // may be nil
}

// Timing says where an attempt's time went.
type Timing struct{ Stage, Run, Seal, Store time.Duration }

// Hooks let a caller follow a step. Each may be nil.
type Hooks struct {
	Printed *steplog.Buffer // takes what the step prints
	// Starting is called just before its process starts, which it does not if the context has ended by then.
	Starting func()
	// HeldUp is called after each run that is void since it waited for Quarry.
	HeldUp func()
	// Storing is called when only the upload is left.
	Storing func()
}

// bulkNice is that of the steps of a build that holds a thousand slots.
const bulkNice = 15

// urgentNice is that of the steps that have no slack, in a build that holds about a hundred slots.
const urgentNice = 8

func call(hook func()) {
	if hook != nil {
		hook()
	}
}

// Run runs a step and makes its outputs durable. Whatever the error, it returns
// an Attempt, so that cleaning up can wait until the outcome has been reported.
func (e *Executor) Run(ctx context.Context, task *step.Task, hooks Hooks) (*Attempt, error) {
	return e.runFrom(ctx, task, hooks, way{})
}

func (e *Executor) runFrom(ctx context.Context, task *step.Task, hooks Hooks, next way) (*Attempt, error) {
	if hooks.Printed == nil {
		hooks.Printed = new(steplog.Buffer)
	}
	ctx = enclosed.With(priority.With(ctx, task.Nice), task)
	if task.Nice <= urgentNice && !task.Unhurried {
		ctx = content.Urgently(ctx)
	}
	for ; ; hooks.Printed.Reset() {
		a := &Attempt{executor: e, hooks: hooks, lapStart: time.Now(), rerun: task.Rerun, way: next}
		err := a.run(ctx, task, &log{Buffer: hooks.Printed})
		if errors.Is(err, errHeldUp) || errors.Is(err, views.ErrStalled) {
			call(hooks.HeldUp)
		}
		if !next.learn(a, err) {
			return a, err
		}
		slog.Info("running a step again", "step", task.Name, "reason", err, "id", task.ID)
		a.Release()
	}
}

func (a *Attempt) lap() time.Duration {
	start := a.lapStart
	a.lapStart = time.Now()
	return a.lapStart.Sub(start)
}

func (a *Attempt) run(ctx context.Context, task *step.Task, output *log) error {
	e := a.executor
	command, err := validate(task)
	if err != nil {
		return step.Fail(step.InvalidRecipe, "%v", err)
	}
	a.Unreproducible = command.Unreproducible
	if a.root, err = e.chooseRoot(task, command); err != nil {
		return err
	}
	if command.Seals {
		return a.seal(ctx, task, command)
	} else if command.Fetch != nil {
		return a.fetch(ctx, task, command, output)
	}
	if command.Action != nil {
		a.action = e.newAction(command.Action)
	}
	inputs, err := a.prepare(ctx, task, command)
	if err != nil {
		return err
	}
	var leaveRoom func()
	if a.way.room, leaveRoom, err = e.rooms.enter(ctx, a.way.room); err != nil {
		return err
	}
	a.Timing.Stage = a.lap()

	if len(task.Sample) > 0 && task.Sample[0].Path != readSetName {
		warming, stop := context.WithCancel(ctx)
		defer stop()
		go e.warmUp(warming, task.Sample[0], inputs, task.Usual >= briefRun, a.rehearsal.Store)
	}
	err = a.spawn(ctx, task, command, output)
	leaveRoom()
	a.Timing.Run = a.lap()
	if len(task.Sample) > 0 {
		a.resumeCollector = putOffCollector()
	}
	if a.needsCopies(err, output) {
		return errCrossDevice
	} else if raised := a.toRaise(err); raised != nil {
		a.way.raised = raised
		return errSplit
	}
	if a.action != nil {
		err = a.collectAction(ctx, inputs, err)
	} else if err == nil {
		err = a.collect(ctx, task, inputs, command, output)
	} else {
		a.attachRecord(err)
	}
	err = a.collectReports(ctx, inputs, command, err)
	if lost := a.stage.Space.Intact(); lost != nil {
		return lost
	}
	if _, failed := errors.AsType[*step.Failure](err); a.exit.Woken && (err == nil || failed) {
		return errWoken
	} else if twins := a.checkTwins(ctx); twins != nil {
		return twins
	} else if a.failedTracedRerun(err) {
		return errSuspect
	} else if err != nil {
		return a.storeFailure(ctx, err, output)
	} else if err := a.clear(); err != nil || a.way.elsewhere {
		return err
	}
	if a.addLog(output); isGenerator(command) {
		a.noteSample(task.Sample)
	}
	a.result.LargestRecipe = outputs.RecipeFile{}
	a.result.Bundle.Fresh, a.result.Bundle.Bulk = true, task.Nice >= bulkNice
	a.Outputs, a.Timing.Seal = a.result.Outputs, a.lap()
	call(a.hooks.Storing)
	if priority.Processors > 1 {
		a.adopting.Go(a.adopt)
	} else { // it would hold up the packing
		defer a.adopting.Go(a.adopt)
	}
	if wait := untilStoring(task, a.Timing.Run, time.Now()); wait > 0 {
		time.Sleep(wait)
		a.lap() // which says nothing of the cache's speed
	}
	err = a.Store(ctx)
	a.Timing.Store = a.lap()
	return err
}

// adopt puts the outputs in the local cache, for the steps that use them. A failure costs only a fetch.
func (a *Attempt) adopt() {
	for _, written := range a.result.Written {
		a.executor.blobs.Adopt(written.Ref, written.Sums, written.Open)
	}
}

func (a *Attempt) source(inputs *trees.Inputs) outputs.Source {
	e := a.executor
	source := outputs.Source{
		Upper: a.stage.Upper, Lower: a.stage.Lower, Inputs: inputs, MostHoles: e.sandbox.Limits().DiskBytes,
		Store: e.config.Store, Trees: e.trees, Blobs: e.blobs, Sealed: e.sealed, Turns: e.turns,
		Sending: e.config.Sending, Rehearsal: a.rehearsal.Load(),
	}
	if a.workspace != nil {
		source.Workspace = a.workspace.Workspace
	}
	return source
}

func (a *Attempt) collect(
	ctx context.Context,
	task *step.Task,
	inputs *trees.Inputs,
	command *step.Command,
	output *log,
) (err error) {
	source := a.source(inputs)
	if a.workspace != nil {
		if a.result, err = outputs.CollectChanges(ctx, source, command); err != nil {
			return err
		}
		return a.observe(ctx, task, command)
	}
	a.result, err = outputs.Collect(ctx, source, command.Outputs)
	if failure, ok := errors.AsType[*step.Failure](err); ok && failure.Name == step.MissingOutput {
		failure.Message = output.explain(failure.Message)
	}
	return err
}

// validate trusts nothing, since a sealed recipe can be forged.
func validate(task *step.Task) (*step.Command, error) {
	command, err := task.Command.Decode()
	if err != nil {
		return nil, err
	}
	if command.Action != nil && task.ID == task.ActionID(command.Action.Key) {
		return command, cmp.Or(validateInputs(task.Inputs), recipe.CheckAction(command))
	}
	return command, cmp.Or(validateInputs(task.Inputs), recipe.CheckCommand(command))
}

func validateInputs(mounts []content.Mount) error {
	for _, mount := range mounts {
		special := mount.Path == content.LayerPath || mount.Path == content.ImagePath
		if err := recipe.CheckPath(mount.Path); err != nil && !special {
			return fmt.Errorf("bad input path %q: %w", mount.Path, err)
		}
		if mount.Node.Kind < content.KindFile || mount.Node.Kind > content.KindRecipe {
			return fmt.Errorf("the input %q is of no known kind", mount.Path)
		}
	}
	return nil
}

func identify(task *step.Task, inputs *trees.Inputs) step.ID {
	return step.Identify(task.Command, inputs.Root.Digest, step.System(task.Image, task.Inputs))
}

func (a *Attempt) load(ctx context.Context, task *step.Task) (*trees.Inputs, error) {
	inputs, err := a.executor.trees.Load(ctx, task.Inputs)
	if err != nil {
		return nil, err
	}
	if id := step.InGeneration(identify(task, inputs), task.Generation); id != task.ID && a.action == nil {
		return nil, fmt.Errorf("the lease is for %s, but describes %s", task.ID, id)
	}
	a.InputFiles, a.InputBytes = inputs.Root.Files, inputs.Root.Bytes
	return inputs, nil
}

func (a *Attempt) prepare(ctx context.Context, task *step.Task, command *step.Command) (*trees.Inputs, error) {
	inputs, err := a.load(ctx, task)
	if err != nil {
		return nil, err
	}
	var parents []string
	if a.action != nil {
		parents, err = a.action.directories(inputs.Root)
	} else if command.Workspace == nil {
		parents, err = outputs.Parents(inputs.Root, leftBehind(command))
	} else {
		a.workspace = &workspace{Workspace: command.Workspace, inputs: inputs}
		parents, err = a.workspace.directories(leftBehind(command))
	}
	if err != nil {
		return nil, err
	}
	if isBriefGenerator(task, command, inputs.Root) {
		a.leaveLine = a.executor.generators.enter(ctx, machineIsBusy)
	}
	a.root.find(inputs, command)
	request := staging.Request{
		Inputs: inputs.Root, Parents: parents, Checked: a.way.checked, Held: a.way.elsewhere,
		Movable: a.executor.config.Guarded && a.workspace == nil, Uncached: a.way.uncached,
		Overlay: a.workspace != nil, Copied: a.way.copied, Raised: a.way.raised, OnDisk: a.way.onDisk,
		Skimmed: isGenerator(command),
	}
	for _, output := range leftBehind(command) {
		request.Outputs = append(request.Outputs, output.Path)
	}
	if !a.way.stalled {
		request.ReadSet = a.executor.readSetIn(ctx, task.Sample)
	}
	a.hasReadSet = request.ReadSet != ""
	a.root.furnish(&request, a.executor.views != nil)
	if a.stage, err = a.executor.stager.Stage(ctx, request); errors.Is(err, staging.ErrSmallDisk) {
		err = errors.Join(err, ErrUnconfirmed) // so that it counts only once the other builders have tried
	}
	return inputs, err
}

func (a *Attempt) spawn(ctx context.Context, task *step.Task, command *step.Command, output *log) (err error) {
	e := a.executor
	if err := ctx.Err(); err != nil {
		return err
	}
	spec := a.spec(command)
	spec.Nice, spec.Output, spec.SetAside, spec.Hindered = task.Nice, output, task.SetAside, a.way.unheld
	spec.Expendable = task.Guessed
	spec.HidesLimit = (a.way.hidesLimit || a.way.sysinfoFailures >= mostSysinfoFailures) && !a.way.shielded
	spec.Apart, spec.LastResort = a.way.apart || a.way.room >= apartRoom, a.way.room == e.rooms.most()
	spec.ServedInRealTime = spec.Apart && e.rooms.realTime
	spec.Lowered = a.way.room == loweredRoom && !a.way.outrun
	if a.way.isTracedRerun() {
		a.way.furnishTracedRerun(&spec)
	} else if a.way.shielded {
		spec.OwnSignals = new(tracer.Signals) // only for the tracer that this takes
	}
	if a.action != nil {
		a.action.furnish(&spec)
	}
	a.Started = time.Now()
	call(a.hooks.Starting)
	e.running.Add(1)
	endMeasuring := e.meter.Begin()
	a.exit, err = a.stage.Run(e.sandbox, spec)
	found := endMeasuring()
	a.fewTerminals = found.FewTerminals
	// A traced rerun counts only if it agrees with an untraced run.
	a.exit.Woken = a.exit.Woken && (spec.Observe != nil || a.way.shielded)
	a.exit.SysinfoFailed = a.exit.SysinfoFailed && !spec.HidesLimit
	e.running.Add(-1)
	if err == nil && e.views == nil {
		err = a.root.confirm(spec.Observe)
	}
	switch {
	case err != nil:
		return err
	// A served system cannot change under a step. But a failure should not end a build that the change may mend.
	case a.root.system != nil && !a.exit.Success() && !a.root.system.Unchanged():
		return ErrImageChanged
	case a.exit.Swarmed:
		return errSwarmed
	case a.exit.Outgrew && !a.way.onDisk:
		return errOutgrew
	case a.exit.SysinfoFailed && (e.config.Guarded || !a.exit.Success()): // or else it is only suspect
		return errSysinfoFailed
	case a.exit.OutOfMemory && spec.HidesLimit:
		return errHiddenLimit
	}
	verdict := judge(a.exit, output, found, e.sandbox.Limits(), e.config.Guarded)
	if e.config.AnyImage {
		return verdict
	}
	return unlessHeldUp(verdict, &a.stage.Waits)
}

func (a *Attempt) spec(command *step.Command) sandbox.Spec {
	spec := sandbox.Spec{
		Argv:       command.Run,
		Env:        environment(command.Env),
		Timeout:    command.Timeout,
		Redirects:  a.workspace == nil, // no record would tell of what lay in a renamed directory
		Stalled:    a.executor.stalled.Load,
		Unrecorded: a.executor.config.AnyImage,
	}
	if a.workspace != nil {
		a.workspace.furnish(&spec)
		a.workspace.wrap(&spec, a.way.twins != nil)
	}
	if a.way.unobserved {
		spec.Observe, a.workspace.report = nil, tracer.Report{Unsure: "observing had disturbed an earlier run"}
	}
	return spec
}

func environment(own []step.Variable) []string {
	env := make([]string, 0, len(step.DefaultEnv)+len(own))
	for _, variable := range step.DefaultEnv {
		if !slices.ContainsFunc(own, func(v step.Variable) bool { return v.Name == variable.Name }) {
			env = append(env, variable.Name+"="+variable.Value)
		}
	}
	for _, variable := range own {
		env = append(env, variable.Name+"="+variable.Value)
	}
	return env
}

// Store makes the outputs, the log, the reports and the observations durable. Call it again for fresh receipts.
func (a *Attempt) Store(ctx context.Context) (err error) {
	roots := make([]content.Ref, 0, len(a.Outputs)+2)
	for _, output := range a.Outputs {
		roots = append(roots, output.Ref)
	}
	for _, ref := range [...]content.Ref{a.Log, a.Reports} {
		if ref != (content.Ref{}) {
			roots = append(roots, ref)
		}
	}
	if a.workspace != nil {
		roots = append(roots, a.Observed.Record)
	}
	return untilFull(func() error {
		if a.rerun { // perhaps for bytes that were lost below a tree that the cache takes to be whole
			a.Upload, err = a.executor.config.Store.UploadThoroughly(ctx, &a.result.Bundle, roots)
		} else {
			a.Upload, err = a.executor.upload(ctx, a.result, roots)
		}
		return err
	})
}

// Memory returns the most that the step was seen to hold, and whether it was ended for that.
func (a *Attempt) Memory() (peak int64, ranOut bool) { return a.exit.PeakMemory, a.exit.OutOfMemory }

// Release removes what the step left behind.
func (a *Attempt) Release() {
	a.adopting.Wait()
	a.action.release()
	if a.stage != nil {
		a.stage.Release()
	}
	if a.fetchDir != "" {
		_ = sandbox.RemoveAll(a.fetchDir) // what stays goes with the Executor's directory
	}
	call(a.leaveLine)
	call(a.resumeCollector)
}
