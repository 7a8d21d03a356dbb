// Package ledger is the schedulers' replicated record of facts: builds, the trace,
// images, and the incarnations of cache nodes.
//
// Facts are applied in one order on every scheduler, and races between them are
// settled then: the first wins. Whatever a client is told after Confirm survives the
// loss of a minority of the schedulers and of one cache node, disks included. A
// scheduler whose directory is empty, old or damaged rejoins unaided.
//
// This package adds goroutines, a clock and gRPC to package replica, which is the
// protocol. Package state has the rules.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/stopwatch"
	"github.com/quarrylabs/quarry/internal/ledger/store"
	"github.com/quarrylabs/quarry/internal/ledger/succession"
	"github.com/quarrylabs/quarry/internal/ledger/transport"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The types that a user of the ledger meets.
type (
	Observer = replica.Observer
	State    = state.State
	Outcome  = state.Outcome
	Verdict  = state.Verdict
	Backlog  = commit.Backlog
)

// The verdicts.
const (
	Recorded = state.Recorded
	Repeated = state.Repeated
	Differs  = state.Differs
	Stale    = state.Stale
	Unknown  = state.Unknown
)

// MaxFactBytes bounds one encoded fact. A larger one records nothing, and its verdict is Unknown.
const MaxFactBytes = replica.MaxFactBytes

const keptLogBytes = 32 << 20

// ErrNotLeader means that this node does not lead, or has stopped leading.
var ErrNotLeader = commit.ErrNotLeader

// ErrUnreliable means that this node's store failed under a reader. See State.Reliably.
var ErrUnreliable = state.ErrUnreliable

// Policy lets schedulers call one another, and admins permit and overrule them.
var Policy = rpc.Policy{wire.Ledger_Deliver_FullMethodName: {trust.RoleScheduler}, wire.Rejoin_ServiceDesc.ServiceName: {trust.RoleAdmin}}

// Config describes one scheduler.
type Config struct {
	Name, Dir  string
	CacheBytes int64 // as in store.Config
	// Roster gives the list of members to start from, and is told of each that comes into force.
	Roster     *cluster.Roster
	Credential trust.Credential
	// Reach, if set, is asked several times a second. A leader gives way to a scheduler that is clearly better placed.
	Reach func() Reach
}

// A Ledger is one scheduler's copy. It is safe for concurrent use.
type Ledger struct {
	replica   *replica.Replica // belongs to Run's goroutine
	awaited   []func() bool    // as does this; see await
	name      string
	reach     func() Reach
	transport *transport.Transport
	meter     *commit.Meter
	syncWaits syncWaits
	disk      diskGauge
	roster    *cluster.Roster
	inbox     *inbox
	gatherer  *gatherer
	host      *provenance.Host
	suspect   chan struct{} // asks for a scrub

	leading  atomic.Uint64                     // the term that this node leads, or 0
	identity atomic.Uint64                     // see Identity
	leader   atomic.Pointer[knownLeader]       // never nil; its id is 0 while there is none
	synced   atomic.Bool                       // as the replica was after its last flush
	problems atomic.Pointer[map[string]string] // by scheduler
	forks    atomic.Int64                      // how many other histories the directory keeps
}

// An environment joins a replica to its Ledger.
type environment struct {
	Observer
	*transport.Transport
	ledger *Ledger
}

func (e environment) Lead(term uint64) {
	e.ledger.identity.Store(uint64(e.ledger.replica.Moment().Ledger))
	e.ledger.leading.Store(term)
	e.Observer.Lead(term)
}

func (e environment) Follow() {
	e.ledger.leading.Store(0)
	e.Observer.Follow()
}

func (e environment) Suspect() { signal(e.ledger.suspect) }

// Open reads the directory, which may be empty or absent. Run must follow, and releases it.
// On a full disk it waits for space.
func Open(config Config, observer Observer) (*Ledger, error) {
	clock, err := stopwatch.OpenClock(config.Dir)
	if err != nil {
		return nil, err
	}
	l := &Ledger{name: config.Name, reach: config.Reach, meter: commit.NewMeter(), roster: config.Roster, inbox: newInbox(), suspect: make(chan struct{}, 1)}
	l.gatherer, l.disk.began = newGatherer(l.inbox.post), time.Now()
	l.leader.Store(&knownLeader{replaced: make(chan struct{})})
	l.transport = transport.New(transport.Config{Name: config.Name, Roster: config.Roster, Credential: config.Credential, Post: l.inbox.post, Receive: l.inbox.receive})
	l.host = provenance.OpenHost(config.Credential, config.Dir)
	l.problems.Store(new(map[string]string))
	l.replica, err = replica.Open(replica.Config{
		Name: config.Name, Members: config.Roster.Members(), Seed: rand.Uint64(), LogBytes: keptLogBytes, Clock: clock,
		Store: store.Config{
			FS: &patientFS{timedFS{vfs.Default, l.meter, &l.syncWaits, &l.disk}}, Dir: config.Dir, Machine: l.host,
			CacheBytes: config.CacheBytes,
		},
	}, environment{observer, l.transport, l})
	if err != nil {
		l.transport.Close()
		l.host.Close()
		return nil, fmt.Errorf("opening the ledger: %w", err)
	}
	return l, nil
}

