package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/leader/shard"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Build is an unfinished build. Only its Recording may be used off the loop.
type Build struct {
	*owner.Build
	Record    *wire.Build  // replaced, never changed
	Began     time.Time    // under this leader
	Inherited bool         // from an earlier term
	Status    shard.Status // as its evaluator last told

	evaluator *Evaluator // nil while it has none
	starting  bool       // it counts among its evaluator's
	assigned  bool       // at some time
	moved     bool       // away from an evaluator that had stalled
	homeOnly  bool       // another scheduler could not evaluate it
	gaveUp    gaveUp
	finishing bool // its result is on the way into the ledger
	lapsing   bool // an EntriesLapsed is
	watchers  []*watcher
	guesses   []guess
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

// lacksRoom reports whether b has more to state, and is waiting for memory on its evaluator or here.
func (b *Build) lacksRoom() bool {
	return !b.Status.Rested && (b.Status.Activity == shard.Resting || b.Status.Activity == shard.AwaitingMemory)
}

func (b *Build) handle() shard.Handle { return b.Record.GetAcceptedIndex() }

// Active returns an unfinished build, or nil.
func (l *Leader) Active(id string) *Build { return l.builds[id] }

// activate takes the failures that a build has had under earlier leaders.
func (l *Leader) activate(record *wire.Build, inherited bool, failures []*step.Answer) *Build {
	b := &Build{Record: record, Began: l.host.Now(), Inherited: inherited}
	b.Build = l.Owner.Begin(record, failures, b.deliver)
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
	b.End()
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
	if b.Status = status; status.Rested || status.Stalled || b.lacksRoom() || status.Activity == shard.PausedForCache {
		b.started()
	}
	b.Update(owner.News{
		Wants: update.Wants, Upcoming: update.Upcoming, Rested: status.Rested, LacksRoom: b.lacksRoom(),
		Left: status.Progress.Left(),
	})
	if len(update.Wants) > 0 {
		b.dismissHitWatchers()
	}
	if len(update.Moves) > 0 && l.config.Ledger.MovesRecords() {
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
		l.Owner.Audit(update.Audits, l.config.Ledger.Period()+auditPeriods)
	case update.Error != "" && b.evaluator.own:
		l.fail(b, step.Fail(step.InternalError, "the scheduler %s could not evaluate the build: %s", b.evaluator.name, update.Error))
	case update.Error != "": // perhaps of that scheduler's disk
		b.release()
		b.homeOnly = true
		l.place(b)
	case status.Stalled:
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
	l.finish(b, evaluator.Result{Failure: failure, LaterFailures: b.failuresSoFar(), Progress: b.Status.Progress}.Wire())
}

// failuresSoFar returns the failed runs of a build that keeps going. Only an evaluator knows their chains.
func (b *Build) failuresSoFar() (failures []*step.Failure) {
	if !b.Record.GetRequest().GetKeepGoing() || len(b.Failures()) == 0 {
		return nil
	}
	return b.NameFailures(b.Failures())
}

func (b *Build) deliver(answers []*step.Answer) {
	if b.evaluator != nil {
		b.evaluator.deliver(b, answers)
	}
}

// pin sets the image of one of the build's platforms, as the ledger has.
func (b *Build) pin(image *wire.PlatformImage) {
	record := proto.CloneOf(b.Record)
	record.Images = append(slices.DeleteFunc(record.GetImages(), func(old *wire.PlatformImage) bool { return old.GetPlatform() == image.GetPlatform() }), image)
	if b.Record = record; b.evaluator != nil {
		b.evaluator.assign(b)
	}
}
