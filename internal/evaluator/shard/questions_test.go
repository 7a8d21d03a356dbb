package shard

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/evaluator"
)

// A turnRuntime lets a test act while a question waits.
type turnRuntime struct {
	Runtime
	meanwhile func() error
}

func (r turnRuntime) AwaitTurn(context.Context) error { return r.meanwhile() }

func TestHeavyQuestionsTakeTurnsAndWaitWithoutMemory(t *testing.T) {
	const light, heavy = 1 << 20, 100 << 20
	h, ctx := newHost(t), t.Context()
	growTo := func(bytes int64) func(*world) error {
		return func(w *world) error { return errors.Join(w.Occupy(ctx, light), w.Occupy(ctx, bytes)) }
	}
	impatient := turnRuntime{meanwhile: func() error {
		if h.memory.used != heavy {
			t.Errorf("while one waits, questions hold %d MiB", h.memory.used>>20)
		}
		return context.Canceled
	}}
	err := h.inquire(ctx, impatient, func(first *world) error {
		err := first.Occupy(ctx, heavy)
		if second := h.inquire(ctx, impatient, growTo(heavy)); !errors.Is(second, context.Canceled) {
			t.Errorf("a second heavy one did not wait: %v", second)
		}
		return errors.Join(err, h.inquire(ctx, impatient, growTo(light)))
	})
	err = errors.Join(err, h.inquire(ctx, impatient, growTo(2*h.config.BuildsBytes))) // alone, any goes
	if err != nil || h.memory.used != 0 {
		t.Errorf("%d bytes are left: %v", h.memory.used, err)
	}
}

func TestAHeavyQuestionWaitsUntilALargeBuildRests(t *testing.T) {
	h, ctx := newHost(t), t.Context()
	most := h.config.BuildsBytes * 2 / 3
	h.begin("a", 1)
	if err := (&world{e: h.started[0]}).Occupy(ctx, most); err != nil {
		t.Fatal(err)
	}
	rest := func() error {
		h.takeNews(h.started[0], evaluator.Progress{}, true)
		return nil
	}
	var granted []bool
	err := h.inquire(ctx, turnRuntime{meanwhile: rest}, func(w *world) error {
		err := w.Occupy(ctx, most)
		if granted = append(granted, err == nil); h.memory.used > h.config.BuildsBytes {
			t.Error("the build and the question both hold their memory")
		}
		return err
	})
	if err != nil || !slices.Equal(granted, []bool{false, true}) {
		t.Errorf("the memory was granted %v: %v", granted, err)
	}
}
