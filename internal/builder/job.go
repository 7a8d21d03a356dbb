package builder

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/steplog"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// settleBacklog bounds the uploads that wait to be settled. Dropping one costs only time.
	settleBacklog = 4096
	// Each further stale acknowledgement waits longer, for the ledger to catch up with a cache node.
	stalePause    = 20 * time.Millisecond
	maxStalePause = time.Second
)

type verdict uint8

const (
	reupload verdict = iota
	settle
	discard
)

// A job is the goroutine of one lease.
type job struct {
	interrupt context.CancelFunc
	verdicts  chan verdict // at most a reupload, and the verdict that overtakes it
	log       steplog.Buffer
}

// apply carries out the table's effects, with b.mu held.
func (b *builder) apply(effects leases.Effects) {
	// One message can end a lease and grant it again, so endings come first.
	for _, name := range effects.Reupload {
		b.jobs[name].verdicts <- reupload
	}
	for _, name := range effects.Settle {
		b.end(name, settle)
	}
	for _, name := range effects.Discard {
		b.end(name, discard)
	}
	for _, lease := range effects.Start {
		shop := b.shop
		ctx, interrupt := context.WithCancel(shop.ctx)
		j := &job{interrupt: interrupt, verdicts: make(chan verdict, 2)}
		b.jobs[leases.NameOf(lease.GetName())] = j
		shop.jobs.Go(func() { b.work(ctx, shop, j, lease) })
	}
	for _, name := range effects.Stop {
		b.jobs[name].interrupt()
	}
}

func (b *builder) end(name leases.Name, v verdict) {
	j := b.jobs[name]
	delete(b.jobs, name)
	j.interrupt()
	j.verdicts <- v
}

func (b *builder) work(ctx context.Context, shop *workshop, j *job, lease *wire.Lease) {
	name := leases.NameOf(lease.GetName())
	attempt, err := shop.RunWatched(ctx, &step.Task{
		ID: wire.ToDigest(lease.GetId()), Name: string(lease.GetStepName()), Command: step.EncodedCommand(lease.GetCommand()),
		Image: wire.ToDigest(lease.GetImage()), Inputs: wire.ToMounts(lease.GetInputs()), Rerun: lease.GetRerun(), Nice: int(lease.GetNice()),
		Generation: lease.GetGeneration(),
	}, &j.log, func() {
		b.update(func() {
			if b.jobs[name] == j {
				b.table.Vacate(name)
			}
		})
	})
	defer attempt.Release()
	for delay := time.Duration(0); ; delay = min(delay+stalePause, maxStalePause) {
		report := reportOf(attempt, err, ctx.Err() != nil)
		if fault := report.GetFault(); fault == nil {
			shop.faults.Store(0)
		} else if fault.GetCause() == wire.Fault_CAUSE_BUILDER {
			slog.Warn("handing back a step", "step", string(lease.GetStepName()), "error", err)
			shop.suspect(err)
		}
		b.update(func() {
			if b.jobs[name] == j {
				b.table.Finish(name, report)
			}
		})
		if err != nil {
			return // the report says all, and the disk may be needed before a leader answers
		}
		v := discard
		select {
		case v = <-j.verdicts:
		case <-shop.ctx.Done():
		}
		if v == settle && len(attempt.Upload.Trees) > 0 {
			signal(b.accepted, attempt.Upload)
		}
		if v != reupload {
			return
		}
		// An abort that came too late to stop the step does not stop this either.
		ctx = shop.ctx
		pause(ctx, delay)
		err = attempt.Store(ctx)
	}
}

func reportOf(attempt *execute.Attempt, err error, interrupted bool) *wire.Report {
	took := attempt.Timing
	timing := &wire.Timing{Stage: took.Stage.Microseconds(), Run: took.Run.Microseconds(), Seal: took.Seal.Microseconds(), Store: took.Store.Microseconds()}
	if err == nil {
		success := &wire.Success{
			Outputs: wire.FromOutputs(attempt.Outputs), Log: wire.FromRef(attempt.Log),
			Receipts: wire.FromReceipts(attempt.Upload.Receipts), Started: attempt.Started.UnixMicro(),
			InputFiles: attempt.InputFiles, InputBytes: attempt.InputBytes, Timing: timing,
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
		return &wire.Report{Outcome: &wire.Report_Failure{Failure: wire.FromFailure(failure)}, Killed: errors.Is(err, execute.ErrKilled), Timing: timing}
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

// settle tells the store of accepted uploads, joining those that queue up meanwhile.
func (b *builder) settle(ctx context.Context) {
	for {
		var batch content.Upload
		select {
		case upload := <-b.accepted:
			join(&batch, upload)
		case <-ctx.Done():
			return
		}
		for range len(b.accepted) {
			join(&batch, <-b.accepted)
		}
		b.executor.Store.Settle(ctx, &batch)
	}
}

func join(batch, upload *content.Upload) {
	batch.Trees = append(batch.Trees, upload.Trees...)
	for _, receipt := range upload.Receipts {
		if !slices.Contains(batch.Receipts, receipt) {
			batch.Receipts = append(batch.Receipts, receipt)
		}
	}
}