// Run takes part in the group until ctx ends, and then returns nil, or until ErrRemoved. On a full disk it
// waits for space, even after that. If a write fails otherwise it returns the error, and a later
// start finds all that was acknowledged.
func (l *Ledger) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { l.scrub(ctx) })
	background.Go(func() { l.judgeFitness(ctx) })
	err := l.loop(ctx)
	l.synced.Store(false)
	l.inbox.close()
	cancel()
	background.Wait()
	defer l.transport.Close()
	defer l.host.Close()
	return errors.Join(err, l.replica.Close())
}

// loop batches without a timer: whatever arrives during one flush shares the next.
func (l *Ledger) loop(ctx context.Context) error {
	// Late ticks are dropped, so a node that was starved or paused does not blame its leader for the silence.
	first := beat.Until(replica.TickInterval)
	timer, woke := monitor.NewLoop("ledger"), time.Now()
	for tick, due := time.After(first), time.Now().Add(first); ; {
		began := time.Now()
		if err := l.replica.Flush(); err != nil {
			return fmt.Errorf("the ledger has stopped: %w", err)
		}
		l.synced.Store(l.replica.Synced())
		l.noteLeader()
		l.awaited = slices.DeleteFunc(l.awaited, func(ended func() bool) bool { return ended() })
		l.meter.Note(l.replica.Lead.Flow(), began, time.Now())
		// Batches grow to fill the wait for the disk, so with that the loop would seem full at any load.
		timer.Worked(woke.Add(l.syncWaits.take()))
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
			woke, tick = time.Now(), beat.After(replica.TickInterval)
			l.transport.Ticked()
			l.inbox.deliver(l.replica)
			if lag := time.Since(due); lag >= replica.TickInterval { // some were dropped
				l.replica.Lag(lag)
				due = due.Add(lag)
			}
			due = due.Add(replica.TickInterval)
			l.replica.Tick()
			l.problems.Store(new(l.replica.Problems()))
			l.forks.Store(int64(l.replica.Forks()))
		case <-l.inbox.wake:
			woke = time.Now()
			l.inbox.deliver(l.replica)
		}
	}
}

// Register serves the ledger to the other schedulers.
func (l *Ledger) Register(server *grpc.Server) {
	wire.RegisterLedgerServer(server, l.transport)
	wire.RegisterRejoinServer(server, rejoinServer{ledger: l})
}

// Collectors returns the metrics of the commit path, and the alarm for forks.
func (l *Ledger) Collectors() []prometheus.Collector {
	return append(l.meter.Collectors(), prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "quarry_ledger_forks", Help: "Other histories of the ledger that this scheduler has met and keeps."},
		func() float64 { return float64(l.forks.Load()) }))
}

// Backlog returns what this leader has proposed and not yet applied. It never blocks.
func (l *Ledger) Backlog() Backlog { return l.meter.Backlog(time.Now()) }

// Propose adds facts to the log, and never blocks. They are applied, or else the observer's Follow is called.
// They keep their order, except that a large one may be overtaken. They are dropped if this node does not lead term.
// Fields that the cluster's protocol lacks are left out, so a kind of fact that it lacks has the verdict Unknown.
// A step's result must not be changed afterwards: to spare the caller's loop, it may be encoded later.
func (l *Ledger) Propose(term uint64, facts ...*wire.Fact) {
	proposals := make([]gathered, len(facts))
	for i, fact := range facts {
		encode := func() replica.Proposal { return replica.Encode(fact).Within(l.State().Protocol()) }
		if fact.GetStepSucceeded() == nil {
			encoded := encode()
			encode = func() replica.Proposal { return encoded }
		}
		proposals[i] = gathered{term, encode}
	}
	l.gatherer.add(proposals)
}

