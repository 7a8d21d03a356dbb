package builder

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/stack"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// Each further stale acknowledgement waits longer, for the ledger to catch up with a cache node.
	stalePause    = 20 * time.Millisecond
	maxStalePause = time.Second
)

// A job is the goroutine of one lease.
type job struct {
	step       step.ID
	interrupt  context.CancelFunc
	reupload   chan bool // at most a true, and the false that overtakes it
	returnable bool
	log        steplog.Buffer

	started time.Time // zero until then; guarded by builder.mu
}

// apply carries out the table's effects, with b.mu held.
func (b *builder) apply(effects leases.Effects) {
	// One message can end a lease and grant it again, so endings come first.
	for _, name := range effects.Reupload {
		b.jobs[name].reupload <- true
	}
	for _, name := range slices.Concat(effects.Settle, effects.Discard) {
		j := b.jobs[name]
		delete(b.jobs, name)
		j.interrupt()
		j.reupload <- false
	}
	for _, lease := range effects.Start {
		r := b.runner
		ctx, interrupt := context.WithCancel(r.ctx)
		j := &job{interrupt: interrupt, returnable: lease.GetReturnable(), reupload: make(chan bool, 2)}
		j.step, b.jobs[leases.NameOf(lease.GetName())] = wire.ToDigest(lease.GetId()), j
		r.jobs.Go(func() { b.work(ctx, r, j, lease) })
	}
	for _, name := range effects.Stop {
		b.jobs[name].interrupt()
		b.keepLog(b.jobs[name])
	}
}

func (b *builder) work(ctx context.Context, r *runner, j *job, lease *wire.Lease) {
	stack.Grow()
	name := leases.NameOf(lease.GetName())
	whileLeased := func(change func()) func() {
		return func() {
			b.update(func() {
				if b.jobs[name] == j {
					change()
				}
			})
		}
	}
	terms := content.Terms{User: string(lease.GetUser()), Backdate: content.Period(lease.GetBackdate())}
	attempt, err := r.Run(content.WithTerms(ctx, terms), &step.Task{
		ID: wire.ToDigest(lease.GetId()), Name: string(lease.GetStepName()),
		Command: step.EncodedCommand(lease.GetCommand()).ForBuilder(),
		Image:   wire.ToDigest(lease.GetImage()), Inputs: wire.ToMounts(lease.GetInputs()), Rerun: lease.GetRerun(),
		Nice: int(lease.GetNice()), Generation: lease.GetGeneration(), Sample: wire.ToMounts(lease.GetSample()),
		SetAside: min(lease.GetMemory(), b.stepMemory), Guessed: lease.GetGuessed(),
		Usual: time.Duration(lease.GetUsual()) * time.Microsecond, Unhurried: lease.GetUnhurried(),
		FetchFrom: lease.GetFetchFrom(),
	}, execute.Hooks{
		Printed: &j.log,
		Starting: whileLeased(func() {
			j.started = time.Now()
			b.table.CountExecution(name)
		}),
		HeldUp: func() { b.heldUp.Add(1) },
		Storing: whileLeased(func() {
			b.monitor.StepEnded()
			b.table.Vacate(name)
		}),
	})
	defer attempt.Release()
	for delay := time.Duration(0); ; delay = min(delay+stalePause, maxStalePause) {
		report := reportOf(attempt, err, ctx.Err() != nil)
		report.PeakMemory, report.OutOfMemory = attempt.Memory()
		if errors.Is(err, cache.ErrOverShare) {
			report.OverShare = lease.GetUser()
		} else if command := step.EncodedCommand(lease.GetCommand()); report.GetFailure() != nil && command.Fetch() != nil {
			tried := command.Digest()
			report.FailedFetch = tried[:]
		}
		if fault := report.GetFault(); fault == nil {
			r.faults.Store(0)
		} else if fault.GetCause() == wire.Fault_CAUSE_BUILDER {
			slog.Warn("handing back a step", "step", string(lease.GetStepName()), "error", err,
				"id", wire.ToDigest(lease.GetId()))
			r.suspect(err)
		} else if fault.GetCause() == wire.Fault_CAUSE_IMAGE_CHANGED {
			b.noteImage() // or else the step would come straight back, and use up its new starts
		}
		if fault := report.GetFault(); fault != nil && fault.GetCause() != wire.Fault_CAUSE_BUILDER {
			logDropped(lease, attempt, fault)
		}
		whileLeased(func() {
			if b.table.Finish(name, report); report.GetFailure() != nil { // its build may just be ending for another step
				b.keepLog(j)
			}
		})()
		if err != nil {
			return // the report says all, and the disk may be needed before a leader answers
		}
		select {
		case again := <-j.reupload:
			if !again {
				attempt.StoreSample(r.ctx)
				return
			}
		case <-r.ctx.Done():
			return
		}
		// An abort that came too late to stop the step does not stop this either.
		ctx = r.ctx
		pause(ctx, delay)
		err = attempt.Store(content.WithTerms(ctx, terms))
	}
}

