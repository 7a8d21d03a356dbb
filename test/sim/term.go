package sim

import (
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file hosts the production router, with a simulated loop and streams.

// announceInterval stands in for the streams on which builders and users watch for the leader.
const announceInterval = 400 * time.Millisecond

// A term is one spell of leadership.
type term struct {
	*schedulerLife
	number uint64
	ended  bool
	events []func()

	router    *leader.Router[*evaluation]
	activated []*evaluation // in order, since maps have none
	streams   []*workStream
}

// A workStream is the leader's end of a builder's stream.
type workStream struct {
	end        *kernel.End
	builder    *builderLife
	connection dispatcher.Connection
	greeted    bool
}

func (s *workStream) Send(message *wire.LeaderMessage) {
	s.builder.cluster.checker.leased(message.GetLeases())
	s.end.Send(func() { s.builder.receive(message) })
}

func (s *workStream) HangUp() { s.end.Close() }

func startTerm(l *schedulerLife, number uint64) *term {
	t := &term{schedulerLife: l, number: number}
	t.router = leader.New(t, number, []byte("key"), l.cluster.shape.retention, l.replica.State())
	t.post(func() {
		t.router.Resume()
		t.announce()
	})
	l.Every(announceInterval, t.announce)
	l.Every(leader.TickInterval, func() bool {
		t.post(func() { t.router.Tick(t.cacheWritable()) })
		return !t.ended
	})
	return t
}

func (t *term) Now() time.Time              { return t.Wall() }
func (t *term) Propose(facts ...*wire.Fact) { t.propose(t.number, facts...) }
func (t *term) AfterConfirm(done func())    { t.confirm(replica.Durable, done) }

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
	for _, e := range t.activated {
		e.task.Stop()
	}
	for _, stream := range t.streams {
		stream.HangUp()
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
	t.router.Flush()
	t.cluster.checker.waitsAreAlive(t)
}

// receive takes a builder's message.
func (t *term) receive(stream *workStream, message *wire.BuilderMessage) {
	switch {
	case t.ended:
		stream.HangUp()
	case stream.greeted:
		t.post(func() { t.router.Dispatcher.Receive(stream.connection, message) })
	default:
		stream.greeted = true
		stream.end.OnClose = func() { t.post(func() { t.router.Dispatcher.Disconnect(stream.connection) }) }
		t.post(func() {
			t.streams = append(t.streams, stream)
			stream.connection = t.router.Connect(stream.builder.Name, stream, message)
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
