// Package leader is all that a leader decides during one term: which builds it admits, which scheduler evaluates each,
// how the farm is divided into cells, when their epochs begin and end, and what a client may be told. It has no I/O,
// clock or goroutine: package scheduler gives it real ones, and the simulator its own.
//
// It runs no step. It knows the cells that do only by the messages of package message. The wants of builds and
// their answers go past it, through the owner of each shard. Its own owner.Owner has only actions and questions.
//
// Wants are not in the ledger, so a new leader asks for them. Only the last leader's own builds are evaluated
// anew, so a leader keeps few while other schedulers have time for the rest. Each shard may fill only its part
// of the leader's memory with wants, and keeps the rest until there is room.
package leader

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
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
	// Began and Ended tell of each unfinished build.
	Began(b *Build)
	Ended(b *Build)
}

// Config describes a term.
type Config struct {
	Name       string // of this scheduler
	Term       uint64
	Ledger     *state.State
	Caches     *CacheWatch
	Retention  time.Duration
	MaxBuilds  int   // unfinished ones, or 0 for admission's own bound
	StepsBytes int64 // the memory for steps that wait
	// BusyFacts is how many facts in a second make a leader too busy to evaluate, or 0 for the default.
	BusyFacts uint64
	// BatchRetention is how long a batch build is kept unless it asks for another time, or 0.
	BatchRetention time.Duration
	// Cells fixes their number, unless it is 0 or the ledger has a table.
	Cells int
	// Hosts, if set, returns a new list of the other schedulers that are fit to host cells.
	Hosts func() []string
	// IsSilent, if set, reports whether another scheduler's process has said nothing for half a second.
	IsSilent func(name string) bool
	// HostFor, if set, names the scheduler of each epoch in the leader's place. The simulator uses it.
	HostFor func(cell int) string
	// AtWork, if set, hears of each build whose news the leader is about to take.
	AtWork func(shard.Mark)
}

// A Leader belongs to one loop, which calls Flush after each batch of other calls.
type Leader struct {
	// Owner has Bazel's actions, and carries the questions about builds to the cells.
	Owner *owner.Owner

	registrar  *registrar
	timekeeper *timekeeper
	config     Config
	host       Host
	now        time.Duration // since the term began, in ticks
	applied    uint64        // the index of the last fact that it has heard of
	protocol   int           // under which its streams were opened, or 0 in a new cluster
	serial     uint64        // numbers proposals
	counts     Counts

	// These hold unfinished builds, whose number the gate bounds.
	inherited []*wire.Build           // those of earlier terms, until Resume
	builds    map[string]*Build       // by id
	handles   map[shard.Handle]*Build // the same, by their names on streams
	latest    map[group]*Build        // the one that has superseded the others of its group

	cells    cells
	division division
	bars     map[string]bar // by scheduler: until when it gets no cell, since it has lost one
	// recoveredAt is the time from which cells may be moved only to even out the schedulers.
	recoveredAt time.Duration

	evaluators []*Evaluator // one for each scheduler that has connected; in order, since maps have none
	unassigned []*Build     // the line of those that wait for an evaluator. Some may need none by now
	runs       runs
	workload   workload
	trial      trial
	stamped    []content.Receipt // one for each cache node: see shard.Report

	gate     *admission.Gate
	measured time.Duration // the stopwatch, when the lines last were
	budget   budget        // for taking work from schedulers that live
	// unsettled submissions wait for the builders' images, for imageWait at most.
	unsettled []*submission
	// These wait for a fact to be applied, by its proposal's number.
	submissions map[uint64]*submission
	pinning     map[uint64]func(state.Verdict)
	awaiting    map[uint64]func()
}

