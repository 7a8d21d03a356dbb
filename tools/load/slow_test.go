package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"
)

func TestASlowBuilderIsSlow(t *testing.T) {
	t.Setenv("QUARRY_CONFIG", "")
	b := &benchmark{out: io.Discard, options: options{parent: t.TempDir(), builders: 1, slots: 8, timeout: time.Hour}}
	err := b.run(t.Context(), workload{run: func(ctx context.Context, b *benchmark) (unbuilt error) {
		b.tool, unbuilt = b.program(ctx, "", "tools/faketool")
		builder, err := b.farm.victim(ctx, "builder")
		if err := errors.Join(unbuilt, err); err != nil {
			return err
		}
		return errors.Join(b.slowDown(ctx, builder), b.gateSlow(ctx, builder.Name))
	}})
	if err != nil {
		t.Fatal(err)
	}
}
