// Package replica is one scheduler's part in the ledger's Raft group. It has no
// network, belongs to one goroutine, and reaches its disk and its uptime only
// through interfaces, so a simulator can drive it.
//
// A driver makes any number of input calls (Tick, Receive, Disconnected, Attested, Learn, and
// those of Lead, Changes and Election) and then calls Flush, which does their work in as
// few syncs as it can. Messages may be lost, repeated, delayed or reordered.
//
// What Confirm has covered is never lost or contradicted, even if a minority of
// the schedulers and one witness come back with empty or old disks. Packages rejoin and
// commit see to that, and members.go says how it holds while the members change.
//
// A Replica routes inputs and drives the loop of Raft. Each other job has a part of its own:
//
//	store.Store     the data directory
//	group.Group     the members, and what the peers have said
//	election.Timer  campaigns and hand-overs
//	joining         package rejoin's gate, between a start and Raft
//	shield          Raft's messages, in and out
//	pairing         commits that a follower sees for itself
//	catchUp         checkpoints, for a follower that the log cannot help
//	Lead            a leader's proposals, barriers and tickets
//	Changes         a leader's changes of members
package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrylabs/quarry/internal/ledger/checkpoint"
	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/election"
	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/raftnode"
	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/stopwatch"
	"github.com/quarrylabs/quarry/internal/ledger/store"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// TickInterval is how often Tick expects to be called.
const TickInterval = raftnode.TickInterval

const (
	// heartbeatTicks is a sixth of group.Silence, so that a few late heartbeats cause no election.
	heartbeatTicks raftnode.Tick = 2
	// A leader that hears no majority steps down after quorumTicks. The others do not wait for that, so it can be long
	// enough for slow links.
	quorumTicks raftnode.Tick = 100
	// A request is repeated after retryTicks, which outlast a round trip and a sync on any usable link.
	retryTicks raftnode.Tick = 10
)

// An Observer is told of the ledger's progress, in log order. It must not block or call the replica.
type Observer interface {
	// Lead says that this node leads and has applied its whole log.
	// Reads made during the call see exactly the state before the next Applied.
	Lead(term uint64)
	// Follow says that it no longer leads.
	Follow()
	// Applied is called on every node, after the facts are visible to reads.
	Applied([]state.Outcome)
}

// An Environment carries out a replica's effects. It must not block or call the replica.
type Environment interface {
	Observer
	// Send tries to have another scheduler Receive the message.
	Send(to uint64, message *wire.LedgerMessage)
	// Attest calls a witness, and passes any reply to Attested.
	Attest(witness string, attestation *wire.Attestation)
	// Enforce gives the list of members that is in force, before any message to one of them.
	Enforce(cluster.Members)
	// Suspect asks for a call of Scrub, in the background.
	Suspect()
}

// Config describes a replica.
type Config struct {
	Name     string
	Members  cluster.Members // the list to start from, unless the disk has a newer one
	Store    store.Config
	Clock    stopwatch.Clock
	Seed     uint64 // must differ at each start
	LogBytes uint64 // of applied entries to keep for followers that are behind
}

// A base is what all the parts of a replica work on.
type base struct {
	env       Environment
	random    *rand.Rand
	store     *store.Store
	group     *group.Group
	node      *raftnode.Node
	stopwatch *stopwatch.Stopwatch
	// incarnation is random, and new whenever the replica starts or gives up its disk.
	incarnation uint64
}

func (b *base) send(to uint64, message *wire.LedgerMessage) {
	message.Revision, message.Ledger, message.Founded = b.group.Members.Revision, uint64(b.store.Log.Identity()), b.store.Log.Founded() != 0
	b.env.Send(to, message)
}

func (b *base) attest(witness string, told *wire.Attestation) {
	told.Asker, told.Revision, told.Ledger = b.incarnation, b.group.Members.Revision, uint64(b.store.Log.Founded())
	b.env.Attest(witness, told)
}

// A Replica is one member of the group. When it gives up its disk it makes its parts anew, as it would by restarting.
type Replica struct {
	*base
	logBytes uint64

	Election *election.Timer
	Lead     *Lead
	Changes  *Changes
	joining  *joining
	shield   *shield
	pairing  *pairing
	catchUp  *catchUp
	status   status

	witnessed *wire.MemberList // the newest list that a witness has told of
}

// Open starts a replica from whatever its directory holds.
func Open(config Config, env Environment) (*Replica, error) {
	members := config.Members.Explicit()
	self := members.Find(trust.RoleScheduler, config.Name)
	if self == nil {
		return nil, ErrRemoved
	}
	s, err := store.Lock(config.Store)
	if err != nil {
		return nil, err
	}
	r := &Replica{logBytes: config.LogBytes, base: &base{
		env: env, random: rand.New(rand.NewPCG(config.Seed, self.ID)), store: s, stopwatch: stopwatch.New(config.Clock),
		group: &group.Group{ID: self.ID, Name: self.Name, Members: members}, node: new(raftnode.Node),
	}}
	if err := r.recoverFrom(r.start()); err != nil {
		return nil, errors.Join(err, s.Disk.Close())
	}
	return r, nil
}

func (r *Replica) start() error {
	r.incarnation, r.group.Question, r.group.Peers = r.random.Uint64()|1, r.random.Uint64()|1, nil
	r.Lead = &Lead{base: r.base}
	r.Election = &election.Timer{Node: r.node, Group: r.group, Random: r.random, Submit: r.Lead.submit}
	r.Changes = &Changes{base: r.base, lead: r.Lead, election: r.Election}
	r.joining = &joining{r.base, rejoin.New(r.store.Origin.HighWater(), r.random, r.group.Now.Duration(), r.attest), r.Election}
	r.catchUp = newCatchUp(r.base)
	r.pairing = &pairing{base: r.base}
	r.shield = &shield{
		base: r.base, joining: r.joining, catchUp: r.catchUp, pairing: r.pairing,
		advance: r.advance, answered: map[uint64]bool{},
	}
	r.status = status{caughtUp: raftnode.Never}
	if err := errors.Join(checkpoint.RemoveSources(r.store.Disk), r.load()); err != nil {
		return err
	}
	return r.store.CheckOrigin(r.group.Listed)
}

