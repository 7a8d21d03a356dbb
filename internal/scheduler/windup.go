package scheduler

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file winds up failed builds: it stores what their running steps had printed, and has the ledger name that, with
// the failed attempts of their unfinished steps. The cells know which steps those were. If a cell has begun a new epoch
// meanwhile, the builders and an evaluation of the build tell. See journal/logs-of-attempts.md.

const (
	// mostStoppedLogs are kept for a build: those of the steps that had run longest, among which is any that hung.
	mostStoppedLogs = 32
	// mostRetrying steps keep their failed attempts. The ledger has room for those and the stopped ones.
	mostRetrying = 900
	// logsAtOnce pass through the leader, which is 32 MiB at most.
	logsAtOnce = 128
	// mostEvaluations is how many leaders in turn may evaluate one build for this.
	mostEvaluations = 2
	// builderPatience covers a builder's way to a new epoch of its cell.
	builderPatience = 20 * time.Second
	// windingPatience is as long as a build waits for the cache.
	windingPatience = time.Minute
)

// A winder is what the windings-up of one term share.
type winder struct {
	passing *semaphore.Weighted // see logsAtOnce

	asking sync.Mutex
	asked  time.Time // when the builders were last asked for their runs
	runs   []stoppedRun
}

func newWinder() *winder { return &winder{passing: semaphore.NewWeighted(logsAtOnce)} }

// A stoppedRun is one whose builder may still have its log.
type stoppedRun struct {
	id           step.ID
	builder      string
	began, until time.Time
}

// resumeWindingUp is for the loop, before any build can end in this term.
func (t *term) resumeWindingUp() {
	if err := t.ledger.State().EachUnwound(func(index uint64) { go t.windUp(index) }); err != nil {
		slog.Warn("could not list the builds that have yet to be wound up", "error", err)
	}
}

// unwound is nil too if the ledger cannot be read, which the caller's next read meets.
func (t *term) unwound(acceptedIndex uint64) *wire.BuildWoundUp {
	owed, _ := t.ledger.State().Unwound(acceptedIndex)
	return owed
}

func (t *term) windUp(acceptedIndex uint64) {
	id := t.unwound(acceptedIndex).GetId()
	if id == "" {
		return
	}
	fact := &wire.BuildWoundUp{Id: id, AcceptedIndex: acceptedIndex}
	if record, _ := t.ledger.State().Build(id); record.GetAcceptedIndex() == acceptedIndex {
		ctx, cancel := context.WithTimeout(t.ctx, windingPatience)
		defer cancel()
		terms := content.Terms{User: string(record.GetRequest().GetUser())}
		fact.Steps = t.keepUnfinished(content.WithTerms(ctx, terms), record)
	}
	if t.ctx.Err() == nil { // or else the next leader may do better
		t.Propose(&wire.Fact{Kind: &wire.Fact_BuildWoundUp{BuildWoundUp: fact}})
	}
}

// keepUnfinished returns as much as it could keep.
func (t *term) keepUnfinished(ctx context.Context, record *wire.Build) (steps []*wire.UnfinishedStep) {
	warn := func(err error) {
		if err != nil && t.ctx.Err() == nil {
			slog.Warn("could not keep a log of a build's unfinished steps", "build", record.GetId(), "error", err)
		}
	}
	runs, retrying, err := t.unfinishedOf(ctx, record)
	warn(err)
	byID := map[step.ID]*wire.UnfinishedStep{}
	stepOf := func(id step.ID) *wire.UnfinishedStep {
		if byID[id] == nil {
			byID[id] = &wire.UnfinishedStep{Id: id[:]}
			steps = append(steps, byID[id])
		}
		return byID[id]
	}
	var earlier []step.FailedAttempt
	for _, failure := range wire.ToFailures(record.GetResult()) {
		earlier = append(earlier, failure.FailedAttempts...)
	}
	for _, id := range retrying {
		if attempts := t.ledger.State().AttemptsSoFar(record, id); len(attempts) > 0 && len(steps) < mostRetrying {
			stepOf(id).FailedAttempts = attempts
			earlier = append(earlier, wire.ToFailedAttempts(attempts)...)
		}
	}
	slices.SortStableFunc(runs, func(a, b stoppedRun) int { return a.began.Compare(b.began) })
	logs := make([]content.Ref, min(len(runs), mostStoppedLogs))
	var all sync.WaitGroup
	for i := range logs {
		all.Go(func() {
			var err error
			logs[i], err = t.keepLog(ctx, runs[i])
			warn(err)
		})
	}
	warn(t.retainAttempts(ctx, earlier))
	all.Wait()
	for i, log := range logs {
		if log.Size > 0 {
			stepOf(runs[i].id).Log = wire.FromRef(log)
		}
	}
	return steps
}

// retainAttempts stamps logs that no evaluator has heard of, and that may have been stored for an earlier build.
func (t *term) retainAttempts(ctx context.Context, attempts []step.FailedAttempt) (err error) {
	var logs []content.Ref
	for _, log := range retain.AppendAttempts(nil, attempts) {
		logs = append(logs, log.Ref)
	}
	if len(logs) > 0 {
		_, _, err = t.storeForQuestions().Retain(ctx, logs)
	}
	return err
}

