package fakerepo_test

import (
	"os"
	"testing"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

func BenchmarkFullSize(b *testing.B) {
	repo := fakerepo.New(fakerepo.Options{Settings: plan.Settings{Seed: 1, TimeScale: 1, OutputScale: 1}, Steps: 40000, SourceScale: 1})
	base, err := repo.Checkout(b.TempDir(), os.DevNull)
	if err != nil {
		b.Fatal(err)
	}
	b.Run("clone", func(b *testing.B) {
		for b.Loop() {
			if _, err := base.Clone(b.TempDir(), nil); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("configure", func(b *testing.B) {
		for b.Loop() {
			if err := toolchain.Run(base.Path("."), []string{string(plan.Configure)}); err != nil {
				b.Fatal(err)
			}
		}
	})
}
