package scheduler

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const maxWantBatches = 16

// A term is one spell of leadership, and its router's host. One goroutine, its loop,
// owns the fields below events; others reach them through post and ask.
type term struct {
	*scheduler
	number uint64
	ctx    context.Context
	end    context.CancelFunc
	memory *memoryBudget
	// wantBatches bounds the wants that wait for the loop, so that a storm of them cannot hold up builders' messages.
	wantBatches chan struct{}
	catalog     *catalog.Catalog
	snapshots   *snapshotCache
	events      *mailbox[func()]

	router       *leader.Router[*activeBuild]
	gate         *admission.Gate
	unstored     map[string]*endedRecording // by build
	logQuestions map[uint64]logQuestion
}

func startTerm(s *scheduler, number uint64) *term {
	t := &term{
		scheduler: s, number: number, memory: newMemoryBudget(s.buildsBytes), events: newMailbox[func()](),
		wantBatches: make(chan struct{}, maxWantBatches), gate: admission.NewGate(s.config.MaxBuilds),
	}
	t.unstored, t.logQuestions = map[string]*endedRecording{}, map[uint64]logQuestion{}
	t.catalog = catalog.New(s.ledger.State())
	t.snapshots = newSnapshotCache()
	t.ctx, t.end = context.WithCancel(context.Background())
	retention, _ := s.config.Retention.Duration() // it has been validated
	t.router = leader.New(t, number, s.config.LeaseKey, retention, s.ledger.State())
	t.router.Dispatcher.Departed(s.builders.departed())
	t.post(t.router.Resume)
	go t.loop()
	go t.deleteForgotten()
	return t
}

func (*term) Now() time.Time { return time.Now() }

func (t *term) Propose(facts ...*wire.Fact) { t.ledger.Propose(t.number, facts...) }

func (t *term) AfterConfirm(done func()) {
	go func() {
		// Once this term has ended, the barrier may have been a later one's.
		if t.ledger.Confirm(t.ctx) == nil && t.ctx.Err() == nil {
			done()
		}
	}()
}

func (t *term) post(event func()) { t.events.put(event) }

// ask runs a question on the loop, and waits for its answer.
func ask[T any](ctx context.Context, t *term, question func() T) (T, error) {
	answer := make(chan T, 1)
	t.post(func() { answer <- question() })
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

func (t *term) loop() {
	ticker := time.NewTicker(leader.TickInterval)
	defer ticker.Stop()
	for {
		ticked := false
		select {
		case <-t.ctx.Done():
			return
		case <-t.events.ready:
		case <-ticker.C:
			ticked = true
		}
		for _, event := range t.events.take() {
			event()
		}
		if ticked {
			t.router.Tick(t.caches.writable())
		}
		t.router.Flush()
	}
}
