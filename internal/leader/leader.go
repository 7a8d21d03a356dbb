// Package leader is all that a leader decides during one term: which builds it admits, which scheduler
// evaluates each, who hears of what, and what a client may be told. It has no I/O, clock or goroutine:
// package scheduler gives it real ones, and the simulator its own.
//
// Leases and wants are not in the ledger, so a new leader asks for them. It hands out nothing until
// the builders are back, and stops nothing until every build has stated its wants. Only the last
// leader's own builds are evaluated anew, so a leader keeps few while other schedulers have time
// for the rest. Each shard may fill only its part of the leader's memory with wants, and keeps the
// rest until there is room.
package leader

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/likes"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/leader/shard"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// TickInterval is the time that one Tick stands for.
const TickInterval = shard.TickInterval

// An Assurance is what a barrier proves. Each includes those before it.
type Assurance uint8

const (
	// Led means that this node has led at some time since the barrier began.
	Led Assurance = iota
	// Durable means that all that was applied by then is safe from old disks.
	Durable
	// Witnessed means that most witnesses have answered this leader.
	Witnessed
)

// A Ledger is the ledger as the leader of one term uses it. No method blocks.
type Ledger interface {
	// Propose has facts applied in order, unless the term ends first.
	Propose(facts ...*wire.Fact)
	// Confirm calls done on the loop once a barrier has passed, unless the term ends first.
	Confirm(assurance Assurance, done func())
}

// A Host runs a Leader.
type Host interface {
	Ledger
	Now() time.Time
	// Stopwatch reads the ledger's stopwatch.
	Stopwatch() time.Duration
	// Backlog returns how long the oldest proposal has waited for the ledger.
	Backlog() time.Duration
	// Began and Ended tell of each unfinished build. At its end, the dispatcher still knows it.
	Began(b *Build)
	Ended(b *Build)
}

// Config describes a term.
type Config struct {
	Name           string // of this scheduler
	Term           uint64
	Ledger         *state.State
	Caches         *CacheWatch
	Likes          *likes.Table // what the scheduler has learnt so far, or nil
	LeaseKey       []byte
	Retention      time.Duration
	NoBuilderAfter time.Duration // 0 for the default
	MaxBuilds      int
	StepsBytes     int64 // the memory for steps that wait
	// AtWork, if set, hears of each build whose news the leader is about to take.
	AtWork func(shard.Mark)
}

// A Leader belongs to one loop, which calls Flush after each batch of other calls.
type Leader struct {
	Dispatcher *dispatcher.Dispatcher

	registrar  *registrar
	timekeeper *timekeeper
	config     Config
	host       Host
	now        time.Duration // since the term began, in ticks
	serial     uint64        // numbers proposals and streams
	counts     Counts

	inherited []*wire.Build
	told      map[*wire.Failure]*step.Answer // during Resume, so that builds share them
	builds    map[string]*Build
	handles   map[shard.Handle]*Build
	latest    map[group]*Build
	unheard   int // inherited builds that have not come to rest
	unstated  int // see Build.unstated
	recorded  int // wants in the recordings of unfinished builds

	invocations invocations

	evaluators []*Evaluator // in order, since maps have none
	unassigned []*Build
	trial      trial
	stamped    []content.Receipt // see shard.Report
	builders   map[fleet.Connection]BuilderStream

	gate        *admission.Gate
	lines       []float64                      // see noteLine
	unsettled   []*submission                  // they wait for the builders' images
	submissions map[uint64]*submission         // by proposal
	pinning     map[uint64]func(state.Verdict) // likewise
	tallying    map[uint64]func()              // likewise
}

// New takes over from the ledger's state at the start of a term. The loop's first call must be Resume.
func New(config Config, host Host) *Leader {
	ledger := config.Ledger
	l := &Leader{
		registrar:  newRegistrar(host, config.Term),
		timekeeper: newTimekeeper(host, ledger, config.Retention),
		config:     config, host: host, inherited: ledger.Unfinished(), gate: admission.NewGate(config.MaxBuilds),
		builds: map[string]*Build{}, handles: map[shard.Handle]*Build{}, latest: map[group]*Build{},
		builders: map[fleet.Connection]BuilderStream{}, submissions: map[uint64]*submission{},
		pinning: map[uint64]func(state.Verdict){}, tallying: map[uint64]func(){},
	}
	l.Dispatcher = dispatcher.New(dispatcher.Config{
		Term: config.Term, LeaseKey: config.LeaseKey, Recorded: ledger.LookupSince, Images: ledger.Images(), Roster: ledger.Builders(),
		NoBuilderAfter: config.NoBuilderAfter, Stops: ledger.Stops(), Likes: config.Likes, KeepsFailure: l.keepsFailure,
	})
	return l
}

// Resume takes on the builds that earlier leaders left unfinished.
func (l *Leader) Resume() {
	l.told = map[*wire.Failure]*step.Answer{}
	for _, record := range l.inherited {
		l.unassigned = append(l.unassigned, l.activate(record, true))
	}
	l.inherited, l.told = nil, nil
	l.heedFloor()
}

