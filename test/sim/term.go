package sim

import (
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors the term's loop and the builders' streams of package scheduler.

const (
	termTick = 100 * time.Millisecond
	// announceInterval stands in for the streams on which builders and users watch for the leader.
	announceInterval = 400 * time.Millisecond
)

// A term is one spell of leadership.
type term struct {
	*schedulerLife
	number uint64
	ended  bool
	events []func()

	dispatcher  *dispatcher.Dispatcher
	builds      map[string]*evaluation
	activated   []*evaluation // in order, since maps have none
	submissions map[uint64]func(state.Verdict)
	streams     map[dispatcher.Connection]*workStream
	serial      uint64
}

// A workStream is the leader's end of a builder's stream.
type workStream struct {
	*kernel.End
	builder    *builderLife
	connection dispatcher.Connection
	greeted    bool
}

func startTerm(l *schedulerLife, number uint64) *term {
	ledger := l.replica.State()
	t := &term{
		schedulerLife: l, number: number,
		dispatcher: dispatcher.New(dispatcher.Config{
			Term: number, LeaseKey: []byte("key"), Hot: ledger.Hot, Images: ledger.Images(), Roster: ledger.Builders(),
		}),
		builds: map[string]*evaluation{}, submissions: map[uint64]func(state.Verdict){}, streams: map[dispatcher.Connection]*workStream{},
	}
	inherited := ledger.Unfinished()
	t.post(func() {
		for _, record := range inherited {
			t.activate(record, true)
		}
		t.announce()
	})
	l.Every(announceInterval, t.announce)
	l.Every(termTick, func() bool {
		t.post(func() {
			t.dispatcher.SetCacheDown(!t.cacheWritable())
			t.dispatcher.Tick(termTick)
		})
		return !t.ended
	})
	return t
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
	for _, e := range t.activated {
		e.task.Stop()
	}
	for connection := range dispatcher.Connection(t.serial + 1) {
		if stream := t.streams[connection]; stream != nil {
			stream.Close()
		}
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
	t.carryOut(t.dispatcher.Flush())
	t.cluster.checker.waitsAreAlive(t)
}

func (t *term) carryOut(effects dispatcher.Effects) {
	for _, fact := range effects.Facts {
		if entry := fact.GetStepSucceeded().GetEntry(); entry != nil {
			entry.Recorded = t.Wall().UnixMicro()
		}
	}
	t.propose(t.number, effects.Facts...)
	for _, message := range effects.Messages {
		stream := t.streams[message.Connection]
		t.cluster.checker.leased(message.Body.GetLeases())
		stream.Send(func() { stream.builder.receive(message.Body) })
	}
	for _, connection := range effects.HangUp {
		t.streams[connection].Close()
		delete(t.streams, connection)
	}
	for _, delivery := range effects.Deliveries {
		t.builds[delivery.Build].hear(evaluator.News{Answers: delivery.Answers})
	}
}

func (t *term) applied(outcomes []state.Outcome) {
	for _, outcome := range outcomes {
		switch fact := outcome.Fact.GetKind().(type) {
		case *wire.Fact_StepSucceeded:
			if outcome.Verdict == state.Stale {
				outcome.Entry = nil
			}
			t.dispatcher.Applied(outcome.Fact, outcome.Entry)
		case *wire.Fact_BuildAccepted:
			t.settleSubmission(outcome)
		case *wire.Fact_BuildFinished:
			if outcome.Verdict == state.Recorded {
				t.retire(outcome.Build)
			}
		case *wire.Fact_PlatformImage:
			t.dispatcher.ImageRecorded(fact.PlatformImage)
			for _, id := range outcome.Pinned {
				t.builds[id].pin(fact.PlatformImage)
			}
		}
	}
}

// receive takes a builder's message.
func (t *term) receive(stream *workStream, message *wire.BuilderMessage) {
	switch {
	case t.ended:
		stream.Close()
	case stream.greeted:
		t.post(func() { t.dispatcher.Receive(stream.connection, message) })
	default:
		stream.greeted = true
		stream.OnClose = func() { t.post(func() { t.dispatcher.Disconnect(stream.connection) }) }
		t.post(func() {
			t.serial++
			stream.connection = dispatcher.Connection(t.serial)
			t.streams[stream.connection] = stream
			t.dispatcher.Connect(stream.builder.Name, stream.connection, message)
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