// New takes over from the ledger's state at the start of a term. The host must call Resume and Appoint first.
func New(config Config, host Host) *Leader {
	ledger := config.Ledger
	l := &Leader{
		registrar:  newRegistrar(host, config.Term),
		timekeeper: newTimekeeper(host, ledger, config.Retention),
		config:     config, host: host, inherited: ledger.Unfinished(), gate: admission.NewGate(config.MaxBuilds),
		builds: map[string]*Build{}, handles: map[shard.Handle]*Build{}, latest: map[group]*Build{},
		applied: ledger.Position().Facts, protocol: ledger.RecordedProtocol(),
		cells: cells{recording: map[message.Epoch]bool{}}, division: newDivision(ledger, config.Cells),
		bars:        map[string]bar{},
		submissions: map[uint64]*submission{},
		pinning:     map[uint64]func(state.Verdict){}, awaiting: map[uint64]func(){},
	}
	l.workload.applied, l.measured = l.applied, host.Stopwatch()
	l.Owner = owner.New(owner.Config{Applied: l.applied, ActionsBytes: config.StepsBytes / 2, Now: host.Now})
	l.timekeeper.begin(config.Term)
	return l
}

// Resume takes on the builds that earlier leaders left unfinished.
func (l *Leader) Resume() {
	told := message.ToldFailures{}
	for _, record := range l.inherited {
		l.unassigned = append(l.unassigned, l.activate(record, true, told.Of(record)))
	}
	if len(l.inherited) > 0 {
		l.recoveredAt = recovery
	}
	l.inherited = nil
	l.heedFloor()
}

// Tick lets time pass. Counting ticks leaves out the time for which the process was paused or starved.
func (l *Leader) Tick() {
	l.now += TickInterval
	l.Owner.Tick()
	l.timekeeper.tick()
	l.noteWorkload()
	l.checkEvaluators()
	l.tryNext()
	l.measureLines()
	l.tickDivision()
	l.checkHosts()
}

// Flush carries out all that has been decided.
func (l *Leader) Flush() {
	l.assignWaiting()
	l.evacuate()
	l.Owner.Flush()
	l.flushCells()
	for _, e := range l.evaluators {
		l.flushOrders(e.connection)
	}
	l.admitSettled()
}

// Applied takes the outcomes of this term's facts, in order.
func (l *Leader) Applied(outcomes []state.Outcome) {
	for _, outcome := range outcomes {
		l.applied = outcome.Index
		switch fact := outcome.Fact.GetKind().(type) {
		case *wire.Fact_BuildAccepted:
			if outcome.Verdict == state.Recorded {
				l.place(l.activate(outcome.Build, false, nil))
			}
			l.settle(outcome)
		case *wire.Fact_BuildFinished:
			if outcome.Verdict == state.Recorded {
				l.retire(outcome.Build)
			}
		case *wire.Fact_PlatformImage:
			for _, id := range outcome.Pinned {
				l.builds[id].pin(fact.PlatformImage)
			}
		case *wire.Fact_BuildRestarted:
			if outcome.Verdict == state.Recorded {
				l.restarted(l.builds[outcome.Build.GetId()], outcome.Image)
			}
		case *wire.Fact_ProtocolRaised:
			l.protocolRaised(int(fact.ProtocolRaised))
		case *wire.Fact_FarmDivided:
			l.divided(fact.FarmDivided)
		case *wire.Fact_BuilderSeen:
			if outcome.Verdict != state.Differs {
				l.builderSeen(fact.BuilderSeen)
			}
		case *wire.Fact_BuilderMoved:
			l.division.farm.Move(fact.BuilderMoved.GetName(), int(fact.BuilderMoved.GetCell()))
		case *wire.Fact_BuilderRemoved:
			l.division.farm.Remove(fact.BuilderRemoved)
		case *wire.Fact_EntriesLapsed:
			if outcome.Verdict == state.Recorded {
				l.lapsed(outcome.Build)
			}
		case *wire.Fact_PinAdded, *wire.Fact_PinRenewed, *wire.Fact_PinRemoved:
			l.pinChanged(outcome)
		case nil, *wire.Fact_CellPosted:
			l.passed(outcome.Fact)
		case *wire.Fact_TimePassed:
			l.timekeeper.applied(outcome.Horizon)
		case *wire.Fact_CacheStarted:
			l.registrar.applied(fact.CacheStarted)
		}
	}
	l.Owner.Applied(l.applied)
}
