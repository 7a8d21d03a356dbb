package leader

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Build is an unfinished build. Only Progress may be called off the loop.
type Build struct {
	Record    *wire.Build  // replaced, never changed
	Began     time.Time    // under this leader
	Inherited bool         // from an earlier term
	Status    shard.Status // as its evaluator last told

	evaluator  *Evaluator                    // nil while it has none
	starting   bool                          // it counts among its evaluator's
	waited     time.Duration                 // in its evaluator's line, lately
	since      time.Duration                 // when it got that evaluator, on the leader's clock of ticks
	approached bool                          // it has stood in a line
	owners     []*connection                 // the streams on which it has been assigned, the latest last
	moved      bool                          // away from a follower that was slow
	homeOnly   bool                          // another scheduler could not evaluate it
	gaveUp     gaveUp                        // the evaluators that could not use the cache for it
	finishing  bool                          // its result is on the way into the ledger
	lapsing    bool                          // so is a fact that voids some of its hits: see lapses.go
	watchers   []*watcher                    // the clients that wait for its end
	failures   failures                      // of its steps so far
	progress   atomic.Pointer[wire.Progress] // what Progress returns
}

// User returns whose build it is.
func (b *Build) User() string { return string(b.Record.GetRequest().GetUser()) }

// Evaluator returns the name of the scheduler that evaluates the build, or "".
func (b *Build) Evaluator() string {
	if b.evaluator == nil {
		return ""
	}
	return b.evaluator.name
}

// Owner returns the stream on which the build was last assigned, or nil. The owner in that stream has its events and
// timings. sole says that no other has had any of those.
func (b *Build) Owner() (stream EvaluatorStream, sole bool) {
	if len(b.owners) == 0 {
		return nil, false
	}
	return b.owners[len(b.owners)-1].stream, len(b.owners) == 1 && !b.Inherited
}

// Progress returns how far the build has come, as its owner last told. It must not be changed.
func (b *Build) Progress() *wire.Progress { return b.progress.Load() }

func (b *Build) setStatus(status shard.Status) {
	b.Status = status
	b.progress.Store(b.progressWith(status.Running, status.Storing))
}

func (b *Build) class() admission.Class {
	return admission.Class{User: b.User(), Priority: b.Record.GetRequest().GetPriority()}
}

func (b *Build) handle() shard.Handle { return b.Record.GetAcceptedIndex() }

// Active returns an unfinished build, or nil.
func (l *Leader) Active(id string) *Build { return l.builds[id] }

// activate takes the failures that a build has had under earlier leaders.
func (l *Leader) activate(record *wire.Build, inherited bool, failures []*step.Answer) *Build {
	b := &Build{Record: record, Began: l.host.Now(), Inherited: inherited}
	b.setStatus(shard.Status{})
	b.failures.add(failures...)
	l.builds[record.GetId()], l.handles[b.handle()] = b, b
	l.gate.Enter(b.User())
	l.host.Began(b)
	l.supersede(b)
	return b
}

func (l *Leader) retire(record *wire.Build) {
	b := l.builds[record.GetId()]
	b.Record, b.finishing = record, true
	l.host.Ended(b)
	l.gate.Leave(b.User())
	l.gate.Finished(l.host.Now())
	b.release()
	for _, c := range b.owners {
		c.outbox().Ended = append(c.outbox().Ended, b.handle())
	}
	delete(l.builds, record.GetId())
	delete(l.handles, b.handle())
	if l.latest[b.group()] == b {
		delete(l.latest, b.group())
	}
	if watchers := b.watchers; len(watchers) > 0 {
		l.host.Confirm(Durable, func() {
			for _, w := range watchers {
				w.reply(Ending{Result: record.GetResult()})
			}
		})
	}
}

// update takes news from the build's evaluator.
func (l *Leader) update(b *Build, update *shard.Update) {
	status := update.Status
	b.setStatus(status)
	if status.Rested || status.Stalled || status.LacksRoom() || status.Activity == shard.PausedForCache {
		b.started()
	}
	b.dismissHitWatchers()
	for _, failure := range update.Failed {
		b.failures.add(&step.Answer{ID: failure.ID, Failure: failure})
	}
	if len(update.Moves) > 0 {
		l.host.Propose(&wire.Fact{Kind: &wire.Fact_RecordsMoved{RecordsMoved: &wire.RecordsMoved{Moves: update.Moves}}})
	}
	switch {
	case update.GaveUp && !l.acceptGivingUp(b):
		b.evaluator.probation = probation
		b.release()
		b.moved = true
		l.place(b)
	case len(update.Lapsed) > 0:
		l.lapse(b, update.Lapsed)
	case update.Result != nil:
		l.finish(b, update.Result)
	case update.Error != "" && b.evaluator.own:
		l.fail(b, step.Fail(step.InternalError, "the scheduler %s could not evaluate the build: %s", b.evaluator.name, update.Error))
	case update.Error != "": // perhaps of that scheduler's disk
		b.release()
		b.homeOnly = true
		l.place(b)
	case status.Stalled && !b.isInLine():
		l.relieve(b)
	}
}

// finish proposes a build's result. The first to be applied wins.
func (l *Leader) finish(b *Build, result *wire.BuildResult) {
	b.finishing = true
	finished := &wire.BuildFinished{Id: b.Record.GetId(), Time: l.host.Now().UnixMicro(), Result: result}
	stamped := wire.FromReceipts(l.stamped)
	l.host.Propose(&wire.Fact{Stamped: stamped, Kind: &wire.Fact_BuildFinished{BuildFinished: finished}})
}

func (l *Leader) fail(b *Build, failure *step.Failure) {
	l.finish(b, evaluator.Result{Failure: failure, LaterFailures: l.failuresSoFar(b), Progress: b.Status.Progress}.Wire())
}

// failuresSoFar returns the failed runs of a build that keeps going. Only an evaluator knows their chains.
func (l *Leader) failuresSoFar(b *Build) []*step.Failure {
	if !b.Record.GetRequest().GetKeepGoing() {
		return nil
	}
	return ListFailures(l.Failures(b))
}

// pin sets the image of one of the build's platforms, as the ledger has.
func (b *Build) pin(image *wire.PlatformImage) {
	record := proto.CloneOf(b.Record)
	record.Images = append(slices.DeleteFunc(record.GetImages(), func(old *wire.PlatformImage) bool { return old.GetPlatform() == image.GetPlatform() }), image)
	if b.Record = record; b.evaluator != nil {
		b.evaluator.assign(b)
	}
}
