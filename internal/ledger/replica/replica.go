// Package replica is one scheduler's part in the ledger's Raft group. It has no
// clock and no network, belongs to one goroutine, and reaches its disk only
// through a vfs.FS, so a simulator can drive it.
//
// A driver makes any number of input calls (Tick, Receive, Disconnected,
// Attested, Propose, Confirm, Learn, Change, HandOver) and then calls Flush, which does their work in as
// few syncs as it can. Messages may be lost, repeated, delayed or reordered.
//
// What Confirm has covered is never lost or contradicted, even if a minority of
// the schedulers and one witness come back with empty or old disks. Packages rejoin and
// commit see to that, and members.go says how it holds while the members change.
package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"github.com/quarrylabs/quarry/internal/ledger/checkpoint"
	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/raftnode"
	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// TickInterval is how often Tick expects to be called.
const TickInterval = 50 * time.Millisecond

// A tick counts calls of Tick.
type tick int64

const (
	never tick = -1 << 40

	heartbeatTicks tick = 2
	silenceTicks   tick = 12  // after which a peer is taken for gone
	quorumTicks    tick = 100 // after which a leader that hears no majority steps down
	retryTicks     tick = 10  // after which a request is repeated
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
	Name    string
	Members cluster.Members // the list to start from, unless the disk has a newer one
	FS      vfs.FS
	Dir     string
	Machine provenance.Machine
	// Permit is the one in the scheduler's file, and SpendPermit takes it out for good.
	Permit      cluster.Permit
	SpendPermit func() error
	Seed        uint64 // must differ at each start
	LogBytes    uint64 // of applied entries to keep for followers that are behind
}

// A Replica is one member of the group.
type Replica struct {
	config Config
	env    Environment
	random *rand.Rand
	disk   *disk.Disk
	state  *state.State
	origin *provenance.Record
	forks  forks
	log    *raftlog.Log
	node   raftnode.Node
	now    tick

	id      uint64
	members cluster.Members
	listed  *wire.MemberList // members, for standings

	life
}

// A life is what a replica forgets when it gives up its disk, as it would by restarting.
type life struct {
	incarnation uint64
	peers       peers
	leading     uint64 // the term that the observer was told of, or 0
	caughtUp    tick   // when it last had all that the leader had applied
	synced      bool
	forkedIn    uint64 // a term whose leader lacks an entry that this store has applied, or 0
	proposals   commit.Queue
	problem     string // for status
	// question changes whenever a peer is seen to have restarted. The answers to one question
	// are thus all newer than any loss of memory among those who give them.
	question  uint64
	gate      *rejoin.Gate
	election  election
	barrier   commit.Barrier
	witnesses *commit.Witnesses // nil unless it leads
	change    change
	download  checkpoint.Download
}

