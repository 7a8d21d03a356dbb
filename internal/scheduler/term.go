package scheduler

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/admission"
	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	tickInterval   = 100 * time.Millisecond
	maxWantBatches = 16
)

// A term is one spell of leadership. One goroutine, its loop, owns the fields
// below events; others reach them through post and ask.
type term struct {
	*scheduler
	number uint64
	ctx    context.Context
	end    context.CancelFunc
	memory *memoryBudget
	// wantBatches bounds the wants that wait for the loop, so that a storm of them cannot hold up builders' messages.
	wantBatches chan struct{}
	events      *mailbox[func()]

	dispatcher  *dispatcher.Dispatcher
	gate        *admission.Gate
	builds      map[string]*activeBuild
	submissions map[uint64]*submission // by proposal
	streams     map[dispatcher.Connection]*builderStream
	serial      uint64 // numbers proposals and streams
}

func startTerm(s *scheduler, number uint64) *term {
	state := s.ledger.State()
	t := &term{
		scheduler: s, number: number, memory: newMemoryBudget(s.buildsBytes), events: newMailbox[func()](),
		dispatcher: dispatcher.New(dispatcher.Config{
			Term: number, LeaseKey: s.config.LeaseKey, Hot: state.Hot, Images: state.Images(), Roster: state.Builders(),
		}),
		wantBatches: make(chan struct{}, maxWantBatches),
		gate:        admission.NewGate(s.config.MaxBuilds),
		builds:      map[string]*activeBuild{}, submissions: map[uint64]*submission{}, streams: map[dispatcher.Connection]*builderStream{},
	}
	t.ctx, t.end = context.WithCancel(context.Background())
	inherited := state.Unfinished()
	t.post(func() {
		for _, record := range inherited {
			t.activate(record, true)
		}
	})
	go t.loop()
	return t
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
	ticker := time.NewTicker(tickInterval)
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
			// Counting ticks leaves out the time for which this process was paused or starved.
			t.dispatcher.SetCacheDown(!t.caches.writable())
			t.dispatcher.Tick(tickInterval)
		}
		t.carryOut(t.dispatcher.Flush())
	}
}

func (t *term) carryOut(effects dispatcher.Effects) {
	if len(effects.Facts) > 0 {
		now := time.Now().UnixMicro()
		for _, fact := range effects.Facts {
			if entry := fact.GetStepSucceeded().GetEntry(); entry != nil {
				entry.Recorded = now
			}
		}
		t.ledger.Propose(t.number, effects.Facts...)
	}
	for _, message := range effects.Messages {
		t.streams[message.Connection].outbox.put(message.Body)
	}
	for _, connection := range effects.HangUp {
		t.streams[connection].hangUp()
		delete(t.streams, connection)
	}
	for _, delivery := range effects.Deliveries {
		t.builds[delivery.Build].news.put(evaluator.News{Answers: delivery.Answers})
	}
}

func (t *term) applied(outcomes []ledger.Outcome) {
	for _, outcome := range outcomes {
		switch fact := outcome.Fact.GetKind().(type) {
		case *wire.Fact_StepSucceeded:
			if outcome.Verdict == ledger.Stale {
				outcome.Entry = nil
			}
			t.dispatcher.Applied(outcome.Fact, outcome.Entry)
		case *wire.Fact_BuildAccepted:
			t.settleSubmission(outcome)
		case *wire.Fact_BuildFinished:
			if outcome.Verdict == ledger.Recorded {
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
