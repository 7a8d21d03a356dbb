package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	ledgerstore "github.com/quarrylabs/quarry/internal/ledger/store"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors the loop and transport of package ledger.

type scheduler struct {
	*node
	id   uint64
	file config.Members
	life *schedulerLife
}

// A schedulerLife is one process of a scheduler, and its replica's environment.
type schedulerLife struct {
	*kernel.Process
	self    *scheduler
	cluster *cluster
	replica *replica.Replica
	shard   *shard.Shard
	term    *term       // nil unless it leads
	cells   []*cellLife // that it hosts; an old epoch may not have ended yet
	members config.Members
	caches  *leader.CacheWatch
	probers []*kernel.Task

	shardTicks    uint64
	processorFree time.Duration // when the turns that have been asked for are over

	inbox         []func(*replica.Replica)
	woken, ticked bool
	asking        bool // a question has its shard
}

func newScheduler(c *cluster, member config.Member, file config.Members) *scheduler {
	s := &scheduler{id: member.ID, file: file}
	s.node = newNode(c, member.Name, s)
	c.schedulers, c.everyScheduler = append(c.schedulers, s), append(c.everyScheduler, s)
	s.life = &schedulerLife{Process: s.Process}
	return s
}

func (s *scheduler) synced() bool { return s.up() && s.life.replica.Synced() }
func (s *scheduler) remount()     {}

func (s *scheduler) boot(p *kernel.Process) {
	c := s.cluster
	l := &schedulerLife{Process: p, self: s, cluster: c}
	var err error
	l.replica, err = replica.Open(replica.Config{
		Name: s.Name, Members: s.file, Seed: c.Random.Uint64(), LogBytes: c.shape.logBytes,
		Store: ledgerstore.Config{FS: s.fs, Dir: "/ledger", Machine: s.machine, CacheBytes: c.hotBytes}, Clock: s.machine,
	}, ledgerEnvironment{l})
	c.must(err)
	s.life, p.OnExit = l, l.exit
	l.startShard()
	p.Every(replica.TickInterval, func() bool {
		l.ticked = true
		l.wake()
		return true
	})
	for i := range c.caches {
		l.probers = append(l.probers, p.Go(func(t *kernel.Task) { l.watchCache(t, i) }))
	}
}

func (l *schedulerLife) exit() {
	_ = l.replica.Close() // after a loss of power, on the disk that is left behind
	for _, other := range l.cluster.schedulers {
		if peer := other.life; l.Chance(2) {
			peer.After(l.Within(5*time.Millisecond), func() { peer.post(func(r *replica.Replica) { r.Disconnected(l.self.id) }) })
		}
	}
}

func (l *schedulerLife) post(input func(*replica.Replica)) {
	l.inbox = append(l.inbox, input)
	l.wake()
}

func (l *schedulerLife) wake() {
	if !l.woken {
		l.woken = true
		l.After(l.self.diskTime(), l.flush)
	}
}

// flush is one turn of the ledger's loop. On a full disk it waits, and the term's loop goes on.
func (l *schedulerLife) flush() {
	if l.woken = false; l.self.disk == full {
		return
	}
	inbox := l.inbox
	l.inbox = nil
	for _, input := range inbox {
		input(l.replica)
	}
	if l.ticked {
		l.ticked = false
		l.replica.Tick()
	}
	l.flushReplica()
	if l.Alive() && l.replica.Synced() {
		l.self.lost = false
	}
}

func (l *schedulerLife) flushReplica() {
	if err := l.replica.Flush(); errors.Is(err, replica.ErrRemoved) {
		l.self.kill()
	} else {
		l.cluster.must(err)
	}
}

func (l *schedulerLife) propose(term uint64, facts ...*wire.Fact) {
	for _, fact := range facts {
		proposal := replica.Encode(fact)
		l.post(func(r *replica.Replica) { r.Lead.Propose(term, proposal) })
	}
}

func (l *schedulerLife) watchCache(t *kernel.Task, index int) {
	for cache := l.cluster.caches[index]; ; {
		term := l.term
		target, members, began := cache.life, l.members, l.Monotonic()
		var leading *leader.Leader
		// The node needs the ledger's list before it may count as recorded.
		if term != nil && members.Find(trust.RoleCache, cache.Name) != nil && members.Revision >= l.replica.State().Members().GetRevision() {
			leading = term.leader
		}
		probe := l.caches.Probe(cache.Name, l.replica.State(), leading)
		answer, _ := kernel.Ask(t, target.Process, leader.ProbeTimeout, func(reply func(*wire.ProbeResponse)) {
			target.learn(members)
			asked := probe.Request
			reply(target.probe(asked.GetRecordedIncarnation(), asked.GetFirstStart(), content.Period(asked.GetPeriod()), content.Period(asked.GetHorizon())))
		})
		interval := probe.Answered(answer, l.Monotonic().Sub(began))
		due := false
		t.After(interval, func() { due = true; t.Wake() })
		t.WaitFor(func() bool { return due || l.term != term })
	}
}

type ledgerEnvironment struct{ *schedulerLife }

func (e ledgerEnvironment) Lead(number uint64) {
	if e.Alive() {
		e.Notef("%s leads term %d", e.Name, number)
		e.cluster.checker.leads(number, e.replica.State())
		e.term = startTerm(e.schedulerLife, number)
		for _, prober := range e.probers {
			prober.Wake()
		}
	}
}

func (e ledgerEnvironment) Follow() {
	if e.term != nil && e.Alive() {
		e.Notef("%s no longer leads", e.Name)
		e.term.end()
	}
	e.term = nil
}

func (e ledgerEnvironment) Applied(outcomes []state.Outcome) {
	e.After(0, func() { e.shard.Applied() })
	for _, c := range slices.Clone(e.cells) {
		if c.followLedger(); c.cell != nil {
			c.post(func() {
				c.cell.Applied(outcomes)
				c.heardOf = max(c.heardOf, outcomes[len(outcomes)-1].Index)
			})
		}
	}
	if t := e.term; t != nil && e.Alive() {
		e.cluster.checker.applied(t.number, e.replica.State(), outcomes)
		t.post(func() {
			t.leader.Applied(outcomes)
			for _, outcome := range outcomes {
				t.heardOf = outcome.Index
			}
		})
	}
}

func (ledgerEnvironment) Suspect() {}

func (e ledgerEnvironment) Enforce(members config.Members) {
	if e.members = members; e.Alive() {
		e.cluster.enforce(members)
	}
}

func (e ledgerEnvironment) Send(to uint64, message *wire.LedgerMessage) {
	if e.cluster.scheduler(to) == nil {
		return // its machine is yet to come
	}
	peer := e.cluster.scheduler(to).life
	// How many files a checkpoint has depends on Pebble's background work, and so not on the seed.
	if message.GetChunk() != nil || message.GetWant() != nil {
		e.SendAtOnce(peer.Process, func() {
			peer.replica.Receive(e.self.id, message)
			peer.flushReplica()
		})
		return
	}
	e.Process.Send(peer.Process, func() { peer.post(func(r *replica.Replica) { r.Receive(e.self.id, message) }) })
}

func (e ledgerEnvironment) Attest(witness string, told *wire.Attestation) {
	target := e.cluster.caches[e.cluster.cacheIndex(witness)].life
	kernel.Call(e.Process, target.Process, callTimeout, target.attest(told), func(reply *wire.Attestation, ok bool) {
		if ok {
			e.post(func(r *replica.Replica) { r.Attested(witness, reply) })
		}
	})
}
