// Package cell runs steps on a set of builders. A Cell is a dispatcher together with its streams: one to the leader,
// one to each owner of builds, one to each other cell, and one to each builder. It follows its scheduler's copy of the
// ledger, and all else that it hears or says is in package message. It has no I/O, clock or goroutine: package
// scheduler gives it real ones, and the simulator its own.
//
// A Cell lives for one epoch, and keeps nothing that the next could not get again. Builders restate their leases,
// owners restate their wants, and the ledger has the counts and the failures. The next epoch hands out nothing until
// the builders are back, and stops nothing until every build has stated its wants. So no step starts again.
package cell

import (
	"log/slog"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/history"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/wire"
)

// TickInterval is the time that one Tick stands for. A cell has no finer clock, and each tick visits every builder.
const TickInterval = 100 * time.Millisecond

// Config describes an epoch, and the scheduler that hosts it.
type Config struct {
	Epoch  message.Epoch
	Number int // of the cell
	Routes route.Table
	// Lasting says that the ledger has the epoch's post, so that the next leader may go on with it.
	Lasting bool
	// Ledger has applied all facts of earlier epochs.
	Ledger         *state.State
	Caches         Caches
	History        *history.Table // what the scheduler has learnt so far, or nil
	LeaseKey       []byte
	NoBuilderAfter time.Duration // 0 for the default
	Now            func() time.Time
	// Calling, if set, reports whether a builder has any other call open at the scheduler.
	Calling func(builder string) bool
	// Unheard, if set, names the schedulers that do not answer this one. Their owners cannot reach the cell.
	Unheard func() []string
	// Departed names the builders whose calls had all ended before the epoch began.
	Departed []string
	// Broken, if set, hears of each broken invariant, which is otherwise logged.
	Broken func(error)
}

// Caches is what the scheduler's probes have shown of the cache nodes.
type Caches interface {
	// Writable reports whether a write could be confirmed.
	Writable() bool
	// InDoubt reports whether several nodes are dead, and the others can prove no blob missing.
	InDoubt() bool
}

// A Cell belongs to one loop, which calls Flush after each batch of other calls.
type Cell struct {
	// Links takes what the host learns of the builders' connections.
	Links Links

	config     Config
	dispatcher *dispatcher.Dispatcher
	now        time.Duration // since the epoch began, in ticks
	applied    uint64        // the index of the last fact that it has heard of
	over       bool          // see Over
	counts     Counts        // since TakeCounts was last called

	builds   builds
	ticked   bool // since the last Flush
	leader   leader
	owners   []*Owner // in order, since maps have none
	peers    []*Peer  // by number; nil without a stream
	builders builders
}

// New begins an epoch. The host must pass to Applied at least every fact that the ledger applies from now on.
func New(config Config, stream LeaderStream) *Cell {
	ledger := config.Ledger
	if config.Broken == nil {
		config.Broken = func(err error) { slog.Error("a bug in the scheduler; please report it", "error", err) }
	}
	c := &Cell{
		config: config, applied: ledger.Position().Facts, // first, since the ledger may move on
		builds: newBuilds(), leader: leader{stream: stream, summaryDue: true}, builders: newBuilders(),
		peers: make([]*Peer, config.Routes.Cells()),
	}
	c.dispatcher = dispatcher.New(dispatcher.Config{
		Epoch: config.Epoch, LeaseKey: config.LeaseKey, NoBuilderAfter: config.NoBuilderAfter, History: config.History,
		Recorded: ledger.LookupSince, Images: ledger.Images(), Roster: ledger.Builders, Stops: ledger.Stops(),
		KeepsFailure: c.keepsFailure, FetchFrom: ledger.FetchFrom, Cell: config.Number, Routes: config.Routes,
		Broken: config.Broken,
	})
	c.Links, c.dispatcher.Fleet.Calling = c.dispatcher.Fleet, config.Calling
	c.dispatcher.Fleet.Departed(config.Departed)
	c.dispatcher.Fleet.SetFloor(c.config.Ledger.Floor())
	c.inherit(ledger.Unfinished())
	c.over = config.Lasting && message.ToPost(ledger.CellPost(config.Number)).Epoch != config.Epoch
	return c
}

// Over reports whether the cell has found that its epoch has ended. It then says nothing more, and its host ends it.
func (c *Cell) Over() bool { return c.over }

