package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/leader/shard"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// manyRecorded is the number of wants, in all unfinished builds, from which large builds keep few timings.
const manyRecorded = 1 << 20

// maxKeptFailureBytes bounds the messages of a build that the leader ends, so that they cannot make its result too large.
const maxKeptFailureBytes = 16 << 20

// A Build is an unfinished build. Only its Recording may be used off the loop.
type Build struct {
	Record    *wire.Build // replaced, never changed
	Recording *timeline.Recording
	Began     time.Time    // under this leader
	Status    shard.Status // as its evaluator last told

	evaluator *Evaluator // nil while it has none
	starting  bool       // it counts among its evaluator's
	assigned  bool       // at some time
	moved     bool       // away from an evaluator that had stalled
	homeOnly  bool       // another scheduler could not evaluate it
	gaveUp    gaveUp
	inherited bool // from an earlier term
	unheard   bool
	unstated  bool          // it counts as heard only because it has long lacked room
	heldBack  time.Duration // in all, for lack of room
	finishing bool          // its result is on the way into the ledger
	lapsing   bool          // an EntriesLapsed is
	recorded  int
	observed  int            // bytes, of all its failures
	failures  []*step.Answer // for each new evaluator, or the step would run again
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

// Failures returns the answers by which its steps have failed so far. They may be read off the loop.
func (b *Build) Failures() []*step.Answer { return slices.Clip(b.failures) }

func (b *Build) handle() shard.Handle { return b.Record.GetAcceptedIndex() }

// Active returns an unfinished build, or nil.
func (l *Leader) Active(id string) *Build { return l.builds[id] }

func (l *Leader) activate(record *wire.Build, inherited bool) *Build {
	b := &Build{
		Record: record, Recording: timeline.NewRecording(time.UnixMicro(record.GetAccepted())), Began: l.host.Now(),
		unheard: inherited, inherited: inherited,
	}
	if record.GetRequest().GetCheck() {
		for _, difference := range record.GetDifferences() {
			failure := difference.Failure()
			b.failures = append(b.failures, &step.Answer{ID: failure.ID, Failure: failure})
		}
	}
	for _, told := range record.GetToldFailures() {
		if l.told[told] == nil {
			l.told[told] = &step.Answer{ID: wire.ToDigest(told.GetId()), Failure: wire.ToFailure(told)}
		}
		b.failures = append(b.failures, l.told[told])
	}
	l.builds[record.GetId()], l.handles[b.handle()] = b, b
	if inherited {
		l.unheard++
		l.Dispatcher.SetUnheard(true)
	}
	l.Dispatcher.AddBuild(record.GetId(), b.User(), record.GetRequest().GetPriority(), inherited)
	if record.GetRequest().GetCanary() {
		l.Dispatcher.MarkCanary(record.GetId())
	}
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
	l.heard(b)
	l.recorded -= b.recorded
	delete(l.builds, record.GetId())
	delete(l.handles, b.handle())
	if l.latest[b.group()] == b {
		delete(l.latest, b.group())
	}
	l.Dispatcher.DropBuild(record.GetId())
	if watchers := b.watchers; len(watchers) > 0 {
		l.host.Confirm(Durable, func() {
			for _, w := range watchers {
				w.reply(Ending{Result: record.GetResult()})
			}
		})
	}
}

func (l *Leader) heard(b *Build) {
	if b.unheard {
		b.unheard = false
		l.unheard--
	}
	if b.unstated {
		b.unstated = false
		l.unstated--
	}
}

// update takes news from the build's evaluator.
func (l *Leader) update(b *Build, update *shard.Update) {
	id, status := b.Record.GetId(), update.Status
	if b.Status = status; status.Rested || status.Stalled || b.lacksRoom() || status.Activity == shard.PausedForCache {
		b.started()
	}
	l.counts.Wants += len(update.Wants)
	l.counts.Hints += len(update.Upcoming)
	if len(update.Wants) > 0 {
		b.recorded, l.recorded = b.recorded+len(update.Wants), l.recorded+len(update.Wants)
		b.Recording.Wanted(update.Wants, l.host.Now(), l.recorded > manyRecorded)
		l.Dispatcher.Want(id, update.Wants)
		b.dismissHitWatchers()
	}
	l.Dispatcher.Expect(id, update.Upcoming)
	if len(update.Moves) > 0 && l.config.Ledger.MovesRecords() {
		l.host.Propose(&wire.Fact{Kind: &wire.Fact_RecordsMoved{RecordsMoved: &wire.RecordsMoved{Moves: update.Moves}}})
	}
	if status.Rested {
		l.rested(b)
		l.Dispatcher.Stated(id)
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
		l.Dispatcher.Audit(update.Audits, l.config.Ledger.Period()+auditPeriods)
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
	if !b.Record.GetRequest().GetKeepGoing() || len(b.failures) == 0 {
		return nil
	}
	return b.NameFailures(b.failures)
}

// NameFailures takes what Failures returned. It may be used off the loop.
func (b *Build) NameFailures(answers []*step.Answer) (failures []*step.Failure) {
	names := map[step.ID][]byte{}
	for _, span := range b.Recording.Spans(nil) {
		if span.GetState() == wire.SpanFailed {
			names[wire.ToDigest(span.GetId())] = span.GetName()
		}
	}
	listed, bytes := map[step.ID]bool{}, 0
	for _, answer := range answers {
		if listed[answer.ID] {
			continue
		}
		failure := *answer.Failure // other builds may share it
		failure.ID, failure.Chain, failure.Observed = answer.ID, nil, nil
		if name, seen := names[answer.ID]; seen { // or else it failed under an earlier leader
			failure.Step = string(name)
		}
		failure.Message = step.Shorten(failure.Message, graph.MaxFailureText)
		if bytes += len(failure.Message); bytes > maxKeptFailureBytes || len(failures)+1 >= graph.MaxFailures {
			break
		}
		failures, listed[answer.ID] = append(failures, &failure), true
	}
	return failures
}

func (b *Build) deliver(answers []*step.Answer, now time.Time) {
	for i, answer := range answers {
		if answer.Failure != nil {
			answers[i] = b.trim(answer)
			b.failures = append(b.failures, answers[i])
		}
	}
	b.Recording.Answered(answers, now)
	if b.evaluator != nil {
		b.evaluator.deliver(b, answers)
	}
}

// trim takes its observations from a failure that the build would list without them.
func (b *Build) trim(answer *step.Answer) *step.Answer {
	if b.observed += len(answer.Failure.Observed); b.observed <= graph.MaxObservedBytes {
		return answer
	}
	trimmed, failure := *answer, *answer.Failure // other builds may share them
	trimmed.Failure, failure.Observed = &failure, nil
	return &trimmed
}

// pin sets the image of one of the build's platforms, as the ledger has.
func (b *Build) pin(image *wire.PlatformImage) {
	record := proto.CloneOf(b.Record)
	record.Images = append(slices.DeleteFunc(record.GetImages(), func(old *wire.PlatformImage) bool { return old.GetPlatform() == image.GetPlatform() }), image)
	if b.Record = record; b.evaluator != nil {
		b.evaluator.assign(b)
	}
}
