package leader

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Any scheduler's evaluation of a build is right, so all in this file, assign.go and moves.go only saves time.
const (
	// troubleAfter is the silence, or the lag of its ledger or its orders, from which an evaluator is in trouble. It
	// reports in each tick, so that is three reports in a row.
	troubleAfter = 300 * time.Millisecond
	// maxTrouble is how much trouble costs it its builds. Until all is forgiven, it gets no new ones. With troubleAfter
	// that makes a second, which leaves another for the move within the 2 s that a pause may cost.
	maxTrouble = 700 * time.Millisecond
	// troublePerWant adds what it would take another to state the same wants. A storm starves all alike, and moving it only adds work.
	troublePerWant = 2 * time.Microsecond
	// maxOverload is how long one may get nowhere under a busy leader, while its process still speaks to the ledger.
	// Short of processors, it seems silent, blind or cut off for seconds at a time.
	maxOverload = 2500 * time.Millisecond
	// cutAfter is the silence of a cell from which an evaluator is in trouble, unless all share that. It is above
	// pausePatience, so that a paused host is replaced before those that miss it are blamed.
	cutAfter = time.Second
	// forgiveness is how many times longer it takes to forgive trouble than to get into it.
	forgiveness = 4
	// probation is how long one that has lost its builds is the last choice. If its link is slow, it is well until
	// it fetches the next recipe, and that holds up the ledger's messages for seconds.
	probation = 30 * time.Second
	// Each time that one loses builds on probation, it has twice the patience. All are starved then, or it would have had none.
	maxRelapses = 4
)

// An EvaluatorStream is the leader's end of its stream to a scheduler's shard.Shard, in which stands an
// owner.ShardOwner.
type EvaluatorStream interface {
	Send(orders *shard.Orders)
	// HangUp ends the stream. Its host opens another.
	HangUp()
}

// An Evaluator is a scheduler, as one that evaluates builds.
type Evaluator struct {
	name string
	own  bool // it is the leader's scheduler
	// trouble rises while it is silent, lags or is cut off, up to its patience, and falls slowly otherwise.
	trouble     time.Duration
	silentFor   time.Duration  // its whole process, by the ledger's pulses
	probation   time.Duration  // that is left
	relapses    int            // how often it has lost builds in this probation, up to maxRelapses
	lost        []shard.Handle // the builds that were taken from it on its last stream
	deaths      [][]shard.Mark // the builds that were at work in each of its last crashes, as it told
	stepsBytes  int64          // see shard.Load; as it last told
	*connection                // nil between streams
}

// A connection is what lasts only as long as one stream to an evaluator. Its times are on the leader's clock of ticks.
type connection struct {
	stream    EvaluatorStream
	orders    *shard.Orders // to send at the next Flush, or nil
	greeted   bool          // its first Report has come, so it may get builds
	resetting bool          // it is to start afresh, and hang up
	load      shard.Load    // of its last Report
	heard     time.Duration // when that came

	// What it was last told:
	sent      uint64     // the number of orders so far
	allowance int64      // the bytes that its wants may take
	accused   shard.Mark // the build on trial
	applied   uint64     // the leader's index of the ledger
	cells     uint64     // the revision of the Map

	// At caughtUp it had all the facts and orders of the time before. The targets are those of that moment.
	caughtUp                  time.Duration
	targetFacts, targetOrders uint64
	lag                       time.Duration // that it last took to catch up, or has taken so far
	gainedFacts, gainedOrders time.Duration // when it last told of more, or had reached that target
	reached                   time.Duration // when it last reached the cells and the cache nodes as well as others do

	builds   map[shard.Handle]*Build // that it evaluates
	starting int                     // those of them that have yet to state all their wants for the first time
	line     line                    // those of them that wait for the schedulers
	leaving  bool                    // they are being passed on: see rescue
	started  int                     // how many have done that on this stream

	checked   uint64 // the last Report whose receipts were current, and that no barrier has followed
	verifying bool   // such a barrier is under way
}

// ConnectEvaluator takes a new stream to a scheduler, in place of any other. It returns what
// that scheduler's Shard needs for Connect, besides the term.
func (l *Leader) ConnectEvaluator(name string, stream EvaluatorStream) (e *Evaluator, index uint64) {
	if e = l.evaluator(name); e == nil {
		e = &Evaluator{name: name, own: name == l.config.Name}
		l.evaluators = append(l.evaluators, e)
	}
	l.dismiss(e)
	e.connection = &connection{stream: stream, builds: map[shard.Handle]*Build{}}
	// It says what it holds only once its ledger has caught up, which fetching for those very builds may prevent.
	for _, handle := range e.lost {
		if b := l.handles[handle]; b == nil || !l.needsEvaluator(b) {
			e.outbox().Dropped = append(e.outbox().Dropped, handle)
		}
	}
	e.lost = nil
	return e, l.config.Ledger.Position().Facts
}

