package ninja

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/snapshot"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	cancelPatience = 3 * time.Second
	// maxAttempts is how often a task goes to the cluster and finds other files there than here, before it runs here.
	maxAttempts = 3
	// maxDeclaredAttempts is that for a task which the project vouches for. Less can be guessed of what it reads.
	maxDeclaredAttempts = 10
)

// A round is one build on the cluster.
type round struct {
	offers []*offer // each after those that it needs
	base   *snapshot.Snapshot

	id            string
	failure       *step.Failure // the first
	laterFailures []*step.Failure
	results       map[*offer]*result
	accepted      bool               // each of its tasks is done or has been released
	wrote         map[disk.ID]*offer // by those that have been accepted
}

// builds ties the rounds of one command together.
type builds struct {
	mu    sync.Mutex // held while one is submitted, so that only one is the first
	first string
}

// runRound returns once each task of a round is done or has been released.
func (b *build) runRound(ctx context.Context, r *round) (err error) {
	defer func() {
		if b.offline || err != nil && b.unlessUnreachable(err) == nil {
			for _, o := range r.offers {
				if o.task.phase == active && !r.accepted {
					b.release(o.task)
				}
			}
			err = b.unlessUnreachable(err)
		}
	}()
	if b.offline {
		return nil
	}
	options := b.options.Submit
	options.KeepGoing = b.options.Failures != 1 || b.spurious
	b.await(func() {
		if err = b.submit(ctx, r, options); err == nil {
			err = b.collect(ctx, r)
		}
	})
	delete(b.progress, r)
	if _, changed := errors.AsType[*content.ChangedError](err); changed {
		for _, o := range r.offers {
			b.retry(o.task, err.Error())
		}
		r.accepted = true
		return nil
	} else if err != nil {
		return err
	}
	if r.failure != nil && r.failure.Name == step.NoBuilder {
		b.noteOnce("no builder can run the steps, so every edge that is due runs on this machine")
		b.offline, b.lacksBuilders = true, true
		return nil
	}
	var culprit *offer
	for _, o := range r.offers {
		if r.failure != nil && o.Name() == r.failure.Step {
			culprit = o
		}
	}
	if r.failure != nil && (culprit == nil || !isOwnFault(r.failure)) {
		b.abandon(r.failure, culprit)
		return nil
	}
	b.report.Lap("collect")
	if err := b.download(ctx, r); err != nil {
		return err
	}
	b.report.Lap("download")
	defer b.report.Lap("verify")
	r.accepted = true
	return b.acceptRound(r, culprit)
}

// isOwnFault reports whether a step's failure may be one that this machine would not have had.
func isOwnFault(cause *step.Failure) bool {
	return cause.Name == step.StepFailed || cause.Name == step.LimitExceeded || cause.Name == step.Timeout
}

// abandon ends the build for a failure that is not an edge's own.
func (b *build) abandon(cause *step.Failure, blamed *offer) {
	if b.stopped() {
		return
	}
	if b.options.Failures = 1; blamed != nil {
		b.fail(blamed.task, cause, cause.Message)
		return
	}
	b.failures = append(b.failures, failure{Failure: cause})
	b.stopRounds()
}

// retry releases a task whose step did not see what is on this machine.
func (b *build) retry(t *task, reason string) {
	most := maxAttempts
	if b.declarationOf(t) != nil {
		most = maxDeclaredAttempts
	}
	if t.job != nil {
		if t.attempts++; t.attempts >= most {
			t.here = reason
		} else {
			b.explain(t, "goes to the cluster again, since "+reason)
		}
	}
	b.release(t)
}

// submit fills in a round's id and failure. It needs no lock.
func (b *build) submit(ctx context.Context, r *round, options client.Options) error {
	steps := make([]*translate.Step, len(r.offers))
	for i, o := range r.offers {
		steps[i] = &o.Step
	}
	recipe, err := b.translator.Results(steps, r.base.Sources())
	if err != nil {
		return err
	}
	sealed, err := r.base.Seal(ctx, recipe)
	if err != nil {
		return err
	}
	for restored := false; ; {
		result, err := b.build(ctx, r, sealed, options)
		if err != nil {
			return err
		}
		if r.failure, r.laterFailures = result.Failure, result.LaterFailures; restored || r.failure == nil || r.failure.Name != step.CacheUnavailable {
			return nil
		}
		if restored, _ = b.farm.Restore(ctx, sealed); !restored { // the build's own failure says why
			return nil
		}
	}
}

func (b *build) build(ctx context.Context, r *round, sealed *client.Sealed, options client.Options) (_ *client.Result, err error) {
	if refused := options.Refused; refused != nil {
		options.Refused = func(refusal *client.RefusedError) { b.locked(func() { refused(refusal) }) }
	}
	b.builds.mu.Lock()
	options.Labels = append(slices.Clip(options.Labels), wire.PartOf+b.builds.first)
	if r.id, err = b.farm.Submit(ctx, sealed, options); err == nil && b.builds.first == "" {
		b.noteEnd(r.id, &step.Failure{Name: step.Cancelled})
		if b.builds.first = r.id; b.options.Accepted != nil {
			b.options.Accepted(r.id)
		}
	}
	b.builds.mu.Unlock()
	if unknown, is := errors.AsType[*client.UnknownFateError](err); is && ctx.Err() != nil {
		options.Key = unknown.Key
		b.cancelRound(ctx, func(ctx context.Context) (string, error) { return b.farm.Submit(ctx, sealed, options) })
	}
	if err != nil {
		return nil, err
	}
	b.locked(func() { b.report.Lap("submit") })
	defer b.locked(func() { b.report.Lap("wait") })
	var progress func(client.Progress)
	if b.options.Progress != nil {
		progress = func(p client.Progress) { b.locked(func() { b.showProgress(r, p) }) }
	}
	result, err := b.farm.Follow(ctx, r.id, client.Listener{Progress: progress, Part: true})
	if err != nil {
		b.cancelRound(ctx, func(context.Context) (string, error) { return r.id, nil })
	}
	return result, err
}

func (b *build) locked(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *build) showProgress(r *round, p client.Progress) {
	b.progress[r] = p
	var sum client.Progress
	for _, p := range b.progress {
		sum = client.Progress{Total: sum.Total + p.Total, Ran: sum.Ran + p.Ran, Cached: sum.Cached + p.Cached, Running: sum.Running + p.Running}
	}
	b.options.Progress(sum)
}

// cancelRound ends a round whose results nobody would put in place.
func (b *build) cancelRound(ctx context.Context, identify func(context.Context) (string, error)) {
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), cancelPatience)
	defer stop()
	id, err := identify(ctx)
	if err == nil {
		_, err = b.farm.Cancel(ctx, id)
	}
	if err != nil {
		b.locked(func() { b.report.Note(strings.TrimSpace("warning: the cluster may go on with build " + id)) })
	}
}