// Open starts a replica from whatever its directory holds.
func Open(config Config, env Environment) (*Replica, error) {
	members := config.Members.Explicit()
	self := members.Find(trust.RoleScheduler, config.Name)
	if self == nil {
		return nil, ErrRemoved
	}
	d, err := disk.Lock(config.FS, config.Dir)
	if err != nil {
		return nil, err
	}
	r := &Replica{
		config: config, env: env, id: self.ID, members: members,
		random: rand.New(rand.NewPCG(config.Seed, self.ID)), disk: d, state: state.New(d), forks: forks{disk: d},
	}
	r.forks.list()
	if r.origin, err = provenance.Open(config.FS, config.Dir, config.Machine); err == nil {
		err = r.recoverFrom(r.start())
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return r, nil
}

func (r *Replica) start() error {
	r.life = life{incarnation: r.random.Uint64() | 1, question: r.random.Uint64() | 1, caughtUp: never}
	r.download = checkpoint.Download{Disk: r.disk, Send: r.send}
	r.gate = rejoin.New(r.origin.HighWater(), r.random, r.clock(), r.attest)
	if err := errors.Join(checkpoint.RemoveSources(r.disk), r.load()); err != nil {
		return err
	}
	return r.checkOrigin()
}

// load opens the disk, and starts Raft as a follower.
func (r *Replica) load() (err error) {
	if err := r.disk.Open(); err != nil {
		return err
	}
	if err := r.state.Load(); err != nil {
		return err
	}
	if r.log, err = raftlog.Load(r.disk, r.state.Applied()); err != nil {
		return err
	}
	r.env.Suspect()
	if err := r.loadMembers(); err != nil {
		return err
	}
	return r.startRaft()
}

// startRaft starts from what the log has stored, as a follower of nobody.
func (r *Replica) startRaft() (err error) {
	r.log.SetMembers(confState(r.members))
	r.node, err = raftnode.New(raft.Config{
		ID: r.id, Storage: r.log, Applied: r.state.Applied(),
		PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		ElectionTick: int(quorumTicks), HeartbeatTick: int(heartbeatTicks),
		MaxSizePerMsg: commit.EntryBytes, MaxInflightMsgs: 1024, MaxInflightBytes: 2 * commit.WindowBytes,
	})
	return err
}

// recoverFrom gives up a damaged or forked store and starts again with an empty one. It returns any other error.
func (r *Replica) recoverFrom(err error) error {
	fork := asFork(err)
	if fork == nil && !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	if len(r.members.Voters()) == 1 && r.votes() {
		return fmt.Errorf("%w; no other scheduler has a copy, so restore a backup, or empty %s and run 'quarry cluster overrule'", err, r.config.Dir)
	}
	slog.Error("setting the ledger aside, to fetch it from the other schedulers", "dir", r.config.Dir, "cause", err)
	r.stop()
	if err := errors.Join(r.origin.Distrust(provenance.Damaged), r.disk.SetAside()); err != nil {
		return err
	}
	if fork != nil {
		if err := r.forks.keep(fork); err != nil {
			return err
		}
	}
	return r.start()
}

func (r *Replica) stop() {
	r.stopLeading()
	r.download.Drop()
	for _, p := range r.peers {
		p.upload.Drop()
	}
}

// Close ends the replica.
func (r *Replica) Close() error {
	r.stop()
	return r.disk.Close()
}

// State returns the applied state, which any goroutine may read.
func (r *Replica) State() *state.State { return r.state }

// Scrub reads the whole store, so that rot is found before a reader finds it,
// and the next Flush acts on it. Any goroutine may call it. pace is called for
// each key, and ends the scrub by returning an error.
func (r *Replica) Scrub(pace func() error) error {
	return r.disk.Scan(nil, nil, func(_, _ []byte) error { return pace() })
}

// Leading returns the term that this node leads, or 0.
func (r *Replica) Leading() uint64 { return r.leading }

// Synced reports whether this node votes and has caught up with a leader.
func (r *Replica) Synced() bool { return r.synced }

// Tick advances the replica's time.
func (r *Replica) Tick() {
	r.now++
	if r.now%heartbeatTicks == 0 {
		r.peers.oweStandings()
	}
	r.gate.Tick(r.view())
	r.decide()
	r.keepHighWater()
	r.tickProblem()
	r.tickElection()
	r.tickChange()
	r.tickUploads()
}

// Flush does the work that inputs have left. After an error, only Close may be called.
func (r *Replica) Flush() error {
	r.startBarriers()
	r.advance()
	r.installDownload()
	if err := r.disk.Failure(); err != nil {
		return r.recoverFrom(err)
	}
	if r.self() == nil {
		return ErrRemoved
	}
	r.settleBarriers()
	if r.change.confirmed != nil {
		r.enforceConfirmed()
		return r.Flush()
	}
	r.updateSynced()
	r.sendStandings()
	return nil
}

// fail stops all work until the end of Flush, if err is not nil.
func (r *Replica) fail(err error) bool {
	if err != nil {
		_ = r.disk.Fail(err)
	}
	return err != nil
}

func (r *Replica) clock() time.Duration { return time.Duration(r.now) * TickInterval }

func majority(of int) int { return of/2 + 1 }
