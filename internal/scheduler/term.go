package scheduler

import (
	"context"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/insight/usage"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A term is one spell of leadership, and its Leader's host. One goroutine, its loop,
// owns the fields below events; others reach them through post, ask and await.
type term struct {
	*scheduler
	number    uint64
	ctx       context.Context
	end       context.CancelFunc
	catalog   *catalog.Catalog
	snapshots *snapshotCache
	answers   answerRoom
	applied   broadcast
	losses    losses
	stuckPins stuckPins
	sought    sync.Map // by a lost pin's index, the reach of the last search for its content
	usage     usage.Log
	events    *mailbox[func()]

	leader       *leader.Leader
	unstored     map[uint64]*endedRecording // by the index of the build's acceptance
	logQuestions map[uint64]logQuestion
}

func startTerm(s *scheduler, number uint64) *term {
	t := &term{
		scheduler: s, number: number, catalog: catalog.New(s.ledger.State()), snapshots: newSnapshotCache(), events: newMailbox[func()](),
		unstored: map[uint64]*endedRecording{}, logQuestions: map[uint64]logQuestion{}, answers: newAnswerRoom(s.heap),
	}
	t.ctx, t.end = context.WithCancel(context.Background())
	retention, _ := s.config.Retention.Duration()           // it has been validated
	noBuilderAfter, _ := s.config.NoBuilderAfter.Duration() // it has been validated
	t.leader = leader.New(leader.Config{
		Name: s.config.Name, Term: number, Ledger: s.ledger.State(), Caches: s.caches,
		LeaseKey: s.config.LeaseKey, Retention: retention, MaxBuilds: s.config.MaxBuilds, StepsBytes: s.heap / buildsDivisor,
		AtWork: s.box.Note, NoBuilderAfter: noBuilderAfter, Likes: &s.likes,
	}, t)
	t.leader.Dispatcher.Fleet.Calling = s.builders.calling
	t.leader.Dispatcher.Fleet.Departed(s.builders.departed())
	t.post(t.leader.Resume)
	go t.loop()
	go t.raiseProtocol()
	go t.watchLoad()
	go t.sampleUsage()
	go t.deleteForgotten()
	go t.renewPins()
	go t.sparePins()
	go t.finishChanges()
	go t.employEvaluators()
	return t
}

func (*term) Now() time.Time { return time.Now() }

func (t *term) Stopwatch() time.Duration { return time.Duration(t.ledger.Stopwatch().GetCounted()) }

func (t *term) Backlog() time.Duration { return t.ledger.Backlog().Wait }

func (t *term) Propose(facts ...*wire.Fact) { t.ledger.Propose(t.number, facts...) }

// apply proposes a fact, and returns once the state shows it.
func (t *term) apply(ctx context.Context, fact *wire.Fact, shown func() bool) error {
	if err := t.checkFits(fact); err != nil {
		return err
	}
	t.Propose(fact)
	return t.applied.until(ctx, shown)
}

// record is apply for a fact that a client will be told of.
func (t *term) record(ctx context.Context, fact *wire.Fact, shown func() bool) error {
	if err := t.apply(ctx, fact, shown); err != nil {
		return err
	}
	return t.ledger.Confirm(ctx)
}

func (t *term) Confirm(assurance leader.Assurance, done func()) {
	barrier := [...]func(context.Context) error{
		leader.Led: t.ledger.Leads, leader.Durable: t.ledger.Confirm, leader.Witnessed: t.ledger.ConfirmWitnessed,
	}[assurance]
	go func() {
		// Once this term has ended, the barrier may have been a later one's.
		if barrier(t.ctx) == nil && t.ctx.Err() == nil {
			t.post(done)
		}
	}()
}

func (t *term) post(event func()) { t.events.put(event) }

// ask runs a question on the loop, and waits for its answer.
func ask[T any](ctx context.Context, t *term, question func() T) (T, error) {
	return await(ctx, t, func(reply func(T)) { reply(question()) })
}

// await makes a request on the loop, and waits for its one reply.
func await[T any](ctx context.Context, t *term, request func(reply func(T))) (T, error) {
	answer := make(chan T, 1)
	t.post(func() { request(func(value T) { answer <- value }) })
	return receive(ctx, answer)
}

func receive[T any](ctx context.Context, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
	case <-ctx.Done():
		err = ctx.Err()
	}
	return value, err
}

func sleep(ctx context.Context, duration time.Duration) error {
	_, err := receive(ctx, time.After(duration))
	return err
}

// starvingLoad is in runnable threads for each processor. It is more than the slots of a builder on the same machine can make.
const starvingLoad = 12

func (t *term) watchLoad() {
	for sleep(t.ctx, time.Second) == nil {
		if monitor.RunQueue() > starvingLoad {
			t.post(t.leader.Dispatcher.Fleet.Starved)
		}
	}
}

// longestTurn bounds how long a batch of events keeps its effects back. Or else the loop, the ledger and the
// builders would take turns at the whole farm's results. See journal/gathering-facts.md.
const longestTurn = 10 * time.Millisecond

func (t *term) loop() {
	timer := monitor.NewLoop("leader")
	for tick := beat.After(leader.TickInterval); ; {
		ticked := false
		select {
		case <-t.ctx.Done():
			return
		case <-t.events.ready:
		case <-tick:
			ticked, tick = true, beat.After(leader.TickInterval)
		}
		woke := time.Now()
		flushed := woke
		for _, event := range t.events.take() {
			if time.Since(flushed) > longestTurn {
				t.leader.Flush()
				flushed = time.Now()
			}
			event()
		}
		if ticked {
			t.leader.Tick()
		}
		t.leader.Flush()
		t.tallies.worked(t.leader.TakeCounts())
		timer.Worked(woke)
	}
}
