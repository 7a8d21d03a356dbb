// Package dispatcher runs each wanted step once for all builds. It lives for one
// epoch of one cell, and has no I/O, clock or goroutine: events go in through
// its methods, and Flush gives what should be done about them.
//
// A new leader begins a new epoch, so "an earlier leader" in this package also stands for any earlier epoch.
//
// Invariants:
//   - A task that some build waits for is queued, or parked until a builder can
//     run it, or has an attempt that is not aborted.
//   - No task ends while a build waits for it unanswered.
//   - A success is passed on only after the ledger has applied it.
//   - A step becomes a task only if the trace has no entry for it, or a rerun is asked for.
//   - Leases only save work. Any number of attempts at one step is safe.
//   - Queues are indexes: a claim on a task that is no longer queued is skipped.
package dispatcher

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"maps"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/history"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Config is what a new epoch knows.
type Config struct {
	Epoch          message.Epoch
	Cell           int // its number
	Routes         route.Table
	LeaseKey       []byte                // shared by the schedulers
	Images         []*wire.PlatformImage // of each platform, as the ledger has them
	NoBuilderAfter time.Duration         // 0 for the default
	Stops          []*wire.StepStopped   // the ledger's counts of steps' stops and wasted runs
	History        *history.Table        // nil if it has seen no run
	// Roster returns the builders of all cells, as the ledger has them now.
	Roster func() []*wire.BuilderSeen
	// Recorded returns the entry of each step, or nil where the trace has none. None of them had one at the ledger
	// index absentAt, which may be 0. The more recent that is, the less likely it is to read a disk.
	Recorded func(ids []step.ID, absentAt uint64) ([]*step.Entry, error)
	// KeepsFailure reports whether the ledger is to keep, for a build, the failure of a first run or of a rerun.
	KeepsFailure func(build string, rerun bool) bool
	// FetchFrom returns the prefixes below which fetches may ask now.
	FetchFrom func() []string
	// Broken takes the news that an invariant did not hold. The dispatcher has mended that, and goes on.
	Broken func(error)
}

// Effects is what the dispatcher asks of its surroundings.
type Effects struct {
	Messages   []fleet.Message    // to builders
	Facts      []*wire.Fact       // to propose, in order
	Deliveries []message.Delivery // to builds
	Previews   []message.Preview  // likewise
	Loans      []PeerMessage      // to other cells
	HangUp     []fleet.Connection // builders' streams to end
	Leased     []*step.Run        // to stamp with the time
}

// A Dispatcher is not safe for concurrent use. It hands each event to its parts, each of
// which knows only those that it names. None knows the Dispatcher.
type Dispatcher struct {
	*board
	*restarter
	*leaseKeeper
	*recorder
	*estimator
	*pacer
	*preemptor
	*assigner
	*watchdog
	*auditor
	*inspector
	*speculator

	// For the other cells:
	census    censusTaker
	offers    *message.Offers // of this cell's spare slots, as last worked out
	offersDue bool            // they are to be worked out again
	heat      heat
	quotas    map[quotaKey]*quota // of each user's requests to each lender
}

// New returns the dispatcher of an epoch that has just begun.
func New(config Config) *Dispatcher {
	config.NoBuilderAfter = cmp.Or(config.NoBuilderAfter, NoBuilderAfter)
	bd := &board{
		epoch:  epoch{config: config, serial: config.Epoch.FirstSerial(), peers: newPeers(config)},
		bySpec: map[*step.Task]*task{}, servers: map[server]*serverLine{}, counts: inheritCounts(config),
		tasks: taskTable{others: map[taskKey]*task{}, fetches: map[taskKey][]*task{}}, builds: map[string]*build{},
	}
	bd.takeover.earlier, bd.takeover.failures = maps.Clone(bd.counts.of), map[taskKey]lateFailure{}
	ls := &leaseKeeper{board: bd, signer: hmac.New(sha256.New, config.LeaseKey)}
	rc := &recorder{board: bd, proposals: map[uint64]*attempt{}}
	es := &estimator{board: bd, placer: placement.New(), meanRun: time.Second}
	es.history = cmp.Or(config.History, new(history.Table))
	pc, pr := &pacer{es, rc}, &preemptor{es}
	as := &assigner{es, ls, pc, pr}
	d := &Dispatcher{
		board: bd, restarter: &restarter{bd}, leaseKeeper: ls, recorder: rc, estimator: es, pacer: pc, preemptor: pr, assigner: as,
		watchdog: &watchdog{es, as}, auditor: &auditor{board: bd, slots: as}, inspector: &inspector{bd, pc},
		speculator: &speculator{assigner: as}, quotas: map[quotaKey]*quota{},
	}
	d.Fleet = fleet.New(config.Cell, workSource{d}, as.placer, config.Images, config.Roster)
	return d
}

// Tick lets time pass. Leave out time during which this process did not run, or
// builders will be blamed for it.
func (d *Dispatcher) Tick(elapsed time.Duration) {
	d.now += elapsed
	d.placer.Tick(elapsed)
	d.credit.tick(d.now)
	d.Fleet.Tick(elapsed)
	everySecond := d.now/time.Second != (d.now-elapsed)/time.Second
	d.releaseFetches()
	d.watchRuns(everySecond)
	d.tickPeers(everySecond)
	for _, p := range d.Fleet.Pools {
		d.restartStranded(p)
		d.awaitRereading(p, elapsed)
		d.awaitRestarting(p)
		d.failParked(p)
		d.startAudits(p)
		d.adjustSpeedup(p)
		d.noteFullness(p)
		tickStarts(p)
		if wakePaced(p); everySecond {
			d.relieveStarved(p)
		}
		p.Work.guesses.tick()
	}
	if everySecond {
		d.reviewUnstoppables()
		d.tellHoldings()
		d.reviewRetries()
	}
	d.settleFailures()
	d.dropOrphans()
	d.tickAnswers()
}

// Flush hands out free slots, and returns all effects since the last call.
func (d *Dispatcher) Flush() Effects {
	if d.unstoppables.due {
		d.reviewUnstoppables()
	}
	if d.knowsTheFarm() {
		d.Fleet.PublishImages()
		d.handOut()
	}
	d.sendPrefetches()
	d.deliverGuessed()
	d.flushPeers()
	d.effects.Messages, d.effects.HangUp = d.Fleet.Flush()
	d.effects.Deliveries = d.takeDeliveries()
	effects := d.effects
	d.effects = Effects{}
	return effects
}

func (d *Dispatcher) handOut() {
	if d.credit.isSpent() {
		return
	}
	for _, p := range d.Fleet.Staffed {
		if p.Work.starts.reopen() || d.credit.returned {
			wakePaced(p)
		}
		if len(p.Free) > 0 && p.Free[0].Shunned() { // another cell's sound builder is better
			d.borrowSpare(p)
		}
		d.assign(p)
		d.borrowSpare(p)
		d.yieldAudits(p)
		d.startGuessed(p)
	}
	d.credit.returned = false
}
