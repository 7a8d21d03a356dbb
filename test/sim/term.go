package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file hosts the production Leader, with a simulated loop and streams.

// announceInterval stands in for the streams on which users watch for the leader, and builders for their cell.
const announceInterval = 400 * time.Millisecond

// busyFacts has the leader count as busy during a part of most storms.
const busyFacts = 40

// A term is one spell of leadership.
type term struct {
	*schedulerLife
	heardOf uint64 // the last fact that the leader has heard of
	number  uint64
	deaf    bool // it opens no stream to an evaluator
	ended   bool
	age     time.Duration // in ticks, so without pauses
	events  []func()

	leader              *leader.Leader
	builds              []*leader.Build // in order, since maps have none
	ending              map[string]bool // the builds whose end is on its way into the ledger
	streams             []*kernel.End
	employed            map[string]*evaluatorStream // by scheduler
	changing            map[*builder]bool           // an admin waits for an answer about it
	appointments        []*appointment              // that it has not ended
	seatings, announced uint64                      // how many it has sent; the revision of the map as of the last
}

func startTerm(l *schedulerLife, number uint64) *term {
	t := &term{schedulerLife: l, number: number, ending: map[string]bool{}, employed: map[string]*evaluatorStream{}}
	t.heardOf, t.changing = l.replica.State().Position().Facts, map[*builder]bool{}
	config := leader.Config{
		Name: l.Name, Term: number, Ledger: l.replica.State(), Caches: l.caches,
		Retention: l.cluster.shape.retention, MaxBuilds: l.cluster.shape.maxBuilds,
		BusyFacts:  busyFacts,
		StepsBytes: cmp.Or(l.cluster.shape.stepsBytes, 1<<30), Cells: l.cluster.cells, Hosts: t.hosts,
		IsSilent: t.isSilent,
	}
	if l.cluster.cells == 0 || l.cluster.cellHost != nil {
		config.HostFor = t.hostFor
	}
	t.leader = leader.New(config, t)
	t.post(func() {
		t.leader.Resume()
		t.leader.Appoint(t.startCell)
		t.employEvaluators()
		t.announce()
	})
	l.Every(announceInterval, t.announce)
	if l.cluster.workload.tested != nil {
		t.renewPins()
	}
	l.Every(leader.TickInterval, func() bool {
		t.age += leader.TickInterval
		t.post(t.leader.Tick)
		t.post(t.employEvaluators)
		t.post(t.drainBuilders)
		return !t.ended
	})
	return t
}

// isSilent goes by the stream to a scheduler's shard, which stands in for the ledger's pulses.
func (t *term) isSilent(name string) bool {
	stream := t.employed[name]
	return stream != nil && t.age-stream.heard > 500*time.Millisecond
}

func (t *term) Now() time.Time        { return t.Wall() }
func (*term) Backlog() time.Duration  { return 0 }
func (t *term) Began(b *leader.Build) { t.builds = append(t.builds, b) }

func (t *term) Stopwatch() time.Duration { return time.Duration(t.replica.Stopwatch().GetCounted()) }

func (t *term) Propose(facts ...*wire.Fact) {
	for _, fact := range facts {
		if end := fact.GetBuildFinished(); end != nil {
			t.ending[end.GetId()] = true
		}
	}
	t.propose(t.number, facts...)
}

func (t *term) Ended(b *leader.Build) {
	delete(t.ending, b.Record.GetId())
	t.builds = slices.DeleteFunc(t.builds, func(other *leader.Build) bool { return other == b })
	if name := b.Evaluator(); name != t.Name && name != "" {
		t.cluster.checker.tally["builds that a follower evaluated"]++
	}
}

func (t *term) Confirm(assurance leader.Assurance, done func()) {
	barrier := [...]commit.Assurance{leader.Led: commit.Led, leader.Durable: commit.Durable, leader.Witnessed: commit.Witnessed}[assurance]
	t.schedulerLife.post(func(r *replica.Replica) {
		covered := t.cluster.checker.indexIn(t.number)
		r.Lead.Confirm(t.number, barrier, func(err error) {
			if errors.Is(err, commit.ErrUnconfirmed) {
				t.Confirm(assurance, done)
			} else if err == nil && t.Alive() {
				if assurance >= leader.Durable {
					t.cluster.checker.confirmed(covered)
				}
				t.post(done)
			}
		})
	})
}

func (t *term) announce() bool {
	if t.ended {
		return false
	}
	t.tell(&t.cluster.users.link)
	t.post(t.seatBuilders)
	return true
}

func (t *term) tell(l *link) { t.Send(l.process, func() { l.hear(t) }) }

func (t *term) end() {
	t.ended = true
	for _, stream := range t.streams {
		stream.Close()
	}
}

// post hands an event to the term's loop.
func (t *term) post(event func()) {
	if t.events = append(t.events, event); len(t.events) == 1 {
		t.After(t.Within(time.Millisecond), t.turn)
	}
}

func (t *term) turn() {
	events := t.events
	if t.events = nil; t.ended {
		return
	}
	for _, event := range events {
		event()
	}
	if revision := t.leader.MapRevision(); revision != t.announced {
		t.announced = revision
		t.seatBuilders()
	}
	t.leader.Flush()
	t.cluster.checker.waitsAreAlive(t)
}

// A link is a process's idea of who leads. It mirrors package leader.
type link struct {
	process  *kernel.Process
	term     *term // the highest that it has heard of
	onChange func()
}

func (l *link) hear(t *term) {
	if l.term == nil || t.number > l.term.number {
		l.term = t
		l.onChange()
	}
}