// Confirm is the barrier between reading the state and telling a client: read first.
// When it returns nil, this node has led at some time since the call began, and all that
// was applied before the call outlasts a minority of lost disks. It waits for every scheduler or
// most witnesses to know of it, but once those have been silent for 10 s a majority of the schedulers is enough.
func (l *Ledger) Confirm(ctx context.Context) error { return l.barrier(ctx, commit.Durable) }

// ConfirmWitnessed is Confirm that never does without the witnesses, and needs most of them to have heard from this
// leader. Schedulers that have all forgotten a change of members can pass Confirm among themselves, but never this.
func (l *Ledger) ConfirmWitnessed(ctx context.Context) error {
	return l.barrier(ctx, commit.Witnessed)
}

// Leads is Confirm without the safety from old disks, and so needs no cache node.
func (l *Ledger) Leads(ctx context.Context) error { return l.barrier(ctx, commit.Led) }

func (l *Ledger) barrier(ctx context.Context, assurance commit.Assurance) error {
	term := l.leading.Load()
	result := make(chan error, 1)
	for {
		l.inbox.post(func(r *replica.Replica) { r.Lead.Confirm(term, assurance, func(err error) { result <- err }) })
		select {
		case err := <-result:
			if !errors.Is(err, commit.ErrUnconfirmed) {
				return err
			}
		case <-l.inbox.closed:
			return ErrNotLeader
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Synced reports whether this node votes and has caught up with a leader.
func (l *Ledger) Synced() bool { return l.synced.Load() && !l.transport.Stalled() }

// A PeerStatus describes a scheduler.
type PeerStatus struct {
	Name       string
	State      cluster.MemberState
	Up, Synced bool
	// Problem says whom it waits for, or what alarm it has raised.
	Problem string
	// SlowSync is how long a sync of its disk takes, if that is slow and another scheduler's is far quicker.
	SlowSync time.Duration
	// Narrow is set if another scheduler has said that heartbeats fill its link.
	Narrow bool
}

// Peers describes every scheduler, this one included, in the order of the members.
// It is at most a second old, and needs no leader.
func (l *Ledger) Peers() []PeerStatus {
	var statuses []PeerStatus
	var disks []succession.Disk
	for _, peer := range l.transport.Peers() {
		disk := toFitness(peer.Fitness).Disk
		if peer.Name == l.name {
			peer.Up, peer.Synced, disk = true, l.Synced(), l.disk.read()
		}
		disks = append(disks, disk)
		statuses = append(statuses, PeerStatus{
			Name: peer.Name, State: peer.State, Up: peer.Up, Synced: peer.Synced,
			Problem: (*l.problems.Load())[peer.Name], Narrow: peer.Fitness.GetNarrow(),
		})
	}
	for i, disk := range disks {
		if slices.ContainsFunc(disks, disk.SlowerThan) {
			statuses[i].SlowSync = disk.Sync
		}
	}
	return statuses
}

// A knownLeader is the scheduler that this one follows or is.
type knownLeader struct {
	id       uint64
	name     string
	replaced chan struct{} // closed when it is no longer the leader
}

// Problem is that of this scheduler's PeerStatus.
func (l *Ledger) Problem() string { return (*l.problems.Load())[l.name] }

// Identity tells this ledger from any other that the cluster has had. It is known once this scheduler has led,
// and is 0 for a ledger from before there were identities.
func (l *Ledger) Identity() uint64 { return l.identity.Load() }

// Leader returns the name of the scheduler that this one follows or is, or "", and a channel that closes when that changes.
func (l *Ledger) Leader() (name string, replaced <-chan struct{}) {
	leader := l.leader.Load()
	return leader.name, leader.replaced
}

func (l *Ledger) noteLeader() {
	id := l.replica.Leader()
	if id == l.leader.Load().id {
		return
	}
	next := &knownLeader{id: id, replaced: make(chan struct{})}
	for _, member := range l.replica.Members().Schedulers {
		if member.ID == id {
			next.name = member.Name
		}
	}
	close(l.leader.Swap(next).replaced)
}

// State returns what has been applied.
func (l *Ledger) State() *State { return l.replica.State() }

// Stopwatch reads the ledger's stopwatch.
func (l *Ledger) Stopwatch() *wire.StopwatchReading { return l.replica.Stopwatch() }

// IsSilent reports whether another scheduler's process has said nothing for half a second.
func (l *Ledger) IsSilent(name string) bool {
	speaks := func(peer transport.Peer) bool { return peer.Name == name && peer.Prompt }
	return !slices.ContainsFunc(l.transport.Peers(), speaks)
}
