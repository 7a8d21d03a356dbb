package shard

import (
	"context"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
)

// A laggingRuntime lets the ledger's copy gain a fact only while the evaluation sleeps.
type laggingRuntime struct {
	eagerRuntime
	advance func()
}

func (r *laggingRuntime) Sleep(context.Context, time.Duration) error {
	r.advance()
	return nil
}

func TestABuildGoesOnOnlyOnceTheCopyHasWhatItsTestObserved(t *testing.T) {
	h := newHost(t)
	record, wants := h.begin("a", 1)
	entry := &step.Entry{
		ID: wants[0].ID, Index: h.ledger.Position().Facts + 1,
		Observed: content.BytesBlob([]byte("looks")).Ref, Unreproducible: true,
	}
	answers := []*step.Answer{{ID: entry.ID, Entry: entry}}
	h.Receive(h.stream, &Orders{Deliveries: []Delivery{{record.GetAcceptedIndex(), answers}}})

	w := &world{&laggingRuntime{advance: func() { h.accept("b") }}, h.ledger, h.started[0]}
	news, err := w.Await(t.Context(), evaluator.Progress{}, true)
	if at := h.ledger.Position().Facts; err != nil || len(news.Answers) != 1 || at < entry.Index {
		t.Errorf("it got %v and %v while the copy was at %d of %d", news, err, at, entry.Index)
	}
}