func (l *Leader) evaluator(name string) *Evaluator {
	if at := slices.IndexFunc(l.evaluators, func(e *Evaluator) bool { return e.name == name }); at >= 0 {
		return l.evaluators[at]
	}
	return nil
}

// DisconnectEvaluator says that a stream has ended.
func (l *Leader) DisconnectEvaluator(e *Evaluator, stream EvaluatorStream) {
	if e.connection != nil && e.stream == stream {
		l.dismiss(e)
	}
}

// dismiss ends an evaluator's stream, and puts its builds in line for others.
// If it is back soon, it keeps those that are still in line.
func (l *Leader) dismiss(e *Evaluator) {
	if e.connection != nil {
		l.takeBuilds(e)
		e.stream.HangUp()
		e.connection = nil
	}
}

func (l *Leader) takeBuilds(e *Evaluator) {
	if len(e.builds) > 0 {
		slog.Info("moving builds to other schedulers", "from", e.name, "builds", len(e.builds))
	}
	for _, b := range e.sorted() {
		b.release()
		l.unassigned, e.lost = append(l.unassigned, b), append(e.lost, b.handle())
	}
}

// ReportUnderWay says that part of a large Report has come. Until the rest has, nothing is held against the evaluator.
func (l *Leader) ReportUnderWay(e *Evaluator, stream EvaluatorStream) {
	if e.connection != nil && e.stream == stream {
		e.heard, e.caughtUp = l.now, l.now
	}
}

// Report takes a Report from a stream.
func (l *Leader) Report(e *Evaluator, stream EvaluatorStream, report *shard.Report) {
	if e.connection == nil || e.stream != stream || e.resetting {
		return
	}
	if !shard.Current(l.config.Ledger, report.Receipts) {
		slog.Info("a cache node restarted while a scheduler relied on it, which evaluates its builds again", "scheduler", e.name)
		l.takeBuilds(e)
		e.greeted, e.resetting, e.orders = false, true, &shard.Orders{Reset: true}
		return
	}
	if len(report.Receipts) > 0 {
		e.checked = report.Serial
	}
	l.stamped, _ = content.MergeReceipts(append(l.stamped, report.Stamped...))
	if report.Load.Applied > e.load.Applied || report.Load.Applied >= e.targetFacts {
		e.gainedFacts = l.now
	}
	if report.Load.Orders > e.load.Orders || report.Load.Orders >= e.targetOrders {
		e.gainedOrders = l.now
	}
	e.stepsBytes = report.Load.StepsBytes
	if e.load, e.heard = report.Load, l.now; !e.greeted {
		e.greeted, e.caughtUp, e.reached = true, l.now, l.now
		l.hearDeaths(e, report.Deaths)
		l.adopt(e, report.Holding)
	}
	for i := range report.Updates {
		update := &report.Updates[i]
		if b := e.builds[update.Build]; b != nil && !b.finishing {
			if update.Status.Wants > b.Status.Wants || update.Result != nil {
				shard.NoteAtWork(l.config.AtWork, shard.MarkOf(b.Record), l.trial.accused)
			}
			l.update(b, update)
		}
	}
}

// adopt leaves an evaluator the builds that it has from earlier streams, unless they have gone to others.
func (l *Leader) adopt(e *Evaluator, holding []shard.Handle) {
	blind := l.isBlind(e)
	for _, handle := range holding {
		if b := l.handles[handle]; b != nil && l.needsEvaluator(b) && !blind && (e.own || !b.homeOnly) {
			l.assign(b, e)
			b.started()
		} else {
			e.outbox().Dropped = append(e.outbox().Dropped, handle)
		}
	}
}

// Evaluates reports whether a scheduler is ready for builds.
func (l *Leader) Evaluates(name string) bool {
	e := l.evaluator(name)
	return e != nil && e.serves()
}

func (e *Evaluator) serves() bool { return e.connection != nil && e.greeted }

// isBlind reports whether another evaluator reaches more cache nodes.
func (l *Leader) isBlind(e *Evaluator) bool {
	return e.load.DeadCaches > 0 && slices.ContainsFunc(l.evaluators, func(other *Evaluator) bool {
		return other.serves() && l.now-other.heard < troubleAfter && other.load.DeadCaches < e.load.DeadCaches
	})
}

// isCut reports whether some cell has long been silent to an evaluator's owner, and none has to another's.
func (l *Leader) isCut(e *Evaluator) bool {
	return e.load.CellSilence >= cutAfter && slices.ContainsFunc(l.evaluators, func(other *Evaluator) bool {
		return other.serves() && l.now-other.heard < troubleAfter && other.load.CellSilence < troubleAfter
	})
}

