package image

import (
	"context"
	"testing"
	"time"
)

// BenchmarkSystem measures the three ways in which a builder learns this machine's image.
func BenchmarkSystem(b *testing.B) {
	remembered := Options{Paths: SystemPaths(), CacheDir: b.TempDir()}
	scanOnce := func(b *testing.B, options Options) {
		wire, err := newTripwire(footing{})
		must(b, err)
		_, err = scan(b.Context(), options, wire)
		must(b, err)
		b.StopTimer()
		wire.close()
		b.StartTimer()
	}
	scanOnce(b, remembered)
	b.Run("hashed", func(b *testing.B) {
		for b.Loop() {
			scanOnce(b, Options{Paths: remembered.Paths, CacheDir: b.TempDir()})
		}
	})
	b.Run("remembered", func(b *testing.B) {
		for b.Loop() {
			scanOnce(b, remembered)
		}
	})
	b.Run("shared", func(b *testing.B) {
		_, err := Watch(b.Context(), remembered)
		must(b, err)
		for b.Loop() {
			ctx, cancel := context.WithCancel(b.Context())
			_, err := Watch(ctx, remembered)
			must(b, err)
			cancel()
		}
	})
}

// BenchmarkUnwatched measures what each step costs a builder whose files have no watches.
func BenchmarkUnwatched(b *testing.B) {
	for name, e := range map[string]*ear{"compared": nil, "heard": new(ear)} {
		b.Run(name, func(b *testing.B) {
			all := stampedFiles{roots: SystemPaths(), ear: e}
			if e != nil {
				defer e.close()
			}
			must(b, all.note(b.Context()))
			all.sameSince(time.Now()) // enrols the files
			for b.Loop() {
				if !all.sameSince(time.Now()) {
					b.Fatal("the system files changed")
				}
			}
		})
	}
}
