package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

func TestASlowBuilderIsSlow(t *testing.T) {
	withOneBuilder(t, func(ctx context.Context, b *benchmark, builder *localNode) error {
		return errors.Join(b.slowDown(ctx, builder), b.gateSlow(ctx, builder.Name))
	})
}

func TestOnlyAFailingBuilderFailsTests(t *testing.T) {
	withOneBuilder(t, func(ctx context.Context, b *benchmark, builder *localNode) error {
		if _, err := b.probe(ctx, plan.Test, probeRounds); err != nil {
			return err
		}
		if err := b.makeFailing(ctx, builder); err != nil {
			return err
		}
		_, err := b.probe(ctx, plan.Compile, 0)
		return errors.Join(err, b.gateFailing(ctx))
	})
}

func withOneBuilder(t *testing.T, do func(context.Context, *benchmark, *localNode) error) {
	t.Helper()
	t.Setenv("QUARRY_CONFIG", "")
	b := &benchmark{out: io.Discard, options: options{parent: t.TempDir(), builders: 1, slots: 8, timeout: time.Hour}}
	err := b.run(t.Context(), workload{run: func(ctx context.Context, b *benchmark) (unbuilt error) {
		b.tool, unbuilt = b.program(ctx, "", "tools/faketool")
		builder, err := b.farm.victim(ctx, "builder")
		if err := errors.Join(unbuilt, err); err != nil {
			return err
		}
		return do(ctx, b, builder)
	}})
	if err != nil {
		t.Fatal(err)
	}
}