func (l *Leader) checkEvaluators() {
	applied := l.config.Ledger.Position().Facts
	for _, e := range l.evaluators {
		if e.probation = max(e.probation-TickInterval, 0); e.probation == 0 {
			e.relapses = 0
		}
		if e.silentFor += TickInterval; e.own || !l.isSilent(e.name) {
			e.silentFor = 0
		}
		if !e.serves() {
			continue
		}
		e.lag = max(e.lag, l.now-e.caughtUp)
		if e.load.Applied >= e.targetFacts && e.load.Orders >= e.targetOrders {
			e.lag = l.now - e.caughtUp
			e.caughtUp, e.targetFacts, e.targetOrders = l.now, applied, e.sent
		}
		// The leader's own shard is starved only when the leader is, and then nothing is gained by moving it.
		behind := !e.own && (l.now-e.heard >= troubleAfter || l.now-e.caughtUp > troubleAfter)
		if !l.isBlind(e) && !l.isCut(e) {
			e.reached = l.now
		}
		if e.leaving = false; !behind && e.reached == l.now {
			e.trouble = max(e.trouble-TickInterval/forgiveness, 0)
		} else if e.trouble = min(e.trouble+TickInterval, e.patience()); e.trouble == e.patience() && l.rescue(e) {
			continue
		}
		if len(e.builds) > 0 && e.applied != l.applied { // its owner may hold answers until it hears of that
			e.outbox()
		}
		if e.allowance != 0 {
			l.allow(e)
		}
		if l.verify(e.connection); e.own {
			l.shed(e)
		}
	}
}

// isOnlyLate reports whether an evaluator lags behind a busy leader, but does get on. Most likely it is busy too, and
// so are the others. Its builds would have to be evaluated again, and would make the next one lag.
func (l *Leader) isOnlyLate(e *Evaluator) bool {
	limit := maxTrouble
	if l.config.IsSilent != nil && !l.config.IsSilent(e.name) || l.budget.excuses(e.heard, l.now) {
		limit = maxOverload
		if l.budget.explains(l.now-l.standstill(e), l.now) {
			return true
		}
	}
	return l.IsBusy() && l.standstill(e) < limit
}

// standstill returns for how long an evaluator has not got on with the facts or its orders, or has been cut off.
func (l *Leader) standstill(e *Evaluator) time.Duration {
	return l.now - min(e.gainedFacts, e.gainedOrders, e.reached)
}

func (e *Evaluator) patience() time.Duration {
	wants := 0
	for _, b := range e.builds {
		wants += b.Status.Wants
	}
	return maxTrouble<<e.relapses + (time.Duration(wants) * troublePerWant).Truncate(TickInterval)
}

// verify tells an evaluator that its receipts were sound. Only a barrier shows that no later leader knew better.
func (l *Leader) verify(c *connection) {
	serial := c.checked
	if serial == 0 || c.verifying {
		return
	}
	c.checked, c.verifying = 0, true
	l.host.Confirm(Led, func() { c.verifying, c.outbox().Verified = false, serial })
}

func (c *connection) sorted() []*Build {
	return slices.SortedFunc(maps.Values(c.builds), func(a, b *Build) int { return cmp.Compare(a.handle(), b.handle()) })
}

func (c *connection) outbox() *shard.Orders {
	if c.orders == nil {
		c.orders = &shard.Orders{}
	}
	return c.orders
}

// assign names the steps that have failed, since the evaluator may come to them before it reads their failures.
func (c *connection) assign(b *Build) {
	var told []*wire.Failure
	for _, answer := range b.failures.answers {
		told = append(told, &wire.Failure{Id: answer.ID[:]})
	}
	c.outbox().Assigned = append(c.outbox().Assigned, state.WithTold(b.Record, told))
}

func (c *connection) drop(b *Build) {
	orders := c.outbox()
	orders.Dropped = append(orders.Dropped, b.handle())
	orders.Assigned = slices.DeleteFunc(orders.Assigned, func(record *wire.Build) bool { return record.GetAcceptedIndex() == b.handle() })
	delete(c.builds, b.handle())
}

func (c *connection) deliver(b *Build, answers []*step.Answer) {
	c.outbox().Deliveries = append(c.outbox().Deliveries, shard.Delivery{Build: b.handle(), Answers: answers})
}

func (l *Leader) flushOrders(c *connection) {
	if c == nil {
		return
	}
	if c.cells != l.MapRevision() {
		c.cells, c.outbox().Cells = l.MapRevision(), l.Map().Wire()
	}
	if accused := l.trial.accused; c.orders != nil || c.accused != accused {
		c.accused, c.outbox().Accused = accused, accused
		c.applied, c.orders.Applied = l.applied, l.applied
		c.stream.Send(c.orders)
		c.orders, c.sent = nil, c.sent+1
	}
}