// Tick lets time pass. Counting ticks leaves out the time for which the process was paused or starved.
func (l *Leader) Tick() {
	l.now += TickInterval
	l.Dispatcher.Fleet.SetCacheDown(!l.config.Caches.Writable())
	l.Dispatcher.Fleet.CacheInDoubt = l.config.Caches.inDoubt()
	l.stopAwaitingRest()
	l.Dispatcher.SetUnheard(l.unheard > 0)
	l.Dispatcher.SetUnstated(l.unstated > 0)
	l.Dispatcher.Tick(TickInterval)
	l.timekeeper.tick()
	l.checkEvaluators()
	l.tryNext()
	l.noteLine()
	l.sweepActions()
}

// Flush carries out all that has been decided.
func (l *Leader) Flush() {
	l.assignWaiting()
	effects := l.Dispatcher.Flush()
	now := l.host.Now()
	if len(effects.Facts) > 0 {
		ticks := l.timekeeper.ticks()
		for _, fact := range effects.Facts {
			if entry := fact.GetStepSucceeded().GetEntry(); entry != nil {
				entry.Recorded, entry.Ticks = now.UnixMicro(), ticks
			} else if rule := fact.GetQuarantined(); rule != nil {
				rule.Time, rule.Since = now.UnixMicro(), new(now.UnixMicro()+rule.GetSince())
				rule.Epoch = new(l.Epoch(now))
			}
		}
		l.host.Propose(effects.Facts...)
	}
	l.counts.Leases += len(effects.Leased)
	for _, run := range effects.Leased {
		run.Leased = now
	}
	for _, message := range effects.Messages {
		l.counts.Prefetches += len(message.Body.GetPrefetches())
		l.builders[message.Connection].Send(message.Body)
	}
	for _, connection := range effects.HangUp {
		l.builders[connection].HangUp()
		delete(l.builders, connection)
	}
	for _, delivery := range effects.Deliveries {
		l.counts.Answers += len(delivery.Answers)
		if b := l.builds[delivery.Build]; b != nil {
			b.deliver(delivery.Answers, now)
		} else {
			l.answerActions(l.invocations.byID[delivery.Build], delivery.Answers)
		}
	}
	for _, e := range l.evaluators {
		e.flush(l.trial.accused)
	}
	l.admitSettled()
}

// Applied takes the outcomes of this term's facts, in order.
func (l *Leader) Applied(outcomes []state.Outcome) {
	for _, outcome := range outcomes {
		switch fact := outcome.Fact.GetKind().(type) {
		case *wire.Fact_StepSucceeded:
			if outcome.Verdict == state.Stale {
				outcome.Entry = nil
			}
			l.Dispatcher.Applied(outcome.Fact, outcome.Entry)
		case *wire.Fact_StepStopped:
			l.Dispatcher.StopRecorded(outcome.Fact)
		case *wire.Fact_BuildAccepted:
			if outcome.Verdict == state.Recorded {
				l.place(l.activate(outcome.Build, false))
			}
			l.settle(outcome)
		case *wire.Fact_BuildFinished:
			if outcome.Verdict == state.Recorded {
				l.retire(outcome.Build)
			}
		case *wire.Fact_PlatformImage:
			l.Dispatcher.Fleet.ImageRecorded(fact.PlatformImage)
			for _, id := range outcome.Pinned {
				l.builds[id].pin(fact.PlatformImage)
			}
		case *wire.Fact_BuildRestarted:
			if outcome.Verdict == state.Recorded {
				l.restarted(l.builds[outcome.Build.GetId()], outcome.Image)
			}
			l.Dispatcher.Restarted(fact.BuildRestarted.GetId(), outcome.Image)
		case *wire.Fact_ProtocolRaised:
			l.heedFloor()
		case *wire.Fact_EntriesLapsed:
			if outcome.Verdict == state.Recorded {
				l.lapsed(outcome.Build)
			}
		case *wire.Fact_PinAdded, *wire.Fact_PinRenewed, *wire.Fact_PinRemoved:
			l.pinChanged(outcome)
		case nil:
			l.tallied(outcome.Fact)
		case *wire.Fact_TimePassed:
			l.timekeeper.applied(outcome.Horizon)
			l.Dispatcher.ExpireAudits(l.config.Ledger.Period())
		case *wire.Fact_CacheStarted:
			l.registrar.applied(fact.CacheStarted)
		}
	}
}

// A BuilderStream is the leader's end of a builder's stream.
type BuilderStream interface {
	Send(message *wire.LeaderMessage)
	HangUp()
}

// ConnectBuilder takes a builder's new stream, and returns the dispatcher's name for it.
func (l *Leader) ConnectBuilder(name string, stream BuilderStream, hello *wire.BuilderMessage) fleet.Connection {
	l.serial++
	connection := fleet.Connection(l.serial)
	l.builders[connection] = stream
	l.Dispatcher.Connect(name, connection, hello)
	return connection
}