// Tick lets time pass. Counting ticks leaves out the time for which the process was paused or starved.
func (c *Cell) Tick() {
	c.now += TickInterval
	c.dispatcher.Fleet.SetCacheDown(!c.config.Caches.Writable())
	c.dispatcher.Fleet.CacheInDoubt = c.config.Caches.InDoubt()
	c.dispatcher.SetWantsPending(c.builds.wantsPending > 0)
	c.dispatcher.SetWantsHeldBack(c.builds.wantsHeldBack > 0)
	c.dispatcher.Tick(TickInterval)
	c.expireAccounts()
	c.expireExcerpts()
	c.dropDeserted()
	c.tickLeader()
	c.ticked = true
}

// Applied takes the outcomes of facts, in order. It passes over those that the cell has heard of.
func (c *Cell) Applied(outcomes []state.Outcome) {
	for i := range outcomes {
		if outcome := &outcomes[i]; outcome.Index > c.applied && !c.over {
			c.applied = outcome.Index
			c.leader.noteApplied(outcome.Fact)
			c.apply(outcome)
		}
	}
}

func (c *Cell) apply(outcome *state.Outcome) {
	switch fact := outcome.Fact.GetKind().(type) {
	case *wire.Fact_StepSucceeded:
		entry := outcome.Entry
		if outcome.Verdict == state.Stale {
			entry = nil
		}
		c.dispatcher.Applied(outcome.Fact, entry)
	case *wire.Fact_StepStopped:
		c.dispatcher.StopRecorded(outcome.Fact)
	case *wire.Fact_FailuresTold:
		c.dispatcher.FailureRecorded(outcome.Fact)
	case *wire.Fact_BuildAccepted:
		if outcome.Verdict == state.Recorded {
			c.admit(outcome.Build, false)
		}
	case *wire.Fact_BuildFinished:
		if outcome.Verdict == state.Recorded {
			c.retire(outcome.Build.GetId())
		}
	case *wire.Fact_PlatformImage:
		c.dispatcher.Fleet.ImageRecorded(fact.PlatformImage)
	case *wire.Fact_BuildRestarted:
		c.dispatcher.Restarted(fact.BuildRestarted, outcome.Image, outcome.Verdict == state.Recorded)
	case *wire.Fact_ProtocolRaised:
		c.dispatcher.Fleet.SetFloor(c.config.Ledger.Floor())
	case *wire.Fact_BuilderSeen:
		if outcome.Verdict == state.Differs {
			c.followBuilder(fact.BuilderSeen.GetName())
		}
	case *wire.Fact_BuilderMoved:
		c.followBuilder(fact.BuilderMoved.GetName())
	case *wire.Fact_CellPosted: // the facts that follow may have this epoch's numbers, and be another's
		c.over = c.config.Lasting && int(fact.CellPosted.GetCell()) == c.config.Number
	case *wire.Fact_FarmDivided:
		c.over = true
	case *wire.Fact_TimePassed:
		c.dispatcher.ExpireAudits(c.config.Ledger.Period())
	}
}

// Flush deals with the messages that have come, and sends all that has been decided. If it reports that it has left
// some for the next turn, the host must not wait for another event before that.
func (c *Cell) Flush() (more bool) {
	if c.over {
		return false
	}
	c.dispatcher.SetLeaderless(!c.hasLeader())
	c.takeOrders()
	for _, o := range c.owners {
		more = c.takeRequests(o) || more
	}
	effects := c.dispatcher.Flush()
	if len(effects.Leased) > 0 {
		now := c.config.Now()
		for _, run := range effects.Leased {
			run.Leased = now
		}
	}
	c.counts.Leases += len(effects.Leased)
	c.report(effects.Facts)
	c.tellBuilders(effects.Messages, effects.HangUp)
	for _, to := range effects.Loans {
		c.peers[to.Cell].stream.Send(to.Loans)
	}
	for _, preview := range effects.Previews {
		c.preview(preview)
	}
	for _, delivery := range effects.Deliveries {
		c.deliver(delivery)
	}
	if c.ticked {
		c.ticked = false
		c.tellActivity()
	}
	for _, o := range c.owners {
		c.answer(o)
	}
	return more
}

// Counts are amounts of the work that fills a cell's loop.
type Counts struct {
	Wants, Hints, Answers int // a step counts once for each build
	Leases, Prefetches    int
}

// TakeCounts returns the work since the last call.
func (c *Cell) TakeCounts() Counts {
	counts := c.counts
	c.counts = Counts{}
	return counts
}

// A Connection numbers one stream of one builder. It is never 0.
type Connection = fleet.Connection