// load opens the store, and starts Raft under the newer of the list in memory and the one that is stored.
func (r *Replica) load() error {
	stored, err := r.store.Load()
	if err != nil {
		return err
	}
	r.env.Suspect()
	members := r.group.Members
	switch list := wire.ToMembers(stored); {
	case list.Revision <= members.Revision:
	case !r.store.Foreign():
		members = list
	// Under a new key, a later list is not passed on: this disk may be a stray. One that has come back to the
	// founding members can wait. If its ledger comes to lead, it brings that list into force like any other change.
	case !list.ReturnsTo(members) && !r.store.Log.Last().Unwritten():
		return fmt.Errorf("%s is of another cluster, and members have changed: to change that cluster's key, "+
			"write the files with 'quarry cluster init --members'; otherwise use an empty directory", r.store.Dir)
	}
	if err := r.enforce(members); err != nil {
		return err
	}
	return r.startRaft()
}

// startRaft starts from what the log has stored, as a follower of nobody.
func (r *Replica) startRaft() (err error) {
	r.store.Log.SetMembers(r.group.ConfState())
	*r.node, err = raftnode.New(raft.Config{
		ID: r.group.ID, Storage: r.store.Log, Applied: r.store.State.Applied(),
		PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		ElectionTick: int(quorumTicks), HeartbeatTick: int(heartbeatTicks),
		MaxSizePerMsg: commit.EntryBytes, MaxInflightMsgs: 1024, MaxInflightBytes: 2 * commit.WindowBytes,
	})
	return err
}

// recoverFrom gives up a damaged or forked store and starts again with an empty one. It returns any other error.
func (r *Replica) recoverFrom(err error) error {
	if !store.Replaceable(err) {
		return err
	}
	if len(r.group.Members.Voters()) == 1 && r.group.Votes() {
		return fmt.Errorf("%w; no other scheduler has a copy, so restore a backup, or empty %s and run 'quarry cluster overrule'", err, r.store.Dir)
	}
	slog.Error("setting the ledger aside, to fetch it from the other schedulers", "dir", r.store.Dir, "cause", err)
	r.stop()
	if err := r.store.SetAside(err); err != nil {
		return err
	}
	return r.start()
}

func (r *Replica) stop() {
	r.stopLeading()
	r.catchUp.stop()
}

func (r *Replica) stopLeading() {
	if r.Lead.term != 0 {
		r.Lead.end()
		r.Changes.progress = progress{}
	}
}

// stepDown makes this node a follower of nobody, in the same term.
func (r *Replica) stepDown() {
	r.advance()
	r.stop()
	r.store.Fail(r.startRaft())
}

// Resign gives up the lead, if this node has won it, and lets the others campaign first.
func (r *Replica) Resign() {
	if r.node.Leader() == r.group.ID {
		slog.Warn("this leader resigns, since its entries are not getting through")
		r.stepDown()
		r.Election.Postpone(election.ResignedTicks)
	}
}

// Close ends the replica.
func (r *Replica) Close() error {
	r.stop()
	return r.store.Disk.Close()
}

// State returns the applied state, which any goroutine may read.
func (r *Replica) State() *state.State { return r.store.State }

// Stopwatch reads the ledger's stopwatch. Any goroutine may call it.
func (r *Replica) Stopwatch() *wire.StopwatchReading { return r.stopwatch.Read() }

// Leader returns the scheduler that this node follows or is, or 0.
func (r *Replica) Leader() uint64 { return r.node.Leader() }

// Scrub reads the whole store, so that rot is found before a reader finds it,
// and the next Flush acts on it. Any goroutine may call it. pace is called for
// each key, and ends the scrub by returning an error.
func (r *Replica) Scrub(pace func() error) error {
	return r.store.Disk.Scan(nil, nil, func(_, _ []byte) error { return pace() })
}

// Tick advances the replica's time.
func (r *Replica) Tick() {
	if r.group.Now++; r.group.Now%heartbeatTicks == 0 {
		r.group.OweStandings()
	}
	r.joining.tick()
	r.tickProblem()
	r.Election.Tick(r.joining.mayLead())
	if r.Election.TickBlockage(r.store.Log.Last().Index) {
		r.Resign()
	}
	r.Changes.tick()
	r.catchUp.tick()
}

// maxLag is the most of one delay that counts. A node that was paused for longer has not been looking around.
const maxLag = time.Second

// Lag tells how much later than TickInterval after the last a tick comes. Only the wait for silent peers counts that.
func (r *Replica) Lag(lag time.Duration) { r.joining.gate.Lag(min(lag, maxLag)) }

// Flush does the work that inputs have left. After an error, only Close may be called.
func (r *Replica) Flush() error {
	r.Lead.startBarriers()
	r.advance()
	r.installDownload()
	if err := r.store.Disk.Failure(); err != nil {
		return r.recoverFrom(err)
	}
	if !r.group.In(r.group.Members) {
		return ErrRemoved
	}
	if r.Lead.settleBarriers(); r.store.Failed() {
		return r.recoverFrom(r.store.Disk.Failure())
	}
	if list := r.Changes.takeConfirmed(); list != nil {
		r.enforceConfirmed(list)
		return r.Flush()
	}
	r.updateSynced()
	r.sendStandings()
	return nil
}
