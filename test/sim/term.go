package sim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file hosts the production Leader, with a simulated loop and streams.

// announceInterval stands in for the streams on which builders and users watch for the leader.
const announceInterval = 400 * time.Millisecond

// A term is one spell of leadership.
type term struct {
	*schedulerLife
	heardOf, actedOn uint64 // the last fact that the leader has heard of, and that by its last turn
	number           uint64
	ended            bool
	age              time.Duration // in ticks, so without pauses
	events           []func()

	leader   *leader.Leader
	builds   []*leader.Build   // in order, since maps have none
	ending   map[string]bool   // the builds whose end is on its way into the ledger
	stops    []*wire.Fact      // proposed in this turn
	stopped  map[string]uint32 // by step, as last proposed
	streams  []*kernel.End
	employed map[string]*evaluatorStream // by scheduler
	drained  map[*builder]bool           // as this leader was last told
}

// A workStream is the leader's end of a builder's stream.
type workStream struct {
	term       *term
	end        *kernel.End
	builder    *builderLife
	connection fleet.Connection
	greeted    bool
	fates      []*leaseFate // of the leases that went on it
}

func (s *workStream) Send(message *wire.LeaderMessage) {
	fates := s.builder.cluster.checker.sent(s, message)
	s.builder.cluster.checker.checkUnrecorded(s.term, fates)
	s.end.Send(func() {
		for _, fate := range fates {
			fate.arrived = true
		}
		s.builder.receive(message)
	})
}

func (s *workStream) HangUp() { s.end.Close() }

func startTerm(l *schedulerLife, number uint64) *term {
	t := &term{schedulerLife: l, number: number, ending: map[string]bool{}, employed: map[string]*evaluatorStream{}}
	t.heardOf, t.actedOn = l.replica.State().Position().Facts, l.replica.State().Position().Facts
	t.drained, t.stopped = map[*builder]bool{}, map[string]uint32{}
	for _, counts := range l.replica.State().Stops() {
		t.stopped[string(counts.GetId())] = counts.GetTimes()
	}
	t.leader = leader.New(leader.Config{
		Name: l.Name, Term: number, Ledger: l.replica.State(), Caches: l.caches,
		LeaseKey: []byte("key"), Retention: l.cluster.shape.retention, MaxBuilds: l.cluster.shape.maxBuilds,
		StepsBytes: cmp.Or(l.cluster.shape.stepsBytes, 1<<30),
	}, t)
	t.post(func() {
		t.leader.Resume()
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

func (t *term) Now() time.Time        { return t.Wall() }
func (*term) Backlog() time.Duration  { return 0 }
func (t *term) Began(b *leader.Build) { t.builds = append(t.builds, b) }

func (t *term) Stopwatch() time.Duration { return time.Duration(t.replica.Stopwatch().GetCounted()) }

func (t *term) Propose(facts ...*wire.Fact) {
	for _, fact := range facts {
		if end := fact.GetBuildFinished(); end != nil {
			t.ending[end.GetId()] = true
		} else if counts := fact.GetStepStopped(); counts != nil {
			if counts.GetTimes() > t.stopped[string(counts.GetId())] {
				t.stops = append(t.stops, fact)
			}
			t.stopped[string(counts.GetId())] = counts.GetTimes()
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

// drainBuilders repeats what admins have asked for, as their commands do.
func (t *term) drainBuilders() {
	builders := t.leader.Dispatcher.Fleet
	for _, b := range t.cluster.builders {
		if delete(t.drained, b); b.draining && builders.Named(b.Name) != nil {
			t.drained[b] = true
		}
		switch {
		case builders.Named(b.Name) == nil:
		case b.draining && builders.Drain(b.Name) == "":
			t.cluster.checker.tally[tallyDrained]++
		case !b.draining && t.replica.State().Builder(b.Name).GetDraining():
			builders.Undrain(b.Name)
		}
	}
}

func (t *term) announce() bool {
	if t.ended {
		return false
	}
	for _, b := range t.cluster.builders {
		t.tell(&b.life.link)
	}
	t.tell(&t.cluster.users.link)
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
	drained := maps.Clone(t.drained)
	for _, event := range events {
		event()
	}
	t.leader.Flush()
	t.actedOn = t.heardOf
	t.cluster.checker.judgeTurn(t, drained)
	t.cluster.checker.waitsAreAlive(t)
}

// receive takes a builder's message.
func (t *term) receive(stream *workStream, message *wire.BuilderMessage) {
	switch {
	case t.ended:
		stream.HangUp()
	case stream.greeted:
		t.cluster.checker.heard(stream, message)
		t.post(func() { t.leader.Dispatcher.Receive(stream.connection, message) })
	default:
		stream.greeted = true
		stream.end.OnClose = func() { t.post(func() { t.leader.Dispatcher.Fleet.Disconnect(stream.connection) }) }
		t.post(func() {
			t.streams = append(t.streams, stream.end)
			stream.connection = t.leader.ConnectBuilder(stream.builder.Name, stream, message)
		})
	}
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