// logDropped tells of a run that was lost for no fault of the builder's.
func logDropped(lease *wire.Lease, attempt *execute.Attempt, fault *wire.Fault) {
	if !attempt.Started.IsZero() {
		slog.Info("dropping a run", "step", string(lease.GetStepName()), "cause", fault.GetCause().String(),
			"reason", string(fault.GetMessage()))
	}
}

func reportOf(attempt *execute.Attempt, err error, interrupted bool) *wire.Report {
	took := attempt.Timing
	timing := &wire.Timing{Stage: took.Stage.Microseconds(), Run: took.Run.Microseconds(), Seal: took.Seal.Microseconds(), Store: took.Store.Microseconds()}
	if err == nil {
		success := &wire.Success{
			Outputs: wire.FromOutputs(attempt.Outputs), Log: wire.FromRef(attempt.Log),
			Receipts: wire.FromReceipts(attempt.Upload.Receipts), Started: attempt.Started.UnixMicro(),
			InputFiles: attempt.InputFiles, InputBytes: attempt.InputBytes, Timing: timing, Sample: wire.FromMounts(attempt.Sample),
			Reports: wire.FromRef(attempt.Reports), Unreproducible: attempt.Unreproducible, Listing: attempt.Listing(),
		}
		if seen := attempt.Observed; seen != (execute.Observed{}) {
			success.Observed, success.Family, success.Fingerprint = wire.FromRef(seen.Record), seen.Family[:], seen.Fingerprint[:]
		}
		return &wire.Report{Outcome: &wire.Report_Success{Success: success}}
	}
	if interrupted {
		return leases.Fault(wire.Fault_CAUSE_ABORTED, "")
	}
	if failure, ok := errors.AsType[*step.Failure](err); ok {
		disk, _ := errors.AsType[staging.SmallDiskError](err)
		return &wire.Report{
			Outcome: &wire.Report_Failure{Failure: wire.FromFailure(failure)}, Timing: timing,
			Killed: errors.Is(err, execute.ErrKilled), ByLogAlone: errors.Is(err, execute.ErrUnconfirmed), SmallDisk: disk.Bytes,
		}
	}
	report := leases.Fault(wire.Fault_CAUSE_BUILDER, err.Error())
	fault := report.GetFault()
	if missing, ok := errors.AsType[*content.MissingError](err); ok {
		fault.Cause, fault.Missing = wire.Fault_CAUSE_INPUTS_MISSING, wire.FromRefs(missing.Refs)
	} else if errors.Is(err, content.ErrUnavailable) {
		fault.Cause = wire.Fault_CAUSE_CACHE_UNAVAILABLE
	} else if errors.Is(err, execute.ErrImageChanged) {
		fault.Cause = wire.Fault_CAUSE_IMAGE_CHANGED
	}
	return report
}