// unfinishedOf returns the runs that a build's end has cut short, and the steps that may have had failed attempts.
// Beside an error, that is as much as it found.
func (t *term) unfinishedOf(
	ctx context.Context, record *wire.Build,
) (runs []stoppedRun, retrying []step.ID, err error) {
	since := time.Now()
	account, err := t.askAbout(ctx, message.BuildQuestion{Build: record.GetId(), Topic: message.Account})
	for _, running := range account.Steps {
		runs = append(runs, stoppedRun{id: running.ID, builder: running.Run.Builder, began: running.Run.Leased})
	}
	if err != nil || !account.Unsure {
		return runs, account.Retrying, err
	}
	meanwhile := slices.DeleteFunc(t.printingRuns(ctx, since), func(run stoppedRun) bool {
		return run.began.UnixMicro() > record.GetFinished() || run.until.UnixMicro() < record.GetAccepted()
	})
	if len(meanwhile) == 0 && !t.ledger.State().HasAttemptsSoFar(record) {
		return runs, nil, nil
	}
	lines, err := t.evaluateToWindUp(ctx, record)
	if err != nil {
		return runs, account.Retrying, err
	}
	unfinished := map[step.ID]bool{}
	for _, line := range lines {
		if line.How == query.Unfinished {
			unfinished[line.ID], retrying = true, append(retrying, line.ID)
		}
	}
	slices.SortStableFunc(meanwhile, func(a, b stoppedRun) int { return b.until.Compare(a.until) })
	runs = slices.DeleteFunc(append(runs, meanwhile...), func(run stoppedRun) bool {
		latest := unfinished[run.id]
		unfinished[run.id] = false
		return !latest
	})
	return runs, retrying, nil
}

// evaluateToWindUp tells the ledger first, so that a build which crashes schedulers does not meet every next leader.
func (t *term) evaluateToWindUp(ctx context.Context, record *wire.Build) (lines []query.Line, err error) {
	index := record.GetAcceptedIndex()
	count := t.unwound(index).GetEvaluations() + 1
	if count > mostEvaluations || record.GetResult().GetFailure().GetName() == string(step.LimitExceeded) {
		return nil, errors.New("the build may be too much for a scheduler to evaluate again")
	}
	begun := &wire.BuildWoundUp{Id: record.GetId(), AcceptedIndex: index, Evaluations: count}
	fact := &wire.Fact{Kind: &wire.Fact_BuildWoundUp{BuildWoundUp: begun}}
	if err := t.apply(ctx, fact); err != nil {
		return nil, err
	}
	err = t.query(ctx, record, func(view *query.View) (err error) {
		lines, err = view.Steps(ctx)
		return err
	})
	return lines, err
}

// printingRuns asks all builders for the runs whose logs they have, unless they have been asked since some moment.
func (t *term) printingRuns(ctx context.Context, since time.Time) []stoppedRun {
	w := t.winding
	w.asking.Lock()
	defer w.asking.Unlock()
	if w.asked.After(since) {
		return slices.Clone(w.runs)
	}
	asked, builders := time.Now(), t.ledger.State().Builders()
	builders = slices.DeleteFunc(builders, func(builder *wire.BuilderSeen) bool { return !builder.GetUp() })
	found := make([][]stoppedRun, len(builders))
	var all sync.WaitGroup
	for i, builder := range builders {
		all.Go(func() {
			_ = t.untilAnswered(ctx, builder.GetName(), step.ID{}, func(excerpt *wire.LogExcerpt) error {
				ago := func(microseconds int64) time.Time { return time.Now().Add(-wire.Micros(microseconds)) }
				for _, run := range excerpt.GetPrinting() {
					found[i] = append(found[i], stoppedRun{
						wire.ToDigest(run.GetStep()), builder.GetName(), ago(run.GetBegan()), ago(run.GetStopped()),
					})
				}
				return nil
			})
		})
	}
	if all.Wait(); ctx.Err() == nil {
		w.asked, w.runs = asked, slices.Concat(found...)
	}
	return slices.Concat(found...)
}

// keepLog returns zero if the run had printed nothing, or its builder is gone.
func (t *term) keepLog(ctx context.Context, run stoppedRun) (log content.Ref, err error) {
	err = t.untilAnswered(ctx, run.builder, run.id, func(excerpt *wire.LogExcerpt) error {
		if len(excerpt.GetData()) == 0 {
			return nil
		}
		blob, bundle := content.BytesBlob(excerpt.GetData()), new(content.Bundle)
		bundle.Add(blob)
		_, err := t.store.Upload(ctx, bundle, []content.Ref{blob.Ref})
		if err == nil {
			log = blob.Ref
		}
		return err
	})
	return log, err
}

// untilAnswered gives take a builder's answer about a step, unless the builder is given up first.
func (t *term) untilAnswered(ctx context.Context, builder string, id step.ID, take func(*wire.LogExcerpt) error) error {
	try := func() (answered bool, err error) {
		if id != (step.ID{}) {
			if err := t.winding.passing.Acquire(ctx, 1); err != nil {
				return false, err
			}
			defer t.winding.passing.Release(1)
		}
		reply, err := t.askAbout(ctx, message.BuildQuestion{Topic: message.Excerpt, Builder: builder, Step: id})
		if reply.Excerpt == nil {
			return false, cmp.Or(err, sleep(ctx, logPoll))
		}
		return true, take(reply.Excerpt)
	}
	for began := time.Now(); ; {
		answered, err := try()
		if answered || err != nil || time.Since(began) > builderPatience || !t.ledger.State().Builder(builder).GetUp() {
			return err
		}
	}
}
